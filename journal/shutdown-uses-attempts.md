# A worker's shutdown used up attempts and dropped finished jobs

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** After `Close` of a client with 16 workers, an item with three attempts was a dead letter although it had run once. Python's `close` did that to a prefetched item that never ran. At a SIGTERM, the manual's handler passed a canceled context to `Complete`, and `WorkSuspendable` released a finished job.

**Cause.** The leases were revoked in any order, and a revocation cannot say that a claim was unused. The completion ended with the context of `Work`.

**Fix.** Both packages release their idle and interrupted workers as unused before they revoke a lease. A completion outlasts the context of `Work` by 5 s, unless that context is a lock's and the lock has ended. A job that the context interrupts uses no attempt, and neither does a Python job whose block ends by `KeyboardInterrupt`, `sys.exit(0)` or the client's `close`.

A later tester (a model) read that `queue work` still charged the job that SIGTERM or Ctrl-C interrupted. It now releases that job as unused too, unless the claim was lost (`TestJobThatSignalInterruptsUsesNoAttempt`). So a limit on a hanging job belongs inside the command, not around the worker.

**Cost.** One more commit for each worker at a close. [Canceled Python tasks](python-canceled-worker.md) needed a further fix.

**Test.** `TestCloseUsesNoAttempt`, `TestShutdownUsesNoAttempt`, `python/tests/test_attempts.py`.
