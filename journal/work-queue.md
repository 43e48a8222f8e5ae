# Work queues in apply

**Problem.** A queue that clients build from keys and locks makes every worker scan and race for the head. Apply should give each item to one worker, at a cost that depends on neither the items nor the workers,
and no delete, expiry or snapshot may lose an item, give it to two workers, or let replicas differ.

## Design

Items and workers are keys. `state/workqueue` has one entry for each, in a B-tree per queue and state, and is replicated state: it is in the snapshot and the hash.
A worker is also a contender in `state/coord`, so epochs, loss revisions, `Wait`, `Release`, `Break` and `Transfer` needed no code of their own. Its grant shares the pacing and the backlog of locks.

The options below were compared by reading. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where priority, attempts and the dead-letter prefix live | In the item's value or a second key: a put could forge the prefix, and each return would be a write | In the entry. A return writes nothing. A put of an item resets its prefix to the default |
| Entries after a large range delete | Removal at the store's lazy visits, as in `coord`: the time of a claim's return would differ between replicas, and one `Claim` could skip a million entries | They stay, equally everywhere, and a sweep checks 512 per millisecond of log time. A range that covers all items of a queue drops its tree at once |
| Several large deletes | A list of ranges, which has no bound; a restart of the sweep, which may never end | One current and one next range of names |
| Waiting workers | The cursor of `coord`, whose count differs during a deletion | Entries of their own |
| A put or delete of a claimed item | Deleting the worker: an overwritten item would go to a second worker while the first still runs | A mark, as by `Break` |
| `Submit` over a plain key | Reporting a duplicate, which loses the job silently; overwriting the data | `REASON_KEY_EXISTS` |
| Quotas | The rule for any put: a queue that had filled its quota could never be emptied | Only `Submit`, a worker that waits, and the puts of `Complete` are checked |
| How `Wait` knows a worker | A listing, which is a second read per job | The granted value decodes as a `Job` with an ID, an attempt and a revision. A lock whose value is such a message also gets a `job` |

## Measurements

The machine had a load of 15 to 25 on 32 cores from other builds, and a put of one key took 0.29-0.43 µs in the same runs. No whole cluster was measured.

`BenchmarkJob` is a `Submit` of one item with a random ID and 100 bytes, and a `Complete` with `claim_next`, with responses and without prefetching. Four runs:

| Waiting | Microseconds per job |
|---|---|
| 100 items | 8.9-10.4 |
| 1,000,000 items | 13.6-15.6 |
| 100 workers | 9.0-13.0 |
| 60,000 workers | 13.7-16.6 |

So 50,000 jobs a second take up to 83% of the apply loop here. A profile of all four has 22% in the store's puts, most of it the insertion of random keys, and about 15% in the table.
These commands were not prefetched then. [queue-prefetch.md](queue-prefetch.md) adds that, also to the benchmark.

With 1,000,000 items (`BenchmarkManyItems`, one run each): 286 bytes per item with its key and event, a capture 0.06 ms, a delete of all 0.28 ms and of half 0.15 ms,
the first `Claim` behind the deleted half 2.2 ms, a step of the sweep 1.1 ms, and encoding and restoring a snapshot 2.0-2.1 s, of which the table takes about 1.5.

## Tests, and what went wrong

The random test does not predict when apply acts, because the backlog and the sweep would need a second implementation. Its reference follows the store's events and refuses any that breaks a rule,
and whenever apply is idle, it requires that nothing is due. Two replicas differ in their deletions and restarts. 150 logs found no fault; it catches the five mutations of `test/mutation/queues.go`.

Reading found one that it could not: when many leases expire together, an item went from one overdue worker to the next, and used up its attempts within one entry. A grant now deletes a worker whose lease is overdue.
A dead worker whose lease still has time does cost an attempt, because apply cannot tell it from one that the job has killed.
