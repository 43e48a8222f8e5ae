# Failed Lock calls that left their key, and waiters that hung or lost their position

**Found by** testers (models) that wrote none of the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A replica installed a snapshot over a call's write, and the key blocked the queue | Without a response the call had nothing to withdraw | After a lost outcome the call adopts the key, if it exists, and withdraws it as usual | `TestLockWithLostOutcomeLeavesQueue` |
| A repeated call lost its access, and its key stayed | A failed search for a predecessor counted as "may have been granted" | The adopting transaction returns a predecessor itself | `TestLockThatLosesAccessAfterAdoptionLeavesQueue` |
| A shutdown deleted the key of a call that waited on another replica | The delay in which that call takes the key back ended with the start of the shutdown | The shutdown waits for the delay, 800 ms | `TestShutdownKeepsKeyOfAnotherCallWithSameLease` |
| A waiter on a proxy hung after the cluster was recreated | It waited for the new cluster to reach the old one's revision | A queue of another cluster makes the waiter write its key again, which fails if the key is gone | `TestWaiterOnProxyFailsWhenClusterIsReplaced` |

**Cost.** A process with a shared key shuts down up to 800 ms later. A repeated call with a predecessor saves a read.

## The creator of a key

Two more cases left a key: a lost outcome on a free lock, and the removal of the replica, which can then commit nothing.

**Cause.** The store did not record which call had written a key, and another call of the lease might have been granted the lock.

**Fix.** From cluster version 4, the record of a new contender holds a random ID of the call, with 30 bits of its member's ID, in place of the version 1. Any later write replaces it.
A call that finds its own ID withdraws the key. The entry that removes a member deletes the keys with that member's bits that have a predecessor.
That predecessor must have been a contender since its creation: it was never rewritten, or was created from version 4 on. A call that follows the queue by events ignores a key that becomes one later.

**Failed attempt.** A tester (a model) that wrote none of the code found two faults in commit `1d4cc9d`, and `27d8b59` undid it.

- The restore of a data directory replayed the log with a loop of its own, which omitted these deletions. Later revisions and compares then differed, and acknowledged writes were lost.
  Both now call `applyToMachine`. `TestOfflineReplayAppliesMemberRemoval` shows it.
- Any older contender counted as a predecessor, also one that `upgrade finalize` had [marked](contender-status.md#keys-that-moved-before-version-4), so a holder's key was deleted.

**Cost.** 9 bytes in each such record, and up to 12 in its log entry. A member's removal needs an [index](contender-index.md).

**Tests.** `TestFreeLockWithLostOutcomeIsReleased`, `TestMemberRemovalDeletesKeysOfWaitingCalls` and `TestMemberRemovalDeletesOnlyItsUnsharedWaiters`.

## Keys that a member's removal left

| Case | Cause | Fix | Tests |
|---|---|---|---|
| The call's write committed just after the removal: 2 of 6 runs at 300 calls a second, and 0 of 6 since | The replica had already forwarded it | Apply rejects a transaction whose put has the creator ID of a replica that is no member | `TestOfflineReplayAppliesMemberRemoval` |
| The predecessor was a rewritten key from before version 4 | Its record equals that of data that was later attached to the lease of its name. A call that shared an older call's copy of the queue ignored such a key, and could hold the lock behind it | A call shares only a copy that was read at the present cluster version. Every contender then counts as a predecessor, which replaces the rule above | `TestMemberRemovalDeletesWaiterBehindRewrittenKeyOfVersion3`, `TestCallAfterFinalizeWaitsForContenderThatEarlierCallsIgnore` |

**Failed attempt.** The key of a call that repeats an earlier one stays (`TestKnownIssueRemovedReplicaLeavesKeyOfRepeatedCall`). Commit `e482428` deleted it 1 s after the removal, unless another call had written it by then.
A tester (a model) that wrote none of the code showed, in 3 of 3 runs each, that this deleted the key of a granted `concurrency.Mutex`, and that of a call whose proxy paused for 1.5 s.
The log does not tell a paused call from a dead one, so no delay is safe, and the deletion was undone. `TestMemberRemovalKeepsKeyOfPausedCall` shows it.

The removal leaves a key that has just become the first, because its grant may have been sent. A repeated call or a revocation frees the queue.

## A waiter without the write permission

**Symptom.** A waiting `Lock` or `Campaign` that lost only its write permission was granted a lock that it could not release.

**Cause.** Only a read precedes the grant, because a write would add a commit to every hand-over.

**Fix.** That read has an extra field, with which it also needs the write permission. The call fails and withdraws its key. The field never reaches apply, so it needs no cluster version, and an earlier replica ignores it.

**Test.** `TestWaiterWithoutWritePermissionIsNotGranted`, on a replica and through two proxies.
