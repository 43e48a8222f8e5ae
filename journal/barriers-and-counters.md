# Barriers and counters have no state but keys

**Problem.** 100,000 participants should pass a barrier in 0.3 s, which leaves 3 µs for each arrival. A counter should reach half of the rate of puts.

Both are plain writes that apply computes, so snapshots, the hash, backups and exports needed nothing. The opening deletes the generation's arrivals by a lazy range delete, and writes one key that all participants watch.
The generation is in each arrival's key, so the next generation does not write keys that the pending deletion hides.

| How an arrival knows the count | 100 participants | 100,000 |
|---|---|---|
| Count the range, and read the stated count from its first key | 3.2 µs | 5.7 µs (one run) |
| **A tally key, and a count of the range only at the first and the last arrival** | 1.7-2.1 µs | 2.0-2.5 µs (four runs) |

These are from `BenchmarkArrive` on a busy machine, and include the deletions. My guess that a count in the B-tree costs 1 µs was wrong: it and the scan were 60% of an arrival.
The tally costs a second event per arrival. Users can write it, so it never opens a generation alone.

`Add` takes 0.41-0.53 µs in apply, where a put of the same key takes 0.29-0.43. Neither primitive was measured in a cluster.
