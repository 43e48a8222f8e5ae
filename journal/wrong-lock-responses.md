# Three wrong responses of lock calls

**Found by** a tester (a model) that wrote none of the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| During a backlog of grants, `AcquireAny` with `only_if_free` missed a name that nobody else used | It gave up if the first free name had an older waiter | From version 6 it skips such names. If older waiters may still leave one, it fails with "too many requests" instead of guessing | `TestOnlyIfFreeMissesNoFreeNameDuringBacklog` |
| `Wait` returned a job for a lock | Any value that decoded as a job was one | It reads the contender's form, which costs a worker one more read | `TestWaitReturnsTenureAndOnlyJobsOfWorkers` |
| etcd's `Lock` was granted on a queue's name, and later blocked `Submit` | Only `Acquire` checked that | From version 6 the call fails | `TestLockCallFailsOnNameOfQueue` |
