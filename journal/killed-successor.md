# A killed `lock --adopt --release-at-exit` received the lock

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** The waiting successor was killed. The holder's `--transfer` passed the lock to its lease, which blocked it for the TTL.

**Cause.** The [fix for waiters](release-at-exit-gaps.md) bound only shared leases, and a successor waits with a session.

**Fix.** The command binds that session before it announces it. With `Config.BindsSharedLeases`, an adopted lock moves to a new lease before the work, like any other, so that it also waits for the guard. Its release closes both sessions.

**Cost.** Three more commits per adoption with the flag.

**Tests.** `TestKilledSuccessorOfReleaseAtExitEndsItsLease`, `TestAdoptedLockOfReleaseAtExitMovesBeforeItsWork`.
