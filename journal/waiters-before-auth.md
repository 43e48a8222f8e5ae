# After `auth enable`, a failover left an election without a leader

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** Three candidates waited behind a proxy with `--lend-identity` while auth was enabled. When the leader resigned, the others exited with `the lock key was deleted`.

**Cause.** A grant checks the permissions of the waiter's user, and deletes the waiter if that fails. One that arrived without auth has no user.

**Fix.** From cluster version 6, such a waiter is granted. Only a user with the permission can read its grant or renew its lease, as for a holder from before auth. A queue's worker is still deleted and claims again, because a grant to one without permission would use up an attempt.

**Cost.** A waiter whose client has no permission can now block the lock for the rest of its TTL. Until `upgrade finalize` the bug remains.

**Tests.** `TestWaiterFromBeforeAuthIsGranted`, and the apply scenario "waiters from before auth".
