# JSON clients stayed in a cycle of timeouts and handshakes

**Found by** a CI run of `TestHandshakeBurstOnThrottledReplicasWithManyCoresLosesNoLease`.

**Symptom.** 27 of 1,000 JSON reads a second succeeded on three replicas with 0.1 cores each, which usually serve all of them. No lease was lost.

**Cause.** Go's HTTP/1.1 pool dials for each request that finds no idle connection, and gives each finished connection to its oldest request.
Once its queue was as long as the timeout, that request had 3 ms left. It timed out, which closed the connection. Thus no connection lasted, for as long as the load did.
A replica entered that state if it fell behind in the first seconds, to which the server added in two ways:

- Each of 2,000 queued handshakes woke once a second to check for a hang-up. That was 16% of a profile at 0.07 cores, without the scheduler's part.
- Handshakes ran until the quota stopped the process. The pause after that also held the last step of those whose client had already sent a request.

**Fix.**

1. A queued handshake waits for a hang-up in the runtime's poller.
2. Below two cores, new handshakes are [paced](../docs/configuration.md#cpu-quotas) like large reads, and started ones are not.
3. If the backlog does not drain, handshakes without HTTP/2 are dropped after 0.5 s. That fails the pool's oldest requests, so the others have time left. gRPC clients keep waiting, because they would back off after a failure.
   A handshake now joins the queue after its ClientHello is parsed, which names its protocols.
4. Nothing is dropped if the reconnections would take over 60% of the quota. Holding the connections then limits their clients.

The table has the test's workload at other quotas. The variants of one row ran side by side on a busy machine.

| Quota in cores | Before | Steps 1 and 2 | Steps 1 to 3 | **Steps 1 to 4** |
|---|---|---|---|---|
| 0.1; calls/s in 12 runs | 25 to 1,000 | | | 999 to 1,000 |
| 0.07; likewise | 3 to 996; 7 below 100 | | | 363 to 999 |
| 0.06; likewise | 0 to 14 | | | 86 to 461 |
| 0.06; calls/s in 6 runs | 0 to 1 | 14 to 348 | 164 to 372 | |
| 0.035; runs of 6 that lost sessions | 2 | 0 | 2 | |
| 0.035; of 12, at a quieter time | 0 | | | 0 |

Omitting the pause after a throttled step made no clear difference, and omitting the pacing too was worse.

**Cost.** In a persistent overload, a client without HTTP/2 gets a TLS error after 0.5 s, where it could have waited for 20 s. Under a quota below two cores, handshakes get as little as a third of it. Established connections pay nothing.

**Tests.** The test above is unchanged. `TestSmallQuotaDelaysOnlyNewHandshakes`, `TestPersistentBacklogDropsOnlyHandshakesWithoutHTTP2`, `TestOnlyBacklogThatDoesNotDrainIsPersistent` and `TestBacklogIsKeptIfReconnectionsWouldExhaustQuota` in `listener` cover the parts.

## What remains

Accepting a connection is not paced. At 333 a second and 0.05 cores, about 5% of the calls succeed, and at 0.035 almost none. At 0.025, sessions ended with every variant.
A limit on accepts was not tried: the kernel's queue serves the oldest first, so it would delay every new client, including gRPC ones. `TestKnownIssueConnectionsThatExhaustQuotaStopJSONCalls` shows it.
