# A finalizer or a signal handler deadlocked the Python package

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A dropped generator inside `with client.open_watch(...)` stopped all renewals and end callbacks, so a subprocess worked beside the next holder. Such a generator also kept a process from exiting. A signal handler that closed a lock hung if it had interrupted a read of a cache.

**Cause.** `close` waited without a limit for the event loop. The garbage collector also runs on that loop's thread, the interpreter stops that thread before its last finalizers, and the loop waited for the cache's mutex.

**Fix.** On the loop's thread, `close` starts the release and returns, and other calls raise. During the interpreter's shutdown, `close` does nothing. A cache has no mutex: each read and each update is one operation of a dict, which also holds the revision.

A finalizer can still block the loop by other means. So the callback thread checks every 0.1 s that the loop responds, and otherwise compares the deadlines itself: end callbacks, `wait_until_ended` and asyncio blocks stop on time. A blocking call raises `OutcomeUnknownError` 5 s after its timeout, and `close` returns.

**Rejected.** By reasoning, not by a run. `gc.callbacks` could tell `close` that it runs in a collection on any thread, but Python ignores a `KeyboardInterrupt` inside such a callback. If the loop only tried the cache's mutex, polling readers could starve it, and a handler that waits for a change would still hang.

**Cost.** Ten wake-ups a second of one thread, and of the loop while a session has a callback, a waiter or an asyncio block.

**Test.** `python/tests/test_finalizers.py`.
