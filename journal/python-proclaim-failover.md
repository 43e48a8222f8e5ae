# A failover failed Python's proclaim_value

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** The call raised `OutcomeUnknownError` after a lost request or response.

**Cause.** The package did not resolve the outcome.

**Fix.** It uses [Go's algorithm](repeated-proclaim.md): it raises the epoch, and repeats the command only if the key's history lacks it.

**Cost.** As in Go.

**Test.** `test_unanswered_proclaim_is_applied_once`, `test_late_proclaim_replaces_no_later_value`.
