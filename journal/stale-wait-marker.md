# A repeated enqueue kept its earlier wait marker

**Found by** a tester (a model) that wrote none of the code. `0f4185e` has it too.

**Symptom.** A waiter of either package lost the response to its enqueue, and someone deleted its key before the retry. `quorate elect` named it while it waited behind a try-lock, and `quorate locks` listed it as a waiter once it held the lock. Exclusion and tokens were right.

**Cause.** The retry created the key again, but only overwrote the marker. The marker's deletion and some of its readers require the key's create revision.

**Fix.** The enqueue reads the marker. If that predates the key, the call revokes its lease and queues again, as for [an earlier guard](repeated-enqueue.md).

**Cost.** One more read of a single key in each transaction of an acquisition.

**Tests.** `TestRepeatedEnqueueDoesNotKeepEarlierWaitMarker`, `test_repeated_enqueue_does_not_keep_earlier_wait_marker`.
