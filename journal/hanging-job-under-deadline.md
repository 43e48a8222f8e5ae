# A hanging job under a worker's deadline never became a dead letter

**Found by** a tester (a model) that wrote none of the code, by reading.

**How it showed.** A program limited `Work`, or Python's job loop, by a timeout, and started it again. An item whose job hangs returned to the head of the queue in attempt 1 each time.

**Cause.** The [fix for shutdowns](shutdown-uses-attempts.md) took every end of the worker for a shutdown.

**Fix.** A deadline uses an attempt of a job that has run longer than all earlier jobs of that worker, and so always of its first. In Python a timeout looks like any cancellation, so the iterator looks up the timers of the `asyncio.timeout` blocks and `wait_for` calls around its task when it receives its first job.

| Rejected, by reasoning | Reason |
|---|---|
| Every deadline counts | A worker that runs in fixed periods would charge one healthy job in each |
| Only the worker's first job counts | Busy workers would take the item with `claim_next` nearly every time |
| The job must have had half of the worker's time | Idle workers with staggered deadlines would pass it on for ever, because the oldest gets it |

**Cost.** A healthy job that is its worker's longest at the deadline uses an attempt, as every interrupted job did in 0.5. Python reads private attributes of asyncio, and scans the loop's timers once per iterator. A timer that calls the task's `cancel` counts too. A watchdog task that sleeps and then cancels makes the same call as a shutdown after that time, so no rule can charge only one of them (`TestKnownIssueWatchdogOfPythonWorkerUsesNoAttempt`). A cancellation by a timer with a callback of the program, by a timeout that starts or is rescheduled after the first job has arrived, or on another event loop than asyncio's, is still a shutdown. So is a signal from `timeout`: limit the job itself in these cases.

**Tests.** `TestDeadlineOfWorkUsesAttemptOfLongestJob`, `test_timeout_around_iteration_uses_attempt_of_hanging_job`.
