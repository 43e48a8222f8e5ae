# Python's adopted lock outlasted its session, and had a false name

**Found by** a tester (a model) that wrote none of the code.

| How it showed | Cause | Fix |
|---|---|---|
| Once `lease_id` had been read, an adopted lock stayed held after the close of its session | That moved it to a new lease | It returns the session's lease, as in Go. Jobs use the same code |
| `names` of an adopted lock of `acquire_any_lock` included `a/any-…` | The set's waiter has the holder's token if the name was free at once | It is left out, as in Go |

**Cost.** Keys on an adopted lock's lease now end with the session instead of the lock.

**Tests.** `test_adopted_lock_ends_with_its_session`, `test_adopted_lock_of_set_has_one_name`.
