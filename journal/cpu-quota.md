# A replica ignored its CPU quota

**Found by** a rerun of the cases of a tester (a model) that wrote none of the code.

**Symptom.** Replicas started on 32 cores, and then got a quota of 10 to 27% of one. A burst of [`Lock` calls](lock-burst.md) or of [JSON clients](handshake-burst.md)
at three times the capacity left them without a leader, and ended sessions also behind host proxies.

**Cause.** The limits on `Lock` requests, handshakes, bcrypt, large reads and JSON transcoding followed the core count at the start. So did `GOMAXPROCS`, which the runtime stops updating once a program sets it.
With over 60 processors, threads used a period's quota at its start. Linux lets each core overdraw the quota until its next tick, and later periods repay that.

**Fix.** A replica, and a proxy with several cores, reads the quota of its cgroup and its ancestors once a second. Each of those limits follows it.
If the quota is at most half of the cores at the start, the loops park and `GOMAXPROCS` is the quota, rounded up, plus [three](quota-spare-processors.md). The runtime counts at least two cores under a quota, so that includes a start with a quota of one core or less.

| Variant, one run each on a busy machine | 2,400 `Lock` calls/s at 15 to 18%: successful, longest renewal | 750 JSON reads/s at 10% |
|---|---|---|
| Before | 0/s, 10.6 s; 62 of 160 sessions lost | 0/s; 39 of 60 sessions lost |
| The limits on `Lock` and handshakes follow the quota | 276/s, 2.6 s | 125/s, no recovery in 8 s |
| Plus parking, with all threads bound to one core | 285/s, 1.9 s | 111/s, likewise |
| Plus parking and `GOMAXPROCS=1` instead | 803/s, 0.3 s | 749/s |
| **With `GOMAXPROCS=4`** | 850 of 2,600/s at 13%, 1.0 s | 742/s at 9% |

**Cost.** A few small file reads a second, and one stop of the world when `GOMAXPROCS` changes.
At half a core and 30,000 requests/s, the median latency fell from 134 to 20 ms (one run each, with one processor).

**What remains.** A quota that the process cannot read, as on a cgroup above its namespace or in a hypervisor, has no effect on these limits.
`TestKnownIssueLockBurstUnderUnreadableQuotaEndsSessions` hides a quota of 0.05 cores. In four runs, 0 to 15 calls/s succeeded and 0, 3, 4 and all 160 sessions ended. With that quota readable, 74 to 187 succeeded and none ended.
No fix was tried. The replica would have to infer the quota from its stalls, which a busy machine causes too, and a wrong estimate would leave a large replica four processors.
600 direct clients of replicas with 2.5% of a core kept their sessions at 4,500 requests/s. At 1.7%, where a renewal takes 0.8 s without any burst, 4.5 times the capacity [ended 25](direct-clients.md).
Running one poller at a time, and counting its wait as input delay, did not help at 2.5%: the longest renewal took 4.1 instead of 4.9 s, and a third fewer calls succeeded.

**Tests.** `TestLockBurstOnThrottledReplicasWithManyCoresLosesNoLease` and `TestHandshakeBurstOnThrottledReplicasWithManyCoresLosesNoLease` failed before.
`TestReadQuotaReturnsLowestOfAncestors`, `TestDisabledSlotsFollowQuota` and `TestProcessorCountFollowsQuota` cover the parts.
