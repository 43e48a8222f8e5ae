# An asyncio block's child task worked on without its lock

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** Steps that absorbed a cancellation ran under `wait_for` or in a `TaskGroup`. After a break they did 79 steps in 4 s beside the next holder.

**Cause.** Only the block's own task was canceled again. A `TaskGroup` forwards one cancellation, and `wait_for` and `gather` return while a child still runs.

**Fix.** The scope finds the tasks that the block awaits, repeats the cancellation for them too, and waits for their end before the release.

**Rejected.** A first version canceled only the children of a `TaskGroup`, and missed `wait_for`. Canceling every task that was created in the block would also cancel shielded ones.

**Cost.** It reads private attributes of asyncio, and was tested on Python 3.11 only. Without them, only the block's task is canceled. Each iteration of the loop that cancels a block scans all tasks once.

**Test.** `test_absorbed_cancellation_of_child_task_is_repeated`.
