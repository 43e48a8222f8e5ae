# An asyncio block worked on after an absorbed cancellation

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A block that awaited its steps through `asyncio.wait_for` did about 310 steps beside the next holder, and raised nothing.

**Cause.** The scope canceled its task once. Before Python 3.12, `wait_for` drops a cancellation if its inner task is done, and any other code can do the same.

**Fix.** The cancellation is repeated until the block ends. The first repetition follows after two thirds of the time until another holder can start, within 0.25 to 10 s, so that a `finally` can stop a subprocess. Then eight iterations of the loop in a row get one, every 50 ms.

**Rejected.** By reasoning, not by a run. Single repetitions from a timer: the timer becomes due during a step that computes, so each would meet a finished inner task. Repeating at once interrupts every cleanup, and the lock would then be released beside a subprocess that still runs.

**Cost.** A cleanup that outlasts that time is canceled, unless it is shielded. [Child tasks](asyncio-child-tasks.md) needed a further fix.

**Test.** `test_absorbed_cancellation_is_repeated`, and `test_cleanup_of_broken_lock_is_not_canceled` for the opposite error.
