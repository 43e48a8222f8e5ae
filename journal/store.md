# The MVCC store

## Problem

A replica holds 8 million keys of 256 B and 1 GiB of history in at most 5 GiB of process memory.
It takes 20,000 changes a second, most of them creating and deleting 8,000 lock keys. Apply must
not wait for a reader, a snapshot or reclamation. Earlier prototypes had settled two points: a GC
cycle over 8M heap objects costs 8.6 CPU-s against 0.09 for pointer-free slabs, and a point lookup
costs 7-9 µs in a B-tree that dereferences keys against 0.3 µs in a hash table.

## Design

The alternatives in this table were rejected by reasoning, not built.

| Part | Choice | Rejected |
|---|---|---|
| Records | Immutable, in 2 MiB slabs. Each carries its event's sequence number and no reference, so an image is the slabs plus a bitmap of dead records | Links between records: a moved record would invalidate immutable ones |
| History | An array of 24-byte events that refer to the new record and to the replaced one | A copy of the previous value in each event: a range delete would double its data |
| Old revisions | The value replaced by the key's first later event, found through Fenwick-style skip links | A plain chain: a lock key has about 900 events after 8M changes |
| Point index | Extendible hashing to key IDs; growth copies one 32 KiB segment and reads no key | One table with incremental rehash: two probes, and a 128 MB allocation |
| Ordered index | A B+ tree of key IDs that keeps deleted keys until their tombstones expire. Nodes have fixed bounds; a split builds new ones | Path copying: every lock operation would copy a root-to-leaf path |
| Counts | Each node has a key count and the sequence of its last change. A reader uses the count if that is older than its view, and otherwise descends | A sequence lock: a saturated writer starves readers |
| Reclamation | Epochs. An operation pins IDs and events; an open view retains only events | A read-write lock: one descheduled reader stalls apply |
| Cleaning | Slabs that are half dead, and the most dead ones while over 10% of all bytes are dead. Otherwise those that are 1% dead, at up to 2 MiB/s. Moved records go to separate slabs for current and for replaced versions | |

## Measurements

32-core AMD EPYC VM, Go 1.26, 4 KiB pages, `GOGC=15`. The machine was never idle: other processes
shared its 32 MiB L3 cache and its memory bandwidth, and most figures below are cache misses. The
same benchmark varied by up to a factor of two with that load. Figures are single runs unless several
are given. The store has 8M keys, inserted in random order, and 8M events (90% lock changes, 10%
uniform overwrites); each benchmark had three cores of its own.

    go test ./internal/mvcc -run '^$' -bench 'Read|Write|Restore|Load|DeleteAll' -cpu 3
    go test ./internal/mvcc -run '^$' -bench SteadyState -benchtime 7200000x -cpu 3

| Operation | Time |
|---|---|
| Point read, uniform over 8M keys / over the locks | 1.2 µs / 0.25 µs |
| Scan of 10 / 1,000 keys | 6.8 µs / 248 µs |
| Scan of the 8,000 locks at a random old revision | 35 ms |
| Count of about 4M keys, current / oldest revision | 9 µs / 12 µs (the range had overwrites, but no creation or deletion) |
| History: newest 10 events / 1,000 at a random revision | 0.9 µs / 165 µs |
| Create or delete a lock | 0.64 µs (1.0-1.3 µs on shared cores) |
| Overwrite a uniformly drawn key | 1.75 µs (an earlier build; 2.3 µs on shared cores) |
| Insert 8M new keys, ascending / random | 2.4 µs / 2.6 µs per key; 1.0 µs for 2M ascending keys, repeated in one process |
| Range delete | 0.38-0.53 µs per key |
| Capture | 18 µs |
| Restore on 3 cores | 4.12, 3.88, 3.78 s |
| New store with ten keys | 19 KB |

Steady state, 72M changes (an hour at 20,000 a second) under a 1 GiB history budget: the store peaked
at 3.52 GiB and the process at 4.29 GiB resident, and image metadata was 0.9 MB. Slabs are freed by the
garbage collector, so the process needs a low `GOGC`: the default allows twice the live heap.

With 80M keys (20 GB), in one run on nine shared cores: 24.4 GiB allocated, Capture 340 µs for 10,387
slabs, Restore 14 s.

## Changes and their gains

| Change | Before | After |
|---|---|---|
| Restore: prefetch in batches, assign key IDs in slab order, presize the hash index, and sort copies of the keys. Measured only together | 22.8 CPU-s, 1.37 GB allocated | 12.5 CPU-s, 0.90 GB |
| Restore: overwrites no longer invalidate the counts of their leaves | Count at the oldest revision 340-700 ms | 12 µs |
| Clean a slab only after expiry has passed it by 1/32 of the history | 77 CPU-s of cleaning in the steady-state run | 44 CPU-s, same peak memory |
| Work units of Maintain raised about threefold | p99 of ten writes and one Maintain 354 µs | 232 µs (shared cores) |
| Range delete: prefetch whole records, which the content hash reads | 458, 493, 498 ns per key | 379, 402, 527 ns; kept, though one run of three was slower |
| Prefetch the line with the end of each key ([patch](experiments/store-prefetch-key-end.patch)) | Restore 4.34 s | 4.39 s; dropped |
| Transparent huge pages for the whole heap (`madvise` on a large freed allocation at start) | Restore 4.62, 4.32 s | 3.81, 3.24 s; a setting of the whole process, so not part of the store; the other figures here are without it |

## Flat memory

A replica under `fleet` grew by 0.3 GiB in an hour. `BenchmarkFleetHour` makes the same changes in simulated time, and shows the store growing by 2.8 MiB
a minute, all of it dead records. The rewrites of rarely written records leave holes in every old slab alike, so none becomes half dead,
and the limit of 10% is reached only after 100 minutes. The earlier steady-state benchmark had rewritten four times as many records, uniformly, and reported only its peak.

    go test ./internal/mvcc -run '^$' -bench FleetHour -benchtime 1x

| Peak of the store, MiB, in minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | 110-120 | Time for the first hour |
|---|---|---|---|---|---|---|---|---|
| Cleaning above 10% only | 3,296 | 3,317 | 3,346 | 3,374 | 3,404 | 3,433 | 3,560 | 133 s |
| **Also paced cleaning at 2 MiB/s** | 3,296 | 3,307 | 3,312 | 3,312 | 3,308 | 3,306 | 3,306 | 173 s |

The cleaning costs 1.1% of a core, and snapshots write its 2 MiB/s to disk. A prototype had 61 MiB of dead records after 40 minutes at 1 MiB/s, 24 at 2 MiB/s
and about 20 at 4 MiB/s, against 110 without. The pace is in log time, so the store still reads no clock. Rejected by reasoning:

- **A limit of 1% instead of 10%** copies up to 50 bytes per overwritten byte at any write rate, and would starve a write-heavy load.
- **A budget per write** has the same fault: it costs most when apply is saturated.
- **Charging dead records to `--history-size`** is flat for free, but silently takes up to a third of the history.

## Wrong guesses

- **A cache miss costs 100 ns.** Here a dependent miss costs about 300 ns. The first Restore, estimated
  at 2 s, took 7.9 s, and the first Maintain ran several times longer than its budget.
- **An event count shows whether reclamation is behind.** With a threshold of a million events, a test
  with large batches and one Maintain per batch grew to 36 MB for 3.3 MB of keys. The threshold is now in bytes.
- **One kind of pin is enough.** The watch dispatcher always holds a view, so an idle replica would never
  have released a retired slab. Views now retain events only, and each operation pins IDs separately.
- **A slab can be cleaned as soon as its events expire.** It then still holds the previous version of
  thousands of locks, each of which is about to die and is found through a long version chain.

## Limits

- The range delete measured here blocks apply. Large ones are now lazy: see [slow-requests](slow-requests.md).
- Writes to cold keys miss the goal of 1 µs: they take several dependent cache misses.
- While dead and compacted bytes exceed 15% of the records plus 64 MiB, Maintain may take 6 µs more per
  write since its last call, up to 12 ms. Without that, a saturated writer outruns it.
- The key table (16 B per key) keeps the size of the highest key count until the next Restore.
- The content hash covers current keys and the two revisions, not the history.

## Tests

A rapid state machine and a seeded large run compare the store with a map and an event list, and check that
exactly the referenced records are live. A concurrent test derives the expected content from the revision.
Eight deliberate defects (in epochs, bitmap sharing, count sequences and cleaning) each failed a test.
