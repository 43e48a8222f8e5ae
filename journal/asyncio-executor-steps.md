# An asyncio block released its lock while its step ran in a thread

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** After a break, `async with lock` released the lock at once, although the `asyncio.to_thread` or `run_in_executor` step that it had awaited still ran. The successor started beside it, before the holder's deadline.

**Cause.** A cancellation ends only the asyncio future that wraps the executor's, and the exit waited only for tasks.

**Fix.** Each cancellation records the executor's futures that the block awaits at any depth. The exit waits for them until another holder can start, or for 3 s after a `close` by another task.

**Rejected.** Waiting without a bound would hang a block whose thread ends only after it, and protects nothing after the deadline.

**Cost.** It reads the closure of a private callback of asyncio, and was tested on Python 3.11 only. It does not know a step that the application has stopped awaiting, as by its own timeout, or one that a child of `wait_for` or a `TaskGroup` starts in the loop iteration before the cancellation reaches it.

**Two gaps,** found by a second tester. Before Python 3.12, only the frame of `wait_for` refers to a future that is no task, so the search now reads it there. And only the first scope to cancel found the steps, so a nested lock of the same task was released at once. All scopes of the task now get them, an intact one waits for at most its lease's remaining time, and no repeated cancellation interrupts that wait. A first cancellation by another scope still does.

**Tests.** `test_release_of_nested_lock_waits_for_executor_step`, `test_release_after_break_waits_for_executor_step`, `test_wait_for_executor_step_ends_with_exclusive_time`.
