# Cache misses in apply

At `fleet --rate 10` on separate machines, `Machine.Prefetch` took 15.5 s and `Machine.Apply` 16.1 s of five 10 s profiles.
2.7 s of that was one line, `&pages[i][j]` in the lease table. The compiler checks a pointer to an array for nil by
loading its first byte, so computing an address to prefetch had a cache miss of its own. Keys and events are indexed in the same way.

## Method

`BenchmarkFleetMix` calls `Prefetch` and `Apply` with renewals, lock attempts, conditional deletes and puts (200:120:60:25).
It has 3,000 users, 100 sessions, 600,000 leases, 80,000 locks and 2 million keys. It builds every response, and does not compact.

Consecutive runs of one binary varied from 1,173 to 1,927 ns per command, even in a virtual machine that ran nothing else.
There, the medians of four runs were 1,336 ns before and 1,160 ns after, with overlapping ranges.
For the table, the variants therefore ran alternately on one core of a busy machine, 40 ms each (`SIGSTOP`, `SIGCONT`).

## Results

| Variant | ns per command, four runs | Median ratio to all changes |
|---|---|---|
| No change | 1365, 1437, 1448, 1655 | 1.20 |
| All changes | 1155, 1184, 1149, 1441 | 1 |
| All but the explicit nil check (`cacheline.RequireNonNil`) | 1231, 1263, 1259, 1510 | 1.07 |
| All but two multiplications instead of `maphash.Comparable` in `slotindex` | 1193, 1248, 1229, 1476 | 1.04 |
| All but the prefetch of tombstones | 1174, 1218, 1208, 1450 | 1.02 |
| All but 64 commands per prefetch instead of 16 | 1170, 1192, 1243, 1425 | 1.01 |
| All but the prefetch of a key's current lease | 1102, 1183, 1219, 1432 | 1.00 |

Each of the last two changes is within the noise, so both were removed. That was slower in every run, and both were restored:

| Variant | ns per command, four runs | Median ratio to all changes |
|---|---|---|
| No change | 1316, 1252, 1502, 1689 | 1.21 |
| All but the last two | 1179, 1125, 1291, 1561 | 1.10 |
| All changes | 1049, 1075, 1153, 1448 | 1 |

The total gain is 17% of the time. The same gain on the fleet's 1.9 µs would give 1.6 µs; 750,000 writes/s need 1.33 µs.

## Left for [later](apply-time.md)

Shares of the same 31.6 s: prefetching users and their permissions (13%, five levels of pointers), `updateTreeCounts`
(4%, not prefetched), `cutWriteNumber` (3%, called twice), and the map of sessions (2%).

## Bursts

Between machines, the prefetch instruction itself was 14% of apply. A C program that prefetches 64 random lines of 1 GiB, and then reads them, shows why:

| Instructions between two prefetches | 0 | 50 | 100 | 200 | 400 | 800 |
|---|---|---|---|---|---|---|
| ns per line, less those instructions' own time | 13 | 36 | 53 | 29 | 62 | 97 |

Within 8 MiB the prefetches hid behind those instructions. So a prefetch probably does not retire before its TLB miss is served. That rules out spreading the prefetches over the execution of earlier commands.
`cacheline.Burst` instead collects one level of pointers of all structures, and prefetches it in a loop of five instructions.

Variants shared one core, on three or four cores at once. The host moved one binary between 370 and 1,280 ns, so only ratios within a run count.

| Apply of the `fleet` mix, with every response | Change of the median time, each alone |
|---|---|
| Bursts; commands keep the key and lease that the prefetch found; one prefetch per run of a session | -5 to -6% |
| Each key remembers the child indexes on the path to its leaf, checked by the leaf's bounds | -2 to -5% |
| One-byte lengths in packed names and keys; unrolled varints in responses | -3 to -4% |
| Prefetching a probe's second line, and the path | -2 to -6% |
| **All** | -10 to -26%: 778 → 626, 805 → 638, 997 → 741, 684 → 615, 514 → 415, 564 → 500 ns |
| Dropped: release stores. `XCHG` had 7% of the samples | -2 to -6% if inlined, which Go's memory model does not cover; 0% as assembly calls |
| Dropped: [decoding varints by words, and keeping the decoded record](experiments/apply-record-decoding.patch) | 0%; 0% |
| Dropped: indexes that are a quarter full; 8 shards instead of 64 | -2%; 0% |
| Dropped: a load after every 16 prefetches, in case the core discards them | +6% |

`PREFETCHW` for a group's results did not change their share of a replica's profile, and prefetching the slab that is being cleaned did not change the time of reclamation.

| 64 Zipf point reads of 1.5 million keys in 2,000 slabs; each row adds to the one before | ns per key, on three cores |
|---|---|
| Before | 328, 334, 337 |
| Bursts | 296, 296, 320 |
| 64 keys at a time instead of 16 | 268, 267, 300 |
| A flat table of the slabs' data, instead of a directory, a page and the slab | 199, 201, 215 |

Apply gained nothing from the flat tables. With the short batches of 3,000 direct connections, prefetching and reading together took the same time as before.
