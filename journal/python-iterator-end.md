# Python's job iterator ended silently

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A loop that ran `complete_item` in a task of its own ended normally after 1 of 20 jobs.

**Cause.** The request for the next job made the pending completion release the claim that it had made. The iterator waited for that claim, and took its `ClosedError` for its own end.

**Fix.** The iterator discards such a claim, and makes a new one.

**Cost.** None.

**Test.** `test_iteration_continues_beside_completion`.
