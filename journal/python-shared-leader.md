# Python's get_leader named a shared holder

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** With two shared holders and no candidate, Python returned a leader, and Go returned `ErrNoLeader`.

**Cause.** Python lacked Go's check that the first contender is exclusive.

**Fix.** A share or a worker is no leader.

**Cost.** None.

**Test.** `test_share_and_worker_are_no_leaders`.
