# A lock had two holders after a transfer or beside a share

**Found by** testers (models) that wrote none of the code. All fixes apply from cluster version 6.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a break, a hand-written successor could still renew while the next holder ran | The contender kept its creator's `checks_loss_revision` | A call without that flag which returns the contender makes a break end the lease. A break asks every member of a group, and ends each of their leases | `TestBreakEndsLeaseOfSuccessorWithoutLossCheck`, `TestBreakEndsLeaseOfEveryMovedMember` |
| etcd's `Mutex` locked at once with a lease that had transferred the lock, or had a share | It takes any key `NAME/<lease>` for its own | Apply refuses that transaction if the key has left the lease, or is a share, a worker or a waiter of a set | `TestMutexTakesNoKeyThatAnotherLeaseCanHold` |
| One transaction moved a holder and attached `NAME` to its former lease | Each put was checked against the state before both | Apply checks the planned operations together | `TestTransactionLeavesNoTryLockBesideMovedHolder` |

Clearing `checks_loss_revision` at every transfer was rejected: the packages also transfer between their own leases, and a break would then need `force`. So a successor that never repeats the call must check the loss revision.

**Cost.** A transaction walks its planned operations once more while a lock of `Acquire` exists.
