# A Python holder missed a break after a shortage of threads

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A worker had four free threads under `RLIMIT_NPROC` for one second around `acquire_lock`. After `lock --break`, its lock stayed valid beside the next holder for all 22 s of the run.

**Cause.** grpcio raised `RuntimeError` when it opened the watch stream, which ended the key watcher's thread for good. The same error at the report of a deletion lost that event.

**Fix.** The key watcher repeats both steps every 0.1 s. The tester's case then passed.

**Cost.** None.

**Test.** `test_broken_lock_ends_after_thread_shortage`.

## What remains

Nothing since 0.5, which [starts all threads at once](python-event-loop.md) and replaces both tests. This was the state of 0.4.

The threads for renewals, failover, callbacks and grpcio's channel are not started again, and no fix was tried for them. With three free threads, the holder ran for 4.9 s beside the next, until its lease was unconfirmed.
With fewer, later calls hung beyond their timeouts. `test_known_issue_renewals_stop_after_thread_shortage` shows the renewals.
