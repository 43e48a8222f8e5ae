# A withdrawal deleted a key that another call of the lease used

**Found by** a tester (a model) that wrote none of the code. `0f4185e` has both cases.

**Symptom.** A repeated `Lock` timed out, and its client went on with `concurrency.Mutex` in the same session. That was granted the lock, its key was deleted 800 ms later, and a third client held the lock beside it.

**Cause.** A withdrawal deletes a key that nobody has written since. etcd's `concurrency` package takes an existing key with a transaction that only reads it.

**Fix.** From cluster version 4, apply recognizes that transaction: it would create the key with its present lease, and otherwise reads it. If the key has a [creator ID](lock-withdrawal.md#the-creator-of-a-key), apply first writes it again without one.

**Cost.** Such a transaction adds a revision and an event, although its compare fails. That happens only for a key that `Lock` or `Campaign` wrote last. Every transaction of that form looks its key up once more.

**Tests.** `TestWithdrawalKeepsKeyThatStockClientHasTaken` and `TestFailedCreationRewritesOnlyKeyOfLockService`.

## What remains

A canceled call deletes a shared key unless the other call writes it within 800 ms. One whose process is paused does not, and fails with `mutex: session is expired` (`TestKnownIssueCanceledCallDeletesKeyOfPausedCall`).
Nor does a `concurrency.Mutex` that waits at the same time. If it is granted the lock within those 800 ms, it loses its key unnoticed (`TestKnownIssueCanceledCallDeletesKeyOfConcurrentStockMutex`).

The log is then the same as if the other call's process had died, which is the usual reason to repeat a call, and in that case the key must go. A longer delay only moves the limit, and blocks the queue for as long.
