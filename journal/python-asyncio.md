# One definition of each Python method serves threads and tasks

**Problem.** The package had only blocking calls. `asyncio.to_thread` costs a thread for each waiter and cannot be canceled, so a canceled task later got a lock that nobody released.

| Option | Result |
|---|---|
| Run the core on the application's loop | Rejected: a blocked loop would stop the renewals, and the timer that reports it |
| Two sets of wrappers, by hand or generated | Rejected: over 30 signatures and their argument checks twice, or a generator to maintain |
| A method returns a `Call`, which the class blocks on or awaits | Chosen. A descriptor type with an overloaded `__get__` gives mypy both results. Only `with`, iteration, `close` and `wait_until_ended` exist twice |

A task's cancellation takes the path of `KeyboardInterrupt`: the call's context ends, and a result that still arrives is closed. That includes a result which the task's future already holds.

`async with` cancels its task when the lock ends, as `asyncio.timeout` does, because a coroutine rarely polls `is_valid`. The cancellation is decided on the application's loop from the lock's state at that time.
So a suspension that has passed during a blocked loop cancels nothing.

## The watch

It reuses the cache's `Watcher`. It yields whole revisions, so that the last one read is a safe `after_revision`.
The reader's own thread removes a change from the buffer, and the awaited call only waits. Had the call returned the change, a cancellation would have to put it back, and a second read could overtake that.
A full buffer closes the stream, which later resumes by revision. So a slow reader costs bounded memory, and gets `CompactedError` instead of a gap.

Iterators are classes with a finalizer that only schedules the close. A generator's `finally` would block, and the garbage collector can run it on the package's own loop.
