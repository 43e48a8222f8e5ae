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
[restart](restart.md) has the present schedule.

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

The lost throughput is inherent: a WAL that is shorter than the history means that every value is written twice. 4 KiB puts fell from 82,000 to 65,000 a second.
A leader commits at most 16 MiB beyond its own WAL, since the followers would otherwise carry the load on while its writes wait.

Reclamation, compaction and the snapshot trigger count the bytes that commands *write*. A put that keeps a 1 MiB value is a command of a few bytes,
so a replay applied thousands of them before it reclaimed anything.

A received snapshot only interrupted the periodic save, which could resume first and hold the store for its 30 s. It now ends that save.
