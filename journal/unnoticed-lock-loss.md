# A lost lock went unnoticed

**Found by** a tester (a model) that wrote none of the code.

| Symptom | Cause | Fix |
|---|---|---|
| Python's `with` raised nothing and `lock` exited with 0, although the lock had been broken | Both read only local state. The watch of the key starts after 100 ms, and can lag | A linearizable read before the release. `elect` and plain sessions do it too |
| `lock` terminated its command 40 ms before a renewal arrived, and exited with 0 | The guard acts on a schedule that is up to 100 ms old, and `lock` did not learn of it | The guard reports it, and `lock` exits with 76 |
| In a forked child, a released lock was valid and a cache served old values | Only requests checked the process ID | Every method that answers from local state does |
| Inside `lock A -- lock B`, `put` was not fenced by A | The inner command replaced the variables | `QUORATE_HELD_LOCKS` lists all enclosing locks. At first a `lock` in another cluster dropped the outer ones, as a second tester found; now the write selects those of its cluster |

**Rejected.** A conditional release instead of the read: its retry would see its own deletion and report a loss.

**Cost.** One read for each `with` block and each `lock`. If the cluster is unreachable at the end of the work, the result is now an error, although the lock may have been held.

**Tests.** `test_with_block_reports_unnoticed_loss`, `test_with_block_reports_unconfirmed_lock`, `test_forked_child_gets_no_stale_answer`,
`TestLockCommandReportsLossThatItHasNotSeen`, `TestLockCommandReportsTerminationByGuard`, `TestPutIsFencedByEnclosingLock`.
