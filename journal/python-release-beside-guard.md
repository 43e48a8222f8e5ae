# After a break, Python released a lock during the cleanup of another task's `guard_work`

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A break canceled the lock's block and a guard in another task. The first ended at once and released the lock 3 s later, while the guard still had about 6 s for its cleanup. It worked beside the successor for up to 2.7 s.

**Cause.** A close waited 3 s for the other blocks, but could not advance the second cancellation of one that was already canceled. It also skipped a block that had ended and still waited for its canceled children.

**Fix.** A close waits until 1 s after each block's own second cancellation, and includes the blocks with such children. A block that waits for the closing task still gets 3 s.

**Rejected.** Advancing the second cancellation, which would cut the cleanup time that the manual promises.

**Cost.** Such a close can take 11 s instead of 3 s.

**Test.** `test_release_after_break_waits_for_cleanup_of_guard`.
