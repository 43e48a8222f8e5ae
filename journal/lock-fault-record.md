# Checking the Coordination service under faults

## Problem

Release 0.5 grants locks in the state machine. The simulator knew only try-locks. The fault suite ran package `client` and etcd's
services, but sent no `Break`, `Transfer` or `RaiseEpoch` of its own, and never put a try-lock on the name of a queue. Both passed, so neither said anything about the new rules.

## Options

| Option | Result |
|---|---|
| A model and a client in each suite | Not built: every rule would be written twice |
| The reference model of `internal/state/fsm` | Not used: it comes with the code under test, and needs the log's order, which clients do not see |
| One package, written from the manual, that judges calls and watch events | Chosen: `test/lockcheck`. Its clients are blocking code, which the simulator runs as coroutines |

The new workload has its own seeds. The traces of 12 older seeds, from every range and with 6291 and 7948, are unchanged.
Without 5 s of calm before the faults, 600 seeds acknowledged 4,501 calls of `Acquire`. With them and with shorter pauses, 300 seeds acknowledged 10,149, for 43 CPU-seconds.

## Findings

- **`Wait` returned a revision before the grant.** Its header was that of the confirming read, which may precede the grant by 25 ms. A read at that
  revision missed the predecessor's last writes. The first 20 s on real processes showed it twice. It now returns at least the revision of the grant.
- **`orphaned-locks` had become weaker.** It measured a key's life up to its next event, and a grant is now such an event. It measures up to the end of the value.
- **The manual overstated `REASON_LOCK_IN_USE`.** A put may move a `NAME` that already has a lease, unless that is the guard.

False alarms, all of which follow from documented rules:

- A key `session/4` on lease 4 is a contender for `session`. So is the guard of `contended/3` on lease 3, for `contended`.
- A put can attach `NAME` to the holder's own lease. `ListContenders` then shows it as a granted try-lock beside the holder.
- After a put has moved a holder to another lease, the end of that lease also deletes the guard, which has the former lease.

One mutation was wrong: a mark that subtracts 1 s from the log time ends no earlier than the lease's deadline, so it shortens no holder's time.
A fixed notice of 1 s is caught.

## Record

`TestRandomFaultsWithProxyFaults -auth -duration 10m10s -seed 21` ran one cluster in each read mode, with mutual TLS, on 4 cores of a busy machine. No checker reported a violation.
`late-break` was added afterwards. The counts are sums over both clusters.

| Faults | Count |
|---|---|
| Proxy kills, replacements and pauses | 189, 174 and 114 |
| Random faults of the replicas | 172. The overlapping ones among them had 80 wipes, 54 restarts, 48 pauses and 58 cuts |

| Call, without those of package `client` | Success | `Failure` | Unknown outcome |
|---|---|---|---|
| `Acquire` | 6,679 | 433 | 1,663 |
| `Wait` | 899 | 597 | 1,982 |
| `Release` | 4,237 | 0 | 1,007 |
| `Proclaim` | 311 | 631 | 250 |
| `Transfer` | 563 | 189 | 175 |
| `Break` | 6,221 | 25 | 1,372 |
| `Renew` | 6,724 | 0 | 2,405 |
| `RaiseEpoch` | 4,014 | 54 | 1,699 |
| `ListContenders` | 29,131 | 0 | 6,629 |

The contended names had 10,999 holders from `Acquire` (7,762 of package `client`), 1,233 of the Lock service, 1,231 of `concurrency.Mutex` and 3,420 try-locks,
with 3,603 puts of guards and 1,495 marks. None of 1,598 canceled `Lock` calls left its key. The other workloads had 175,461 acknowledged writes and 302,835 reads.

The whole suite then passed with all checkers, on 72 clusters. So did the simulator's seeds 125,000,000 to 125,003,299.
A last run in plaintext, with `-duration 5m -seed 22`, passed 91 pairs of a proxy fault and a random fault.

## Not covered

A backlog of grants, range deletes of thousands of keys, paged listings, a waiter that loses its permission, a restore, `Observe`, clients of release 0.4,
and the Python package on the contended names. No checker bounds how long a waiter of package `client` takes to notice its grant.
