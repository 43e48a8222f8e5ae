# A burst is refused just after the round trip has risen

**Found by** [a scenario in the proxy's simulator](read-order.md#which-limit-makes-them-late), in which 48% of all calls failed. **It is not fixed.**

**Symptom.** In the model of `flow`, a path's round trip rises from 5 to 100 ms as one worker starts two bursts of 2,000 reads with a deadline of 2 s. 3,254 are refused. None is at 5 ms.

**Cause.** The target latency of a window of 64 is about 102 ms, so it hardly grows. Only a drain can tell the slower path from the queue of other proxies, and the overload is declared first.

| Attempt | Refused, of 4,000 | Existing tests of `flow` |
|---|---|---|
| Unchanged | 3,254 | Pass |
| `minBaseLatency` of 80 ms instead of 40 | 0, with a p99 of 1.2 s | 25 calls are refused after an outage (`TestOutageRefusesNothing`) |
| A full window doubles while its latency does not rise and no overload is declared | 2,945 | 144 are refused after an outage, and so are 5 of a light writer beside large writes |

Neither was kept. The first only moves the round trip at which this happens, and allows 40 ms more queueing under overload.
A fix needs the path's round trip from a source that excludes the queues of other proxies. The probes bypass those in servers, but not that of a full link.

**Test.** `TestKnownIssueBurstAfterRiseOfRoundTripIsRefused` in `flow`. `TestBurstOnFastPathIsServed` is its control.
