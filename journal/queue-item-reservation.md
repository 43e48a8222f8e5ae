# Claims doubled a queue's data

**Found by** a tester (a model) that wrote none of the code, in release 0.5.

**How it showed.** Items filled the quota, and workers claimed most of them at once. The kernel killed all replicas, and again at each restart.

**Cause.** A claim copies the item into the worker's key, and claims are exempt from the quota so that a full queue can be emptied. Nothing had reserved the copy. In a burst, apply also built each response, which was a third copy.

**Fix.** The table of queues reserves the size of each unclaimed item, in units of 256 bytes that fit into an entry's padding, and the quota counts that. Only the proposer reads it, so it needs no cluster version. A restore derives it from the store. A job above 8 KiB is read for its response outside apply.

A queue that 0.5 has filled is above the quota after the upgrade. Its claims are then admitted while the claimed jobs take less than the reserve of `journal/full-quota-stops-workers.md`, and are otherwise told to retry. `journal/quota-exemption-bounds.md` adds the claims in flight to that.

**Rejected.** A reference to the item instead of a copy would keep the full capacity, but the workers of 0.5 decode their job from the key. It would need a flag in `Claim`, and the reservation for all others anyway.

**Cost.** A quota holds half as many large items as before.

`BenchmarkJob` in µs per job, in three alternating runs on a machine that others kept busy. The second column has all fixes of queues and of the copies, and also the counting of the lock tables. No difference exceeds the noise, and neither does one in `BenchmarkHandoverOfEachForm`.

| Items, waiting workers | Before | After |
|---|---|---|
| 100, 0 | 8.6, 7.7, 8.9 | 7.4, 9.4, 9.0 |
| 1,000,000, 0 | 10.4, 12.2, 10.7 | 10.2, 11.3, 10.6 |
| 0, 100 | 7.2, 10.5, 7.5 | 7.5, 9.5, 8.2 |
| 0, 60,000 | 9.6, 12.7, 12.2 | 11.3, 9.8, 11.0 |

Three replicas and 32 workers of the Go package on four shared cores ran 128, 136 and 124 jobs of 1 MiB a second with release 0.5, and 123, 117 and 118 afterwards: 8% fewer. With 16 KiB they ran 2,681, 2,594 and 1,808, and afterwards 2,832, 2,783 and 2,499.

**Tests.** `TestClaimsBeyondTheCopyLimitOfAnEntryWaitForLaterEntries` and `TestNewWorkersEmptyAQueueThatHasFilledTheDatabase`.
