# A repeated enqueue took its earlier guard for a grant

**Found by** a tester (a model) that wrote none of the code. `0f4185e` has it too.

**Symptom.** A lock call of either package took a free lock and lost the response. Someone deleted its key, and `etcdctl lock` was granted. The call then succeeded too, and so did its fenced writes.

**Cause.** The repeated transaction created the key again, at the end of the queue. The guard of the first attempt had the call's lease, which counted as proof of a free lock.

**Fix.** That guard must have the key's create revision. Otherwise the call revokes its lease and queues again. Waiting with the guard would deadlock with a predecessor that waits for it.

**Cost.** None without that fault.

**Tests.** `TestRepeatedEnqueueDoesNotAdoptEarlierGuard`, `test_repeated_enqueue_does_not_adopt_earlier_guard`.
