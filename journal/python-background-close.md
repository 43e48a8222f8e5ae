# A block worked on after `create_task(client.close())`

**Found by** a tester (a model) that wrote none of the code, by reading.

**How it showed.** A task started the close of its client or lock in the background, inside the lock's block. The lock was released, and the block went on and ended without an exception.

**Cause.** A close [belongs to the task that calls the method](python-close-beside-holder.md), so that `wait_for(lock.close())` does not cancel its caller. That task need not wait for it.

**Fix.** A close that runs in another task belongs to its caller only if that awaits it: directly, or through `gather`, `shield`, `wait`, `wait_for` or the exit of a `TaskGroup`. Otherwise it cancels the caller's block first, like any foreign close.

**Rejected.** The search for awaited tasks that a cancellation uses omits `shield` and `wait`, so `await shield(lock.close())` would have raised `ClosedError`.

**Cost.** It reads private attributes of asyncio. Without them, such a close counts as foreign, which is the safe error.

**Tests.** `test_close_in_background_task_stops_its_creator`, `test_block_may_await_its_close`.
