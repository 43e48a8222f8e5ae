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
| Before; also with all spares open beforehand | 1,000; 1,000 | Over 2,000 |
| No hedge, search or further connection, as a bound | 0 | 200 to 400 |
| **O, S, H and B** | **0**, in two runs | 200 to 400 |
| Without O | 1,000 | |
| Without S | 1,000 | Over 2,000 |
| Without H | 503 | 900 to 2,000 |
| Without B | 0 | 300 to 700 |

So the budget, which was the plan, is not what saves this workload: with O, S and H, few answers become late enough to use it. It bounds the rest.
Against three servers that refuse every call, a client opened 39 connections in 3 s before, and 6 now.

## Failed attempts

- **The budget alone** lost all 1,000 locks at 0.03 cores. One handshake per client at the same moment is already too many.
- **A pause between searches** after late probes made no difference beside the four changes, and was removed.
- **O for every spare** kept a client on a server that answers 150 ms late for ever, because only a spare can show that another is faster. `TestReadFollowsClientFromSlowLink` hung. So a client with late requests still opens one spare within 10 s.
- **One budget for both** ended the session of `TestSessionReconnectsToProxyWithWriteBacklog`. A proxy answers probes only after earlier writes, so the searches took every connection that the renewal needed. The table above was measured with that form.
- **Stopping a search at the first spare that the budget refuses** could starve the later spares, if the first ones are open and refuse each probe. That was found by reading. A search now skips such a spare.

## Cost

A client with an open spare leaves a frozen or dead server as before, because that needs no connection. Without one, its first connection is as early as before, and the further ones follow after about 0.5, 1, 2 and 4 s.
A renewal then reaches about three further endpoints before its deadline, instead of four in Go and nine in Python. Python's first hedge follows after 10% of the TTL instead of 5%.
A client whose round trip exceeds 100 ms renews on its main connection until a renewal is late.

## The proxies

A proxy's router was read for the same mistakes, and not changed. It already has a jittered backoff per endpoint, one attempt at a time per endpoint, and thresholds that double with each move. Its hedges have a budget, and use open connections.
It does abandon a handshake after 3 s, and then also closes the other links of that attempt.

**Tests.** clients: `SlowServerGetsNoConnectionForRenewals` and `LibraryOpensFewConnectionsToServersThatRefuse` failed before; `LibraryReachesOnlyEndpointThatServes`. client: `ConnectionBudgetBacksOffAndRecovers`.
Python: `test_slow_server_gets_no_further_connection`, `test_late_renewals_open_few_connections`.
