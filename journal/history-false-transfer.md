# The history showed a transfer for each `lock --release-at-exit`

**Found by** `TestLockHistoryGivesEachHolderAndReason`, whose expectation was then wrongly changed, and by a tester (a model) that wrote none of the code.

**How it showed.** One run had two rows. Its process seemed to give the lock away after 15 ms, and the row with the real reason had no owner.

**Cause.** [Release at exit](release-at-exit-gaps.md) moves the key to a new lease with `Transfer`, as `GetLease` already did for a shared lease. The log did not say that the holder stays.

**Fix.** Both packages set the new field `keeps_holder` for such a move. Apply ignores it, so it needs no cluster version. The history reads it from the archived command, and continues the row with the new lease. Moves by packages of 0.5 still show as transfers.

**Rejected.** Writing the owner again and merging equal rows. That costs a commit, misses jobs and a kill between both writes, and would hide a real transfer between two holders of one owner text.

**Test.** `TestLockHistoryGivesEachHolderAndReason`, with its former expectation.
