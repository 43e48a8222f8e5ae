# `elect --observe` and `get_leader` named a waiter

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** While a try-lock held an election's name, the first waiter was reported as the leader.

**Cause.** Both took the oldest contender, and ignored its wait marker.

**Fix.** Nobody leads while the oldest contender has a marker. `get_leader` reads the key and the marker at one revision, and the observer prints at the marker's deletion.

**Cost.** A second read in `get_leader`.

**Tests.** `TestObserverPrintsNoWaiter`, `test_waiter_is_no_leader`.

**A second path,** found by reading: a waiter deleted its marker before it had checked the history for try-locks. The deletion now follows the check, which costs each lock that waited one more write (`TestWaiterDoesNotLeadBeforeHistoryCheck`).
