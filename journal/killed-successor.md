# A killed `lock --adopt --release-at-exit` received the lock

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** The waiting successor was killed. The holder's `--transfer` passed the lock to its lease, which blocked it for the TTL.

**Cause.** The [fix for waiters](release-at-exit-gaps.md) bound only shared leases, and a successor waits with a session.

**Fix.** The command binds that session before it announces it. With `Config.BindsSharedLeases`, an adopted lock moves to a new lease before the work, like any other, so that it also waits for the guard. Its release closes both sessions.

**Cost.** Three more commits per adoption with the flag.

**Tests.** `TestKilledSuccessorOfReleaseAtExitEndsItsLease`, `TestAdoptedLockOfReleaseAtExitMovesBeforeItsWork`.

A check that the lock outlasts a killed `lock` while its guard is stopped was dropped as unreliable. With `lock` stopped first, it still failed 51 of 120 runs. In 30 traced failures the guard had exited, probably because the kernel continues a stopped process group that becomes orphaned. A tester's script with another setup passed 8 of 8.
