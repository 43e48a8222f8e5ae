# Canceling a Python worker used an attempt

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** Ctrl-C under `asyncio.run` made a healthy item with one attempt a dead letter.

**Cause.** The block sees only `CancelledError`, as it does for a timeout around the job, which must count.

**Fix.** If the task that iterates the jobs is canceled in a job's block, the release is deferred. The job is unused if the task ends as canceled, or is still being canceled when its iterator or client closes. The request for the next job, or a timer of 2 s, counts the attempt.

**Rejected.** Deciding at the task's next suspension: another context manager can suspend it inside the timeout, and that item would never reach the dead letters.

**Cost.** After a timeout, the item returns up to 2 s later. A job of `claim_job` still uses its attempt, as one of Go's `Claim` does.

**Test.** `test_canceled_worker_uses_no_attempt`, `test_timeout_around_job_uses_attempt`.

## Python 3.10

**Found by** another tester (a model) that wrote none of the code. Python 3.10 does not count a task's cancellations, so a job whose iterator or client closed before its task ended still used an attempt.

A close now notes the cancellation that it is handling. If that is the one which left the job's block, the job is unused. An iterator that is only dropped leaves the decision to the end of the task: its finalizer had raced with that, and lost in 11 of 56 loaded runs. `test_canceled_worker_uses_no_attempt` also runs without the count, because CI has no Python 3.10.
