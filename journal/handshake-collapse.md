# JSON clients stayed in a cycle of timeouts and handshakes

**Found by** a CI run of `TestHandshakeBurstOnThrottledReplicasWithManyCoresLosesNoLease`.

**Symptom.** 27 of 1,000 JSON reads a second succeeded on three replicas with 0.1 cores each, which usually serve all of them. No lease was lost.

**Cause.** Go's HTTP/1.1 pool dials for each request that finds no idle connection, and gives each finished connection to its oldest request.
Once its queue was as long as the timeout, that request had 3 ms left. It timed out, which closed the connection. Thus no connection lasted, for as long as the load did.
A replica entered that state if it fell behind in the first seconds. The server added to that: each of 2,000 queued handshakes woke once a second to check for a hang-up,
which was 16% of a profile at 0.07 cores, without the scheduler's part.

**Fix.**

1. A queued handshake waits for a hang-up in the runtime's poller.
2. If the backlog is 8 s old and does not drain, handshakes without HTTP/2 are dropped after 0.5 s. That fails the pool's oldest requests, so the others have time left. gRPC clients keep waiting, because they would back off after a failure.
   A handshake now joins the queue after its ClientHello is parsed, which names its protocols.
3. Nothing is dropped if the reconnections would take over 60% of the quota. Holding the connections then limits their clients. Without this rule, 2 of 6 runs at 0.035 cores lost sessions, against none without drops.

The table has the successful calls a second of the test's workload at several quotas. The variants of one row ran side by side on a busy machine.

| Quota in cores | Before; 4 runs | After; 8 runs |
|---|---|---|
| 0.075 | 0, 3, 663 and 665 | 320 to 997 |
| 0.06 | 0 to 1 | 32 to 90 |

**A failed attempt** also [paced](../docs/configuration.md) new handshakes like large reads, and began its drops after 4 s. A tester (a model) that wrote none of the code found that reconnecting gRPC clients then needed 40% longer under a quota,
and lost up to 482 of 3,500 leases instead of none. A burst of 5 s also lost a third of its calls. The pacing made no clear difference to the workload above, and was removed.

**Cost.** In a persistent overload, a client without HTTP/2 gets a TLS error after 0.5 s, where it could have waited for 20 s and succeeded. That includes peers on the peer port, which dial again.
Parsing a ClientHello is outside the bound on cores. Established connections pay nothing.

**Tests.** The test above is unchanged. `TestPersistentBacklogDropsOnlyHandshakesWithoutHTTP2`, `TestOnlyBacklogThatDoesNotDrainIsPersistent` and `TestBacklogIsKeptIfReconnectionsWouldExhaustQuota` in `listener` cover the parts.

## Waiting connections

The second part of that fix had a cost. In a profile of a replica that [1,000 package clients had stalled](connection-budget.md), connections that never got a core took over half of the CPU time:
crypto/tls allocated their buffers, grew their stacks, parsed their ClientHello and sent an alert when they were dropped. Finished handshakes had 3%.

A connection now waits for its first core before it enters crypto/tls. A look at its unread bytes for the ALPN entry `h2` selects those that may be dropped, which are closed without an alert.
`TestWaitingHandshakeHasNotEnteredTLS` failed before. The table has the workload above at 0.025 cores, on a host about three times as fast, in one run each:

| | Accepting, waiting and their memory, of the CPU time | Calls a second |
|---|---|---|
| Before | 35% | 0 |
| **After** | 24% | 4 |
| After, and dropping at any rate of reconnections | 42% | 5 |

So it frees time for established clients, but does not end the JSON clients' cycle. Alone, it saved none of the 1,000 package clients' locks.

## What remains

Accepting a connection is not paced. At 333 a second and 0.06 cores, about 5% of the calls succeed, and at 0.035 almost none. At 0.025, sessions ended before the fix and in both attempts that were run there.
A limit on accepts was not tried: the kernel's queue serves the oldest first, so it would delay every new client, including gRPC ones. `TestKnownIssueConnectionsThatExhaustQuotaStopJSONCalls` shows it.
