# Python's Change listed one key as written and deleted

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A transaction with a put and an overlapping delete gave the same `Change` in either order, so a mirror was wrong for one.

**Cause.** A revision's events were split into two lists.

**Fix.** A `Change` has only the last event of each key.

**Cost.** None.

**Test.** `test_change_has_last_event_of_key`.
