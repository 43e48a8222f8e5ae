# Late answers made the packages' clients open more connections

**Found by** the release's own benchmark ([release-0.5](release-0.5.md), [orphaned-lock-trace](orphaned-lock-trace.md)).

**Symptom.** 1,000 clients of the Go package held a lock each. When their three replicas ran short of CPU time, all locks ended, although the replicas had the time for the renewals.

## Cause

A client did five things that each cost a server more than the renewal that was late:

1. It opened the renewals' connection at its first renewal, and a spare within 10 s, however slow the server was.
2. A renewal that was 1 s late was repeated on the main connection. There it counted as late after 30 ms, and caused probes of all spares.
3. It then opened a connection to another endpoint every second, and closed the one whose handshake was still queued. Python did that every 0.5 s, at the first delay.
4. It closed a spare whose probe was refused or slow, and opened it again in the next search.
5. None of this depended on whether the previous answer had been slow too.

In a profile of a collapsed replica, the pollers and consensus had 21% of the CPU time, and finished handshakes 3%. Over half went to [connections that were abandoned in the queue](handshake-collapse.md#waiting-connections).

## Changes

| | Change, in Go and Python |
|---|---|
| O | A connection that no request needs yet is opened only after a probe that took under 100 ms. Until then renewals use the main connection. A slow probe is repeated after about 10 s |
| S | A renewal starts a search only when it is late by its own measure, a tenth of the TTL |
| H | The first hedge also waits for twice the latency of the previous renewal, up to a quarter of the TTL in all |
| B | A budget for searches, and one for renewals, cover each connection that follows a late or refused answer: each doubles the wait for the next, with jitter, to about ten times the caller's interval. The replacement of a failed connection is free |

[`storm_test.go`](experiments/reconnect-storm/storm_test.go.txt) starts the clients, and then limits each replica to 0.02 cores for 25 s. The host was busy, and one of its wakeups cost 10 to 13 µs, a quarter of the reference in `test/overload`. One run each:

| Client | Locks lost of 1,000 | Latency of a put at the end, ms |
|---|---|---|
| Before; also with all spares open beforehand, but see below | 1,000; 1,000 | Over 2,000 |
| No hedge, search or further connection, as a bound | 0 | 200 to 400 |
| **O, S, H and B** | **0**, in two runs | 200 to 400 |
| Without O | 1,000 | |
| Without S | 1,000 | Over 2,000 |
| Without H | 503 | 900 to 2,000 |
| Without B | 0 | 300 to 700 |

So the budget, which was the plan, is not what saves this workload: with O, S and H, few answers become late enough to use it. It bounds the rest.
Against three servers that refuse every call, a client opened 39 connections in 3 s before, and 6 now.

## With longer leases

These runs also have the [servers' extension of leases](leases-under-overload.md), and the [cheaper queue of handshakes](handshake-collapse.md#waiting-connections). The host's wakeups cost 6 to 11 µs, and no core was withheld. Locks lost of 1,000, per run:

| Cores per replica | `afa18316` | Now |
|---|---|---|
| 0.02, from just after the start | 1,000, 1,000 | 0, 0 |
| 0.015 | | 0, 0, 0 |
| 0.012 | 1,000, 1,000 | **370, 860** |
| 0.012 to 0.02, from 11 s after the start | 0, 0, 0 | |
| 0.08, 0.05 and 0.03, while all clients start at once | 0, 0, 0 | 0, 0, 0 |
| The time until each of those holds its lock | 24 s, 40 s; 149 had none after 60 s | 22, 29 and 43 s |

The fourth row contradicts the first run with open spares above, in which several runs shared six cores and may have starved their clients. So may three runs of the fifth row's workload without the extension, which lost 542 to 632 locks when they ran together. A fourth lost none.

**The issue stays open.** At 0.012 cores the replicas can serve the renewals, but the first ones take over 1.5 s. Each client then spends the first connection of each budget, probably before it has learned that latency.
`TestKnownIssueFailoverHandshakesOnSaturatedReplicasEndLocks` passed 12 of 12 runs beside a busy loop, but on this host `afa18316` passed 4 of 4 too. Its quota of 0.03 cores was chosen on a host whose wakeups cost four times as much, and may correspond to the third row.

## Failed attempts

- **The budget alone** lost all 1,000 locks at 0.03 cores. One handshake per client at the same moment is already too many.
- **A pause between searches** after late probes made no difference beside the four changes, and was removed.
- **O for every spare** kept a client on a server that answers 150 ms late for ever, because only a spare can show that another is faster. `TestReadFollowsClientFromSlowLink` hung. So a client with late requests still opens one spare within 10 s.
- **One budget for both** ended the session of `TestSessionReconnectsToProxyWithWriteBacklog`. A proxy answers probes only after earlier writes, so the searches took every connection that the renewal needed. The table above was measured with that form.
- **Stopping a search at the first spare that the budget refuses** could starve the later spares, if the first ones are open and refuse each probe. That was found by reading. A search now skips such a spare.

## Cost

A client with an open spare leaves a frozen or dead server as before, because that needs no connection. The longest gap in the puts of 12 clients, in three runs each (`TestGap`):

| The leader | `afa18316`, ms | Now |
|---|---|---|
| Freezes | 228, 243, 208 | 212, 226, 227 |
| Is killed | 17, 20, 20 | 11, 17, 26 |

Without a spare, its first connection is as early as before, and the further ones follow after about 0.5, 1, 2 and 4 s.
A renewal then reaches about three further endpoints before its deadline, instead of four in Go and nine in Python. Python's first hedge follows after 10% of the TTL instead of 5%.
A client whose round trip exceeds 100 ms renews on its main connection until a renewal is late.

## A failover just after an outage

**Found by** a tester (a model) that wrote none of the code. An outage of 15 s raised the searches' backoff, and only time lowered it. If two of five replicas then froze, reads stalled for 6 to 12 s, against 3.5 s without a budget.

The first request that succeeds after an `Unavailable` now resets that budget (`TestOnlyEndOfOutageResetsConnectionBudget`). The longest reads in three runs, with both builds' clients on one cluster:

| | Before, s | After |
|---|---|---|
| Go | 4.0, 11.5, 6.0 | 2.0, 3.5, 2.0 |
| Python | 5.7, 7.3, 6.2 | 1.7, 3.5, 3.4 |

The runs on saturated replicas above were not repeated with it.

## The proxies

A proxy's router was read for the same mistakes, and not changed. It already has a jittered backoff per endpoint, one attempt at a time per endpoint, and thresholds that double with each move. Its hedges have a budget, and use open connections.
It does abandon a handshake after 3 s, and then also closes the other links of that attempt.

**Tests.** clients: `SlowServerGetsNoConnectionForRenewals` and `LibraryOpensFewConnectionsToServersThatRefuse` failed before; `LibraryReachesOnlyEndpointThatServes`. client: `ConnectionBudgetBacksOffAndRecovers`.
Python: `test_slow_server_gets_no_further_connection`, `test_late_renewals_open_few_connections`.
