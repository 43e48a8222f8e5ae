# A burst of Lock calls stopped the cluster

**Found by** testers (models) that wrote none of the code.

**How it showed.** 160 direct clients called `Lock` and `Unlock` at three times the capacity. Nothing was served or refused, the cluster had no leader, and all sessions ended. Idle workers behind host proxies lost their locks too.
Separately, 1,000 waiters that arrived in groups made a proxy with 256 MiB fail the first of them with `ResourceExhausted`.

**Cause.** Only KV calls could be refused. Each call of these services runs on goroutines, of which up to 1,900 were runnable, and consensus waited behind them.
In the second case each waiter renewed its token, for which the proxy reserved as much memory as for a large read.

**Fix.** Every request that the services make holds one of 64 slots per core until its first response, so a call that only waits for a lock holds none.
Free slots go to the connections in rotation. Within one, releases, withdrawals and the later requests of admitted calls go first.
A new call is refused, unexecuted, after a third of its deadline or 6 s. Once as many calls as there are slots have timed out, the pollers refuse the excess from its headers, without a goroutine.
A token renewal reserves 4 KiB.

| Version | Load | Successful of capacity | Sessions lost of 160 |
|---|---|---|---|
| Waiting for half of the deadline | Replicas, 3 times | 885 of 912/s, at times 168/s | 0 |
| A third | Rack proxy, 3 times | 17 of 299/s | 0 |
| A third | Replicas, 9 times | Under 10/s at the end | 11, and 10 of 20 behind host proxies |
| Refusal by the pollers too | Replicas, 3 times | 917 of 949/s | 0 |
| | Rack proxy, 3 times | 214 of 346/s | 0 |
| | Replicas, 9 times | 267 of 772/s | 0 |

Each row is one run under a CPU quota, on a busy machine.

The first version released a watch's slot only at its first response. A tester found that an `Observe` that was refused for its memory before that kept the slot for ever.
The end of the stream's context now releases it too (`TestUnreadStreamReleasesItsSlot`).

**Rejected.** Refusing above a fixed backlog would refuse a large group of waiters that arrives at once. Treating the calls as KV calls would let waiters fill their connection's call window.

**Cost.** Two mutex operations per request. A process completes at most its slots' number of requests per round trip. The pollers' refusals are not counted in the metrics.

**Tests.** `TestExcessCallsAreRefusedUnexecuted`, `TestCallsBehindStalledRequestsAreUnavailable` and `TestSmallProxyServesBurstOfWaiters` failed before. `request_limiter_test.go` and `TestCallLimitRefusesOnlyItsMethods` cover the order and the pollers.

## Many cores

The burst still ended sessions on replicas that started on 32 cores and then got a small quota. The bound now [follows the quota](cpu-quota.md).
