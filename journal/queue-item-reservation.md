# Claims doubled a queue's data

**Found by** a tester (a model) that wrote none of the code, in release 0.5.

**How it showed.** Items filled the quota, and workers claimed most of them at once. The kernel killed all replicas, and again at each restart.

**Cause.** A claim copies the item into the worker's key, and claims are exempt from the quota so that a full queue can be emptied. Nothing had reserved the copy. In a burst, apply also built each response, which was a third copy.

**Fix.** The table of queues reserves the size of each unclaimed item, in units of 256 bytes that fit into an entry's padding, and the quota counts that. Only the proposer reads it, so it needs no cluster version. A restore derives it from the store. A job above 8 KiB is read for its response outside apply.

A queue that 0.5 has filled is above the quota after the upgrade. Its claims are then admitted while the claimed jobs take less than the reserve of `journal/full-quota-stops-workers.md`, and are otherwise told to retry.

**Rejected.** A reference to the item instead of a copy would keep the full capacity, but the workers of 0.5 decode their job from the key. It would need a flag in `Claim`, and the reservation for all others anyway.

**Cost.** A quota holds half as many large items as before.

**Tests.** `TestClaimsBeyondTheCopyLimitOfAnEntryWaitForLaterEntries` and `TestNewWorkersEmptyAQueueThatHasFilledTheDatabase`.
