# The Python package runs on one event loop

**Problem.** In a process that briefly could not start a thread, a holder [missed a break, renewals stopped, or an end callback never ran](python-thread-limit.md).
Release 0.4 retried two of the starts. But grpcio's `_channel.py` (1.51 and 1.83) starts threads of its own at any time: one for the requests of each stream, one whenever a channel
goes from no asynchronous call to one, one to poll a channel's state, and one to deliver each change of it.

| Option | Result |
|---|---|
| Retry each start | Rejected by reading: grpcio has counted a call before its thread fails to start, so later calls on that channel hang |
| Blocking unary calls on a fixed pool | They need no thread, but cannot be canceled, and a watch needs a stream |
| grpcio's Cython layer directly | It is private, and we support 30 releases |
| `grpc.aio` on one event loop | Chosen. It has one poller thread for the process. Streams, cancellation and a channel's state need no other |

The first `Client()` starts the loop, grpcio's poller, a thread for callbacks and one for DNS lookups. They are never stopped. The public classes only pass a coroutine to the loop and wait.
So the protocol code has no mutex, `KeyboardInterrupt` cannot reach it, and an asyncio interface can await the same coroutines. An interrupted call is canceled, and its result is released if it still succeeds.
An unexpected exception in a task, or the end of the loop, ends all sessions and locks and releases none, because their work may still run.

An end callback still gets a new thread if one can start. On a single thread, a callback that waits for its subprocess would delay the notice of every other lock.

| One thread, one replica, one run on three busy cores | 0.4 | 0.5 |
|---|---|---|
| `get_key` a second | 952 | 1,700 |
| Share of a core for 3,000 sessions with a TTL of 10 s | 0.42 | 0.37 |

## What went wrong

- An idle channel was to keep grpcio's poller alive. If that thread fails to start in a channel's constructor, the process dies without a message. `init_grpc_aio()` raises instead.
  We do not call it again after that, since we expect grpcio to count the failed start; each later `Client()` raises.
- `grpc.aio` replaces a stream's status by `INTERNAL` if a write fails first. Such a stream now counts as unavailable.
- grpcio 1.51 logs `BlockingIOError` if the application has a second loop with `grpc.aio`: 357 times in 600 calls, which all succeeded. Release 1.83 does not.

**Tests.** `test_thread_limit.py` sets `RLIMIT_NPROC` to 0 after `Client()`, so it also covers grpcio's C core. `test_interruption_at_any_line_orphans_no_lock` raises `KeyboardInterrupt` before each line of a call.
