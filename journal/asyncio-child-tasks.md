# An asyncio block's child task worked on without its lock

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** Steps that absorbed a cancellation ran under `wait_for` or in a `TaskGroup`. After a break they did 79 steps in 4 s beside the next holder.

**Cause.** Only the block's own task was canceled again. A `TaskGroup` forwards one cancellation, and `wait_for` and `gather` return while a child still runs.

**Fix.** The scope finds the tasks that the block awaits, repeats the cancellation for them too, and waits for their end before the release.

**Rejected.** A first version canceled only the children of a `TaskGroup`, and missed `wait_for`. Canceling every task that was created in the block would also cancel shielded ones.

**Cost.** It reads private attributes of asyncio, and was tested on Python 3.11 only. Without them, only the block's task is canceled. Each iteration of the loop that cancels a block scans all tasks once.

**Test.** `test_absorbed_cancellation_of_child_task_is_repeated`.

**A third tester** found that a `gather` in a `TaskGroup` still escaped if the group's body was running, since the block then awaits none of its tasks. The first cancellation now records the tasks of every group that the block's task has entered. It adopts those of the groups that this cancellation aborts, which leaves a group around the block alone. Test: `test_lost_lock_stops_only_tasks_of_groups_inside_its_block`.
