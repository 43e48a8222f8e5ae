# The benchmark of queued locks

**Problem.** `lock` measured only etcd's Lock service on one name, and checked its order afterwards. Nothing timed package `client`, a handover, a join or a waiter's memory.

## Decisions

- **One contender loop, four clients.** The checks and the timing are in the loop, so every client gets the same ones. The real libraries run a goroutine per call.
- **The lean client repeats the package's calls:** shared leases, a stream of renewals on a second connection (unary in the figures below), and one unpaced watch stream. It costs the generator 17 µs per grant and the package 210.
  It hedges no renewal, and after an unknown outcome it resends with a new epoch instead of listing its contenders.
- **One process.** A holder counts from the arrival of its grant until just before its release is sent. That lies within its true tenure, so any overlap is a violation, and no clocks are compared.
- **The final checks stop the releases** instead of draining the queues, which would take a minute for 60,000 waiters. Then each lock with a waiter must get a holder, and that must be its oldest key.
- **Commits are counted as log entries.** An entry holds many commands, and in a closed loop the former holder's `Acquire` is one more. `--rejoin=false` isolates the handover: 1.00 entries and 1.00 events.

## Figures

Three replicas, the proxies and the generator shared six cores of a machine with a load average of 20 to 60. TLS and auth, direct, 1,000 clients, 3 or 4 s.
These are single runs, except for three alternating ones at 1,000 waiters. [experiments/queued-locks.sh](experiments/queued-locks.sh) repeats them. The package of 0.4 was measured with this workload before it moved to `Coordination`.

| Handovers a second, by waiters | 100 | 1,000 | 10,000 | 60,000 |
|---|---|---|---|---|
| 0.4, package (events per grant) | 270 (201) | 79 (1,992) | 25 (19,601) | |
| 0.4, `concurrency.Mutex` | 639 | 610 | 302 | |
| 0.5, package | 1,872 | 1,022, 1,089, 848 | 1,111 | 835 |
| 0.5, `concurrency.Mutex` | 805 | 631, 625, 503 | 397 | 115 |

At 1,000 waiters the package has 1.6 to 1.7 times the rate of the mutex, not twice. Aggregated, they had 623 and 415; deployed, 1,057 and 369.

| | 0.4 | 0.5 |
|---|---|---|
| 30,000 waiters of the package join | 2,631 are missing after 15 s | 1.3 s, at 1,008 bytes each. The lean client: 0.28 s |
| 8,000 locks of 7 waiters, held 100 ms: Lock service | 7,000 grants/s at 620 µs | 18,200 at 166 µs |
| The same: package; lean | | 16,600 at 124 µs; 54,600 at 75 µs, with a handover p99 of 181 ms on saturated cores |
| The same: lean, deployed | | 22,300 at 62 µs, and 89 µs in the proxies |
| Leases of 200 clients that hold 8,000 locks | 8,000 | 200 |

## What was wrong at first

- **The join ended when the keys existed.** 60,000 waiters of `concurrency.Mutex` have their keys after 5 s, but need 147 s to find their predecessors, because each scans the queue.
  The load began meanwhile, made no grant, and reported an orphan. The join now waits for the watches.
- **The holders released as soon as the waiters' calls had returned.** The server had not yet seen every cancellation, granted some of those calls, and their keys rightly stayed. One run in three of the Lock service failed.
- **A canceled `concurrency.Mutex` can leave its key**: 9,716 of 60,000 did. The workload now deletes it, as an application would by closing its session.
- **A warm-up of 1 s** put the handshakes of the package's renewal connections into the measurement: 737 to 890 handovers a second at 1,000 waiters.
- The lean client renewed all leases of a join in one burst, and the search for a free lease was linear.

etcd 3.7.4 fails `orphaned_lock` with `--lock-client service`: of 100 canceled calls, all kept their keys with auth and 18 without. The cause was not looked for further than its `Lock` handler.

## The other primitives

A semaphore and `LockAny` are cases of the same contender loop: a lock has a capacity, and a queue can be shared by all locks. `work-queue` and `barrier` share its clients, its join and its costs.

- **A semaphore's order is checked only at the end,** when its holders must be its oldest keys. During the load, grants reach their clients in any order.
- **A name that `LockAny` leaves free counts as a slow handover** even if no contender waited. Otherwise a stall that uses up ten waiters would drop its own samples.
- **The queue is not drained.** Each item's value carries a serial number, and a table forgets it at its completion. A final listing must equal that table.
- **A barrier's first generation withholds one arrival.** With all arriving at once, an early opening could hardly be seen.

A quiet 32-core machine, three replicas of four cores, `PROXY_FLAGS="--proxies 3 --proxy-cores 12-23 --client-cores 24-31"`. The first run had `DURATION=4s WARMUP=2s` and an earlier commit, the others 3 s and 1.5 s.
The host withheld up to 6 cores in the first two direct runs, and up to 2 in the second deployed one. No check failed.

| | Target | Direct | Deployed |
|---|---|---|---|
| Semaphore, grants/s | 480 | 487, 478, 486 | 482, 479, 487 |
| `LockAny`, 10 waiters, p99 ms | 50 | 20, 23, 19 | 28, 49, 35 |
| 10,000 waiters | 50 | 39, 44, 35 | 39, 72, 43 |
| 60,000 workers at 25,000 jobs/s: claim p99 ms (runs 2 and 3) | | 37, 7.7 | 14, 7.3 |
| At 50,000: jobs/s | 50,000 | 38,300, 43,000, 48,900 | 53,100 (with the warm-up's backlog), 46,700, 48,900 |
| Claim p99 ms | 20 | 1,679, 498, 160 | 481, 1,204, 565 |
| Requests per job, with renewals | 3 | 2.95, 2.76, 2.61 | 2.59, 2.93, 2.67 |
| 1,000,000 items, jobs/s at 2.0 to 2.1 requests each | 50,000 | 38,300, 29,700, 45,100 | 48,400, 42,800, 47,100 |
| Package, 10,000 workers at 5,000 jobs/s: claim p50; p99 | | 2.1-2.6; 102, 66, 96 | 2.2-2.6; 56, 6.8, 22 |
| Counter, thousands a second | Half of the puts | 439, 331, 463 | 247, 193, 243 |
| Puts | | 424, 273, 442 | 245, 194, 238 |
| Barrier, median generation in ms (three later runs) | 300 | 385, 356, 272 | 422, 395, 313 |

At 50,000 jobs a second, one direct and two deployed runs had refusals. Runs of 10 s built up a backlog of seconds. At 25,000, the renewals of 60,000 leases raise the requests per job to 3.2.
The barrier's miss and the package's tail in the queue were not profiled. A barrier's participant costs the replicas 13 to 29 µs, which is 0.11 to 0.24 s of all twelve cores.

**Cost by the number of waiters** (`cost`; direct, one run, about 10,000 grants a second, a TTL of 10 minutes). The replicas' µs per grant are mostly the fixed cost of a light load, so they only bound the growth.

| Waiters | Semaphore | `LockAny` | Work queue |
|---|---|---|---|
| 100 | 501 | 583 | 496 |
| 60,000 | 179 | 430 | 464 |

### Why the queue misses its target

At 50,000 offered jobs a second, the apply loop of each replica was busy for 8.0 to 8.5 of 10 s, about 19 µs per job: half in `Complete`, and a fifth each in `Submit` and the grant.
No function has a tenth of it. A job makes five writes to the store, and most of their time is cache misses. Two attempts ([the patch](experiments/queue-head-prefetch.patch)) were measured on one replica of a busy machine:

| Seconds of apply in 5 s | 30,000 jobs/s | 25,000 jobs/s |
|---|---|---|
| Unchanged | 3.02, 3.00 | 2.32, 2.64 |
| The keys at the head of the queue are prefetched | 2.82, 3.05 | 2.41, 2.46 |
| Item IDs start with the time, so their keys are neighbors | | 2.33, 2.32 |
| Both | 2.45, 2.73 | 2.20, 2.01 |

Together they gain about 15%, and neither alone more than the noise. The target needs about 30%, so neither is kept. A wider prefetch came later: [queue-prefetch.md](queue-prefetch.md).
What is left to try changes the contract: `claim_next` deletes the worker's key and creates it again, with a new contender and two events. Keeping that key would save one write and both changes of the contender index.
