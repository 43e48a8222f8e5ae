# A former holder passed the fence after a transfer

**Found by** testers (models) that wrote none of the code. A `Commit` timed out, its holder transferred the lock, and the delayed write then replaced the successor's acknowledged one. Without any fault, the transferred lock could still commit, submit and complete.

**Cause.** Every fence compared the create revision of the lock's key, which a transfer keeps.

| Option | Result |
|---|---|
| Create the key again at a transfer | The holder would follow its waiters, whose order etcd's clients take from create revisions. Later holders would get lower tokens |
| Also compare the lease | Misses a transfer back to the same lease, and doubles a group's compares |
| A stored transfer count, with a compare target of our own | Needs cluster version 6, a second code path in each client, and the lock table in reads. etcd's clients cannot send it |
| The revision of the transfer as the successor's token | A waiter's token can be older than the transfer, so the next holder's number would fall |
| **The key's mod revision** | Each grant and transfer already raises it. One standard compare, and no new state |

**Fix.** A holder's *tenure* is the mod revision at which it learns that it holds the lock. A transaction compares the mod revision, which works at version 5 too. `Fence.max_mod_revision` does the same for `Submit` and `Complete` from version 6, and `Wait` returns the revision.

**Cost.** A `Proclaim`, a mark or a move between the holder's own leases fails the next fenced write once, and the client repeats it. A program that compares only the create revision still cannot tell the two holders apart.

**Test.** `TestFenceOfFormerHolderFailsAfterTransfer`.

**The manual's first advice was wrong.** The pages of the packages said to send the tenure, and the others the token. A tester (a model) followed both: a holder sent its tenure 6, and its successor the token 4, because a token is the revision of queueing. The token is again the value to send, as every program of 0.5 does. Only a lock that is transferred needs the tenure, for all its holders together. A tenure that equals the token without a transfer would not help, since a waiter's token can be below an earlier holder's transfer.
