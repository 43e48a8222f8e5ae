# A try-lock was granted beside a holder

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** `put jobs/a disabled`, `quorate lock jobs/a`, `del jobs/a`. A try-lock of `jobs/a` then succeeded, and so did the first holder's fenced put.

**Cause.** Only the key `NAME` excludes try-locks, as the holder's guard or as data. Nothing followed it after the grant.

**Fix.** A holder watches `NAME`, and creates the guard after a deletion. That leaves a window in which a try-lock can be granted, and even released. So `Commit` also compares the create revision of `NAME`, and accepts
another one only once the history has shown no try-lock in between. Otherwise the lock is lost. A waiter that finds data at `NAME` now checks the history up to its creation too.

A fenced `put` is another process. It gets the revision up to which the holder has checked `NAME` from `QUORATE_HELD_LOCKS`, and later ones from the mod revision of the key `NAME/<lease>/checked`, which the holder writes after each check.
At first the holder's own key served for that. Another tester showed that a `Proclaim` then let a `put` overwrite a try-lock holder's data (`TestFencedPutIgnoresRewrittenLockKey`).

**Rejected.** Ending the lock at any deletion of `NAME` would fail `quorate lock jobs/a -- quorate del jobs/a`. A check of the history by `put` itself would fail once that is compacted.

**A failed attempt.** The Python package at first checked the history from the grant instead of from the deletion, so a compaction cost it the lock. A second tester found that (`test_guard_is_restored_after_compaction`).

**Cost.** A second watch for a lock that is held for over 100 ms, one more compare in each fenced write, and one read before `lock` starts its command. A fenced write after a deletion of `NAME` waits for the new guard.
A write that is fenced only by `--lock-key` and `--fencing-token`, or by a transaction of the user's own, fails only once the holder has noticed the try-lock and deleted its key.

**Tests.** `TestLibraryExcludesTryLockAfterDeletionOfName`, `TestFencedPutAfterDeletionOfName`, `test_lock_excludes_try_lock_after_deletion_of_name`.

**Two regressions of the check marker,** found by a tester. `put --lock-key` read it, and so was denied to a user who may read only the lock's key; only the fence of an enclosing `lock` reads it now (`TestExplicitFenceNeedsPermissionOnlyForItsKey`).
`quorate locks` listed it as a lock (`TestLockListingOmitsCheckMarker`).
