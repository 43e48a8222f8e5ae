# One failed thread start made a Python process unusable

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** After the first `Client()` had failed at a limit of threads, each later one raised too, although the limit was gone.

**Cause.** `init_grpc_aio` counts a reference before it starts its poller thread, and keeps the count if that fails. `shutdown_grpc_aio` would then use the missing queue, so the package [refused further use](python-event-loop.md).

**Fix.** The package starts that thread itself, which can fail harmlessly. During `init_grpc_aio`, it replaces the name `threading` in grpcio's extension, so that the poller runs on that thread.

**Rejected.** A trial thread before the call leaves a window in which another thread takes the last slot.

**Cost.** It depends on a private name of grpcio. The tests run with releases 1.51 and 1.83.

**Test.** `test_client_fails_unless_all_threads_start`.
