# Snapshot files

The state is up to 3 GB, and the log grows by at least 8 MB/s. A full snapshot for every 256 MiB of log
would write 100 MB/s per replica, and five replicas share a disk of about 290 MB/s. So snapshots are
incremental; a full-snapshot variant was ruled out by this arithmetic and not built.

## Layout

Each immutable chunk of the image is one file, and a manifest commits them by an atomic rename. A chunk
is recognized by a weak pointer to its first byte and its length. This needs no hashing of unchanged
data and keeps no freed chunk alive. A plain address would be wrong, because the allocator reuses it.

All I/O is direct, so a snapshot takes no page cache. Loading reads eight files at a time into their
final buffers: 3 GiB takes 1.56 s (mean of three). An unchanged file is verified only when it is loaded.

## Pacing

`go test ./internal/snapshot -run - -bench AppendDuringSave -benchtime 1x` measures five logs at about
2,000 appends/s each while five stores continuously replace and delete snapshots. The disk is that of
[wal.md](wal.md), and other jobs used it meanwhile. Append latency of three alternating runs, in µs:

| Each of five stores | p50 | p99 |
|---|---|---|
| Idle | 283, 255, 282 | 864, 654, 773 |
| Unpaced, 1 MiB writes | 1689, 2511, 3224 | 6569, 8037, 10908 |
| 16 MiB/s, 128 KiB writes | 251, 336, 322 | 675, 1039, 1046 (and 1512 in an earlier run) |
| 8 MiB/s, 512 KiB writes | 283, 226, 309 | 1637, 664, 1206 |
| 8 MiB/s, 128 KiB writes | 358, 227, 314 | 1021, 541, 974 |
| 8 MiB/s, 32 KiB writes | 288, 227, 304 | 989, 523, 815 |

Pacing gains about 10x at p99. The write size matters as well as the rate, since a sync queues behind
one write; below 128 KiB the difference is within the noise. The defaults are 8 MiB/s and 64 KiB.

A fixed rate would let the log grow without bound under a heavier load. So a save runs at the higher of
the default rate and the rate that finishes it in 20 s: the rate follows the amount of new data.
That rate was later restricted to the time in which the save is behind the writes: see [loop-scheduling](loop-scheduling.md).
[restart](restart.md) has the next schedule, and [the last section](#one-schedule) the present one.

A transfer to a peer interrupts a paced save. The synced chunks are kept and the next save resumes, since
a follower that keeps asking for snapshots could otherwise prevent every save, and the log would never shrink.

## Stream

Peers and backups share one format, which ends in the SHA-256 trailer that `etcdctl snapshot save`
verifies. The first plan was a cheaper checksum for peers. It was unnecessary: with SHA instructions,
`Write` runs at 1.56 GB/s and `Read` at 1.34 GB/s on one core, about the speed of a 10 Gbit/s link.

## A limit on the WAL

Pacing by replay time lets large values add 1.5 GB of log per save. A save is now also due in proportion to the log's growth, and WAL writes wait for
one that lags. Stopping the WAL at a fixed size would stall it for the rest of the save, and the leader would resign. Refusing proposals would not protect a follower.

64 writers of 500 KB values to 20 keys for 8 s, three replicas on one disk, a setting of 128 MiB, one run each:

| Variant | Puts/s | p99, ms | Largest WAL, MiB |
|---|---|---|---|
| Before | 867 | 319 | 3,473 |
| WAL writes wait for the save | 293 | 930 | 749 |
| ... and a lagging save writes eight files at once | 480 | 582 | 975 |
| **... and a segment is not extended past 48 MiB** | 498 | 487 | 627 |

The third row was a surprise. On a saturated disk the next segment is late, so the current one grows. It was then recycled at that size, and grew again, to 245 MB.

The lost throughput seemed inherent: a WAL that is shorter than the history means that every value is written twice. 4 KiB puts fell from 82,000 to 65,000 a second.
A leader commits at most 16 MiB beyond its own WAL, since the followers would otherwise carry the load on while its writes wait.

Reclamation, compaction and the snapshot trigger count the bytes that commands *write*. A put that keeps a 1 MiB value is a command of a few bytes,
so a replay applied thousands of them before it reclaimed anything.

A received snapshot only interrupted the periodic save, which could resume first and hold the store for its 30 s. It now ends that save.

## Writing large values once

That was wrong. Compression was not the cause either: large commands skip it. `237f258` was faster because its saves lagged, so that most values were compacted before they were written again.

| Design | Verdict |
|---|---|
| A limit of 4 GiB | Matches `237f258` by restoring its fault |
| Leave the history out of snapshots | A replayed transaction may read an old revision. Not built |
| **Refer to the values in the WAL** | A hard link keeps the segment, so the manifest's rename still commits everything, and the link count tells the WAL not to overwrite it, also after a crash |

Apply finds each large value in its entry and compares the bytes, so no command format is involved. The chunk's checksum covers the reassembled content.
Only sealed segments are linked, because recovery may overwrite a damaged last batch. A save waits up to a second for that, since it would otherwise copy an eighth of the values.

Thousands of puts a second on five replicas with three cores each and one disk, direct, with mutual TLS and auth. Each row's three runs alternated with those of `237f258`, which follow the slash.

| Build | 64 KiB, first second | 1 MiB | 64 KiB, full history |
|---|---|---|---|
| `b7dbc42` (medians) | 4.1 / 5.8 | 0.26 / 0.34 | |
| Links | 4.9, 4.6, 4.6 / 2.0, 5.5, 4.8 | 0.35, 0.34, 0.34 / 0.22, 0.37, 0.33 | 4.8, 4.5, 4.5 / 3.7, 5.5, 5.6 |
| ... and peer frames encrypted without a copy, 192 KiB at a time | 5.3, 4.8, 5.3 / 2.9, 5.2, 5.1 | 0.36, 0.42, 0.40 / 0.22, 0.36, 0.38 | 4.7, 4.8, 5.1 / 4.5, 5.4, 6.1 |
| **... and segments returned to the WAL** (`c0d3c90`) | 5.0, 4.8, 4.7 / 5.4, 4.6, 4.9 | 0.40, 0.38, 0.36 / 0.34, 0.35, 0.35 | 5.7, 5.5, 6.0 / 5.3, 5.4, 5.5 |

In the two middle rows, the first run of `237f258` was the machine's first, and paid for the first touch of its memory. A window of 32 MiB for large commands instead of 6 changed nothing (5.2, 5.3, 5.0).
With a full history, each linked segment was removed and a new one extended. The snapshot now returns them to the WAL.
With three replicas on a disk that other jobs used, the last build's medians were 7 to 47% above those of `237f258`, but one first second had only 1,255 puts. Its cause was not found.

## One schedule

A save followed both the log's growth and the replay time, which it sampled every 250 ms. At high rates each sample made megabytes due at once, and they were written with eight parallel writes of 1 MiB.
Replay time is now a third measure of growth, and the save follows growth in writes of 64 KiB. It ends within 0.75 of the setting instead of 1.5, which keeps the replay short.

That saves follow each other closely is not a cost in itself. At 310,000 writes a second one takes 4.3 to 5.7 s of every 7, and each record is written once: about 6 MB/s beside 12 of WAL.
Longer intervals would save only the metadata, and lengthen the replay. Profiles between machines at `--rate 10` gave snapshots 0.7 and 1.2% of the replicas' CPU time, and 1.7% with 600,000 leases.

Half of the latter was building the image, which sorted the leases and grew three copies. `BenchmarkBuildImage` fell from 239-284 ms and 111 MB to 50-64 ms and 29 MB, on a busy machine.

One replica on eight cores of that machine, killed after 100 s of that load with 2 GB and a full history, was ready again after 7.4 and 6.4 s, with 3.8 GiB resident.

## Compacted values in backups

A backup consisted of whole slabs, dead records included. Copying the live records would need up to twice the memory, or a header that does not list the chunks' lengths.
Instead each chunk passes through one buffer, in which unreadable keys and values become zeros. Their lengths remain.
Dead records were not all of them: compacted events expire later, and the events of the compaction revision keep the values that they replaced.
