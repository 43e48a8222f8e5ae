# etcd's `Mutex` and an `AcquireAny` call for one name waited for each other

**Found by** the design of [sets](lock-any-in-apply.md), and reproduced by a tester (a model) that wrote none of the code.

**How it showed.** The holder released the lock, and both waiters ran into their timeouts.

**Cause.** The waiter's key is under `NAME/`, and a `Mutex` waits for every older key there. The waiter needs a name without contenders, and the `Mutex`'s key is one.

**Fix.** From cluster version 6, apply deletes such a waiter once a later client key is first in the queue. The `Mutex` holds, which is the documented priority. `Wait` fails with `REASON_CONTENDER_LOST`, and a new call queues behind the `Mutex`.
Only runs that would have deadlocked change. The packages use `Acquire` for one name, and never see it.

**Tried and rejected.**

- **The future holder's key waits in the name's queue**, in a group with the waiter ([patch](experiments/one-name-group.patch)). It passed the original test, and nobody gets an error. But release 0.5 documents that the grant creates `NAME/<lease>`, and that its revision is the token. A program that watches for that key would work beside the holder.
- A grant to the waiter ahead of the `Mutex`. Its token would exceed that of the `Mutex`, which holds next.
- A refusal of every set of one name, which breaks programs that work.

**What remains.** A `Mutex` on the lowest name of a larger set still waits for that set's older waiters and holders. A user with permission only for the names can read just `NAME` and keys under `NAME/`, and each of the latter is in the range of a `Mutex`.
A key elsewhere needs a new permission rule, and a new request field, because the packages of 0.5 compute the key. That was not built.

**Tests.** `TestMutexDoesNotDeadlockWithWaiterOfAcquireAny`, and the rule in the reference of `TestSharesAndGroupsAgreeWithReferenceAndAmongReplicas`. The first replaces a test that took whichever result came first, which now is a race between the grant and the error. So is the tester's script, in which the grant came first in 7 of 10 runs. Open: `TestKnownIssueMutexWaitsForHolderOfOtherNameOfSet`.
