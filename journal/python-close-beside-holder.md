# Closing a Python client released a lock under another task

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** One task of `gather` failed, which ended `async with Client`. Another task stayed in `async with lock` for 1.5 s beside the next holder, and left it without an exception.

**Cause.** Blocks ignored every `ClosedError`, whoever had closed the lock.

**Fix.** Each call records the thread or task that made it. A close or transfer by another one cancels an asyncio block, and any block then raises `ClosedError`. The asyncio `close` of a client, lock or session cancels those blocks first, and releases when they have ended. A completion cancels nothing. The caller is the task that calls the method, not the one that runs its coroutine, so `wait_for(lock.close())` inside the block is no foreign close.

**Cost.** An asyncio `close` waits up to 3 s for other tasks. A program that closes a lock from another thread now gets `ClosedError` at the end of its block.

**Test.** `test_close_by_other_task_stops_block`, `test_close_by_other_thread_is_raised`.
