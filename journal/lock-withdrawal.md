# Failed Lock calls that left their key, and waiters that hung or lost their position

**Found by** testers (models) that wrote none of the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A replica installed a snapshot over a call's write, and the key blocked the queue | Without a response the call had nothing to withdraw | After a lost outcome the call adopts the key, if it exists, and withdraws it as usual | `TestLockWithLostOutcomeLeavesQueue` |
| A repeated call lost its access, and its key stayed | A failed search for a predecessor counted as "may have been granted" | The adopting transaction returns a predecessor itself | `TestLockThatLosesAccessAfterAdoptionLeavesQueue` |
| A shutdown deleted the key of a call that waited on another replica | The delay in which that call takes the key back ended with the start of the shutdown | The shutdown waits for the delay, 800 ms | `TestShutdownKeepsKeyOfAnotherCallWithSameLease` |
| A waiter on a proxy hung after the cluster was recreated | It waited for the new cluster to reach the old one's revision | A queue of another cluster makes the waiter write its key again, which fails if the key is gone | `TestWaiterOnProxyFailsWhenClusterIsReplaced` |

**Cost.** A process with a shared key shuts down up to 800 ms later. A repeated call with a predecessor saves a read.

## Still open

- A key without a predecessor stays after a lost outcome. Another call of the lease may have created it and reported success, and the store does not record which call wrote a key.
  Deleting it could release a lock that is in use. `TestKnownIssueFreeLockWithLostOutcomeStaysHeld` shows it.
- A replica that is removed from the cluster can commit nothing, so its waiting calls leave their keys. `TestKnownIssueRemovedReplicaLeavesKeysOfWaitingCalls` shows it.

In both cases the documented step after any error, a repeated call or a revocation, frees the queue.
