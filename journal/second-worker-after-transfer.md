# A lease got two workers in one queue

**Found by** a tester (a model) that wrote none of the code, in release 0.5.

**How it showed.** A lease received a job by `Transfer`, and its next `Claim` created a second worker with a second job.

**Cause.** A transferred worker keeps the key of its first lease, and `Claim` looked only at the key of its own.

**Fix.** From cluster version 6, `Claim` and `claim_next` also search the moved contenders, as `Acquire` does. `Transfer` refuses a lease that has a worker in that queue.

**Cost.** One search per claim, only while any contender has moved.

**Test.** `TestLeaseHasOneWorkerPerQueueAfterATransfer`.
