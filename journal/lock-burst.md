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

## Joins without a bound

**Found by** a CI run of `TestLockBurstOnThrottledReplicasWithManyCoresLosesNoLease`, in which 20 of 160 sessions ended. It was a regression in no release.

**Cause.** Since [apply records the calls](lock-calls-in-apply.md), `Lock` and `Campaign` had no goroutine, and so took no slot. They were left to the limits of a write, but a replica admits about
200,000 small proposals, and its 28 pollers each had so few sockets that they saw no input delay. Almost nothing was refused. The calls had also become three times cheaper, so that the test's
2,000 calls/s were about the capacity on a fast machine, and the test passed there. On a slower one, the Joins queued until all timed out, each then cost a `Leave` and a goroutine, and renewals waited behind them.

**Fix.** In a replica, a call holds a slot until its Join has failed or written the key. Only a call that finds no free slot gets a goroutine. A proxy's write window already bounds its Joins.

The test's workload with other quotas, on four cores of a busy machine. A client renews after 3.3 to 3.8 s, and its TTL is 10 s.
The gap is the longest time between two answered renewals of a client.

| Quota in cores | Version | Runs that lost sessions | Longest gap, s | Successful calls/s |
|---|---|---|---|---|
| 0.1 | 0.4 | 0 of 4 | 4.4-4.9 | 602-881 |
| | Without the bound | 0 of 4 | 4.7-5.7 | 1,709-2,000 |
| | **With it** | 0 of 5 | 4.3-4.6 | 1,448-1,781 |
| 0.07 | 0.4 | 0 of 3 | 4.8-8.8 | 320-346 |
| | Without the bound | 3 of 4 | 8.2-14.5 | 28-723 |
| | **With it** | 0 of 3 | 4.7-4.9 | 923-1,312 |
| 0.05 | 0.4 | 0 of 4 | 6.0-8.7 | 24-75 |
| | Without the bound | 5 of 5 | 14.3-17.7 | 0-6 |
| | **With it** | 0 of 8 | 5.2-5.9 | 378-632 |

The builds with the bound had the slots of 32 cores until they read their quota. No run could overdraw its quota on 32 cores, as a replica in CI can.

**Cost.** Near the capacity, a throttled replica refuses calls that it would have completed. A replica has at most 64 Joins per core in progress, as in 0.4.

**Wrong guess.** A third of the profile was the zeroing of huge pages for the growing heap. Without huge pages, 155 and 181 calls/s succeeded at 0.04 cores instead of 332 and 316, with no shorter gap.

**Failed version.** It released the slot before a Join was repeated, as each is until the process is registered. In the first seconds, the gap then reached 5.7 to 11.4 s at 0.05 cores, and two of six runs lost sessions
(one of them with `GOGC=100`). Those runs did not alternate with the final version.

**Tests.** `TestJoinOfReplicaWaitsForSlot`, `TestLockWithoutSlotIsRefusedWithoutJoin`, `TestCanceledLockReleasesSlotWithoutJoin` and `TestJoinOfProxyNeedsNoSlot`.
