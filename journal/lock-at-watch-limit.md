# At the limit of watches, a holder missed its loss and a waiter blocked a free lock

**Found by** a tester (a model) that wrote none of the code. `0f4185e` has it too.

**Symptom.** After `lock --break`, the command of `quorate lock` kept running. A waiter stayed first in the queue of a free lock, without an error.

**Cause.** The packages retried the refused watch for ever, like any overload. But this limit lasts until other clients close their watches.

**Fix.** A Go holder reads its two keys every 0.5 s meanwhile, and a Python holder every 2 s. A waiter fails with the server's error, and withdraws its key.
It cannot poll, because only a watch shows that no try-lock was granted between its token and its turn.

`Watch` and `quorate watch`, which were silent there, return the error too. A cache waits, and says that it is not current.

**Failed attempt.** Python's holders were left as they were, because one lock noticed its loss at once. But each refusal restarted their shared stream, so the tester's 200 locks took over 40 s.

**Cost.** At the limit, four reads a second for each held lock. A deletion of `NAME` then ends the lock, for the same reason.

**Tests.** `TestLibraryLocksAtWatchLimit`, `TestWatchCommandFailsAtWatchLimit`, `test_locks_at_watch_limit`.
