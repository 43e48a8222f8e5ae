# A conditional `put` failed under a lock of 128 names

**Found by** the tests of release 0.5.

**How it showed.** `quorate put --if-absent` under `quorate lock` with 128 names failed with "too many operations".

**Cause.** The command compared each name, and a transaction has at most 128 comparisons by default.

**Fix.** From cluster version 6, a group's keys are always deleted in one revision, so its first key stands for all. A write that would exceed the limit asks for the cluster version, and then compares only that key of each group.
Before version 6 the error stays, and names the flag. The packages' `Commit` takes no further conditions, so it always fits.

**Cost.** One more request for such a write.

**Tests.** `TestConditionalPutSucceedsUnderLargestLockGroup`, `TestPutUnderLargestLockGroupFailsAfterLossOfOmittedMember`, `TestPutComparesWholeLockGroupUntilFinalization`.
