# Python's locks call the Coordination service

**Problem.** The package had its own lock algorithm: a lease for each lock, a guard and a wait marker, a scan of the queue and two watch streams for each waiter. The target is 400 handovers a second with 10 waiters.

**Design.** A lock is one `Acquire` and one `Release`, on a lease that it shares. A waiter watches its own key on the client's one stream.

- **Unknown outcomes.** The command is repeated with the lease's next epoch, which fences the first copy. Only a caller that has given up needs `RaiseEpoch` and `ListContenders`.
- **The end of `with`** needs no confirming read, because `Release` returns the previous state. If that response is lost, the repeat finds no key. A renewal's `loss_revision` then tells our own release from a loss.
- **`lease_id`** moves the lock to a lease of its own, and the release then revokes that lease, so the next holder sees none of its keys. A listing decides the outcome of `Transfer`, since a repeat is rejected.
- **Renewals** are unary calls on a second connection, so a rejection affects one lease. One that is late by 5% of the TTL is also sent to another endpoint. Unlike a stream, a unary call needs a valid token, so a renewal can wait for a login.
- **Not tried:** `Wait` instead of the watch. It has fewer gRPC operations, but each waiter would occupy a stream, and a server's stream limit could then block the `Release`.

## Handovers a second

`python/benchmarks/lock_handover.py --duration 6`, in alternating runs, each package against three fresh replicas of its own release. Replicas and clients shared three cores of a machine with a load average of 22 to 29 on 32 cores. grpcio was 1.83.

| 11 contenders | 0.4 | 0.5 | Median gap between holders, 0.4 and 0.5 |
|---|---|---|---|
| In 11 processes | 102, 92, 113 | 486, 459, 491 | 8.4 to 9.8 ms; 1.8 to 2.0 ms |
| In 11 threads of one process | 84, 81, 84 | 407, 476, 357 | 11.5 to 11.7 ms; 1.8 to 2.0 ms |

An earlier measurement of 0.4, by another program, gave 35 to 44. One process is bound by its CPU: 2.1 ms for each handover, spread over `grpc.aio` and asyncio. So threads miss the target in some runs.
An uncontended `with` block rose from 105 to 342 a second, in one run. The event loop and the protocol were not measured separately, except for [plain reads](python-event-loop.md).

## A watch outlasts its contender

The rate was 388 a second on a quiet machine. Timestamps showed that 1.1 to 1.5 ms passed between the end of a `with` block and the start of its `Release`, on two busy cores.
The cancellation of the key's watch was written first, and woke the server. But a lease's next contender for a name has the same key.
So an ended watch now stays for 0.2 s, and the next contender takes it over, with its last event. That saves two writes for each handover, and replaced a special case for work queues.

| Three alternating runs of 3 s; two busy cores for everything | Before | After |
|---|---|---|
| End of the block to `Release`, median, µs | 1,471, 1,489, 1,131 | 771, 871, 601 |
| Handovers a second | 164, 160, 234 | 206, 181, 302 |

## What went wrong

- A new connection for renewals first waited for its identity probe. A proxy answers that only after its earlier writes, so [sessions still ended at a reconnection](reconnection-behind-writes.md).
  The probe now runs beside the renewals. Until it is answered, a renewal counts only if its revision is at least the highest one seen.
- With renewals on their own connection, nothing showed that the server of a waiter's watch was frozen. Each renewal of a lease with a waiter now probes the main connection.
- The test of renewals behind large reads passed even on a shared connection, because failover moved the client. It now disables failover.

## A test that failed on starved cores

`test_broken_lock_among_many_ends_promptly_after_compaction` allowed 1 s from a deletion to its notice. If the deletion comes just after the client's recovery read, only the last of the recreated watches reports it, so the test measured CPU time.
With that order forced, on an eighth of a core, 0.4 took 0.89, 1.16 and 1.31 s for its 2,000 watches, and 0.5 took 0.22, 0.59 and 0.77 s for 1,000.
The test was there to exclude a round trip for each lock. Its replacement counts them, in both orders: one refused watch and one listing for 1,000 locks.

## Removed tests

The package no longer supports etcd, its grpc-proxy or etcd's restore, so their tests are gone. So are three tests of guards and wait markers. `test_commands.py` asserts their promise for `Acquire`: a repeat never passes another holder, and leaves no key.
