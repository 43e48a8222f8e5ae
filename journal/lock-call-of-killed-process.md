# A failed `Lock` call kept a lock that was granted while its server was down

**Open.** The fix below was [undone](confirmed-lock-deleted.md), because it gave a lock two holders.

**Found by** the design of [recorded calls](lock-calls-in-apply.md), and reproduced by a tester (a model) that wrote none of the code.

**How it showed.** A replica was killed under a waiting call, the holder released the lock, and the replica started again. The failed call held the lock until its lease ended.

**Cause.** The log does not record a success, so the successor could not tell whether the dead process had reported the grant.

**The undone fix.** A replica or proxy keeps the numbers of its unanswered calls in a mapped file beside its witness or session file, and clears a number before it sends the success.
The successor makes the remaining calls leave before it stops the process. That uses the released command, so it works at cluster version 5.

An outdated file would delete a holder's key. So the file is used only on tmpfs, only if it has its original inode, and only once the kernel has released its process's `flock`.

**Rejected.**

- The highest revision that the process has reported, as the revision of the stop. Another call's `Join` raises the key's mod revision, and a held key would then look granted later.
- The end of the replica's own log as that bound. A proxy has none, and an old disk has a false one.
- A commit for each success, which doubles the latency of a handover.

**What cannot be fixed** without that commit or an fsync. In one schedule, the process sends the success and then its machine loses power. In the other, it loses power just before. The cluster's log and the disk are equal in both, so the key stays.
It also stays if the process never returns, or dies between the clearing and its write to the socket.

**Cost.** Two stores and two uncontended mutex operations per call, and 64 KiB of tmpfs per 8,192 waiting calls.

**Tests.** Expected to fail: `TestKnownIssueLockCallOfKilledReplicaKeepsLock`.
