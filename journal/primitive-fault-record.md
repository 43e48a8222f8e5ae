# Checking shares, groups, queues, barriers and counters under faults

## Problem

These primitives had tests of the state machine against reference models, written with the code. None had run across a failover or a snapshot
installation on real processes, and neither had suspension or the release at exit.

## Options

| Option | Result |
|---|---|
| Add the calls to the clients and names of plain locks | Not chosen: it would change the runs of existing seeds, and leave plain locks fewer grants |
| Add the clients to every scenario of the fault suite | Not chosen: each of its clusters would wait for the queues to drain |
| The same sessions on a record, seeds and a scenario of their own | Chosen: `lockcheck.CheckPrimitives` replays the events, and checks each response at its revision |

Package `client` returns no revisions, so its calls are bounded by those of later calls. Its errors other than `ErrOutcomeUnknown` count as proof that nothing changed.

## Findings

All three are in `AcquireAny`, and are fixed. None lost a job or made replicas differ.

- **A waiter took the name of an older one.** When one revision freed several names, apply found the oldest waiter of one name, and then gave it the name that its token selected.
  An older waiter of another set went on waiting, although that name had been its only free one. The first seed showed it. Apply now follows the selected name to its oldest waiter.
- **A new waiter passed the backlog.** It took a free name for which a waiter of another set was due. Found by reading, because no workload has a backlog.
  It now waits. An exact search for a name that nobody is due for would cost a scan of the set per call, so `only_if_free` can fail during a backlog.
- **A name of a stored set could become a work queue**, and was then still granted as a lock. `Submit` and `Claim` now refuse it, and a set cannot have the name of a queue for its waiters.

False alarms and mistakes of the tests:

- The header of a `Complete` with `claim_next` has the revision of the next worker, not that of the completion.
- The worker that drains the queues first had the other clients' lost requests and short timeouts, and missed its 30 s in 31 of 150 seeds.
- Only 2 of 10 outages suspended a holder, because its work usually ended first. It now ends with a read.
- The coverage check held the recorder's mutex while it replayed 9 minutes of history. Seven workers then renewed nothing for 13 s, and `live-leases` reported their leases.

## Record

`TestPrimitivesUnderFaults` ran one cluster in each read mode, on 3 busy cores. The counts are sums over both.

| | `-duration 9m -seed 31` | `-auth -duration 8m30s -seed 32` |
|---|---|---|
| Code | With the first and third fix | With all |
| Violations | Those of `live-leases` above | None |
| Pairs of a proxy fault and a random fault | 119 | 76 |
| Installed snapshots | 63 | 28 |
| Completions, dead letters, claims of returned items | 32,432; 1,550; 16,915 | 24,981; 1,173; 13,202 |
| Grants of waiting group members, of waiters of a set, and beside another holder | 3,734; 777; 446 | 2,837; 520; 339 |
| Opened generations, additions | 5,006; 33,562 | 3,184; 21,665 |
| Suspended holders that resumed, and that lost their locks | 19; 4 | 19; 8 |

With all fixes, the simulator passed the seeds 200,000,000 to 200,004,249, except for 200,001,201. That misses the liveness limit of the final resize, after the checks of the primitives.
Its new learner was still advancing, at entry 1,337 of 1,542, with a window of 1,000 bytes and syncs of up to 100 ms. The limit is unchanged.
A variant of the scenario that kills each bound process before the recorded time failed `early-expiry`, as it must.

## Not covered

The Python package and `quorate lock` with these primitives or suspension, `set_id`, fences of `Complete`, a put or delete of one claimed item, a reset of the barrier, a restore,
and deletes of over 1,024 keys. The simulator has pending range deletes of 64 keys, and never ended a group over several revisions.
Starvation is checked as a due grant that a later command precedes, and as contenders or items that remain at the end. Nothing bounds the time in which a package notices its grant.
