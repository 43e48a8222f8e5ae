# A release left a key that the holder had made permanent

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After `quorate put "$QUORATE_LOCK_KEY" value` inside `quorate lock`, or the same through `Commit`, the release succeeded and the lock stayed blocked for ever.

**Cause.** From cluster version 4, a contender stays one when a put removes its lease. The packages released by a revocation alone.

**Fix.** After the revocation they read the key, and delete it if it has their token and no lease. A key that has moved to another lease ends with that one.
A holder whose key leaves its lease is told to stop, as before, but now keeps the lock until its release or the end of the TTL.

The tester also found that a waiter of the packages took the lock when its predecessor moved to another lease, before version 4 and on etcd. It now waits for the deletion.
There, a caller that reads the queue after the move still cannot tell the key from data.

**Cost.** One read in each release that revokes the lease. If the holder dies first, the key stays until somebody deletes it.

**Tests.** `TestReleaseDeletesKeyThatLeftItsLease`, `test_release_deletes_key_that_left_its_lease`, `TestWaiterKeepsWaitingForPredecessorThatMoved` and its Python twin.
