# A withdrawal deleted a key that another call of the lease used

**Found by** a tester (a model) that wrote none of the code. `0f4185e` has both cases.

**Symptom.** A repeated `Lock` timed out, and its client went on with `concurrency.Mutex` in the same session. That was granted the lock, its key was deleted 800 ms later, and a third client held the lock beside it.

**Cause.** A withdrawal deletes a key that nobody has written since. etcd's `concurrency` package takes an existing key with a transaction that only reads it.

**Fix.** From cluster version 4, apply recognizes that transaction: it would create the key with its present lease, and otherwise reads it. If the key has a [creator ID](lock-withdrawal.md#the-creator-of-a-key), apply first writes it again.

**Cost.** Such a transaction adds a revision and an event, although its compare fails. That happens only for a key that `Lock` or `Campaign` wrote last. Every transaction of that form looks its key up once more.

**Tests.** `TestWithdrawalKeepsKeyThatStockClientHasTaken` and `TestFailedCreationRewritesOnlyKeyOfLockService`.

**Regression.** Another such tester found that a transaction whose failure branch went on to write, or was rejected, made one revision too many. That branch may now have only one further read, of the current revision (`TestTransactionThatMayWriteOrFailDoesNotRewriteContender`).

## A mutex that waits beside the call

**Symptom.** The call adopted the key after the mutex, and its cancellation deleted it 800 ms later, even if the mutex had been granted the lock.

**Cause.** A waiting mutex never writes its key again.

**Fix.** A key that the package's transaction creates or takes gets a reserved creator ID, which every later put keeps. The adopting transaction reads it, and the call then withdraws nothing.

**Cost.** 9 bytes in the record of each such key, and a second pass over the queue at an adoption. If the mutex's process has died, a failed `Lock` of its lease leaves the key until the lease ends.

**Tests.** `TestCanceledCallKeepsKeyOfConcurrentStockMutex` and `TestCanceledCallOnProxyKeepsKeyOfLaterStockMutex`.

## A plain put of the key

**Found by** another tester (a model).

**Symptom.** `concurrency.Election` proclaims if its value differs from the key's. A canceled `Campaign` of its lease then deleted the elected key, in 75 of 3,008 elections. A put just before the package took the key had the same effect.

**Cause.** A put without a creator ID cleared the key's ID, including the reserved one.

**Fix.** The reserved ID survives every put. Over any other ID a plain put records a second reserved one, so the package's transaction still takes the key over. A transaction that compares a range does not.

**Cost.** About 10 bytes in each such version.

**Tests.** `TestStockClientOwnsContenderDespitePlainPut` and `TestComparisonOfRangeDoesNotRewriteContender`.

## What remains

A canceled call deletes a shared key unless the other call writes it within 800 ms. One whose process is paused does not, and fails with `mutex: session is expired` (`TestKnownIssueCanceledCallDeletesKeyOfPausedCall`).
The log is then the same as if the other call's process had died, which is the usual reason to repeat a call, and in that case the key must go. A longer delay only moves the limit, and blocks the queue for as long.
Nor can the paused call queue again: a withdrawal leaves the same event as an operator's deletion, or as the other call's `Unlock`, after which it must fail.

A tester (a model) that wrote none of the code showed that the 800 ms also pass while nothing commits. After the leader's death with `--read-mode lease`, 0 to 12 of 40 live calls on healthy proxies failed that way (`TestKnownIssueCanceledCallDeletesSharedKeyAfterSlowElection`).
Restarting the delay after an election might cover that case. It was not tried.

A key from before version 4, or one that a plain put has created, lacks the reserved ID, and a proxy of an earlier release ignores it (`TestKnownIssueProxyOfVersion3DeletesKeyOfConcurrentStockMutex`). Its withdrawal is an ordinary conditional deletion, which apply cannot refuse.
