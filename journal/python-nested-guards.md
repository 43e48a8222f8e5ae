# Nested guards did not outlast a suspension

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** Each step ran in the guards of two suspendable locks with different leases. An outage canceled the outer `async with`, which released both.

**Cause.** The task waited at the first lock's guard, so the second lock had no guard when it was suspended.

**Fix.** A suspension does not cancel a task that waits at any guard. The check is repeated at the task's first wait after that guard, so work without the second guard is still canceled.

**Cost.** Child tasks that work without a guard are not canceled while their parent waits at one.

**Test.** `test_task_that_waits_at_guard_outlasts_suspension_of_other_lock`.
