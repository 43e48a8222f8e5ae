# The packages' barrier calls did not follow a reset

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A late copy of an arrival let one participant pass alone after a reset. A participant whose opening arrival had lost its response arrived again in the empty barrier, and waited for ever. A reset in generation 0 left waiters blocked and uncounted.

**Cause.** An arrival was repeated as if a copy changed nothing. Waiters watched `NAME/open`, which generation 0 lacks.

**Fix.** A call reads the current revision and sends it as `since_revision`. Before it repeats an unanswered arrival, it searches the history for an opening since then. It waits for the deletion of the generation's count, and reads `NAME/open` at that revision to tell an opening from a reset. After a reset it arrives again.

**Cost.** Two more reads for each wait, one of them between the opening and the return. Before cluster version 6, a copy that is still on its way can count after a reset.

**Test.** `TestWaiterArrivesAgainAfterReset`, `TestCopyOfArrivalDoesNotCountAfterReset`, `test_reset_wakes_waiters`, `test_copy_of_arrival_does_not_count_after_reset`.
