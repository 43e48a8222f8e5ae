# The benchmark of queued locks

**Problem.** `lock` measured only etcd's Lock service on one name, and checked its order afterwards. Nothing timed package `client`, a handover, a join or a waiter's memory.

## Decisions

- **One contender loop, four clients.** The checks and the timing are in the loop, so every client gets the same ones. The real libraries run a goroutine per call.
- **The lean client repeats the package's calls:** shared leases, unary renewals on a second connection, and one unpaced watch stream. It costs the generator 17 µs per grant and the package 210.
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
