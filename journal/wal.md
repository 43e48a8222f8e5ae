# Write-ahead log

Every write waits for a WAL sync on a majority. In the benchmark five replicas share one disk, each
syncs about 2,000 small batches per second, and a lock has a p99 budget of 3 ms end to end.

## How to write

`journal/experiments/wal-sync` runs five writers of 4 KiB at up to 2,000/s. The machine is an AMD EPYC
VM with a virtio disk (write-back cache, no FUA) and ext4 without a journal. Other jobs used the disk
meanwhile. Three alternating runs, in µs:

| Variant | p50 | p99 | CPU per write |
|---|---|---|---|
| Buffered, appending | 920, 674, 1391 | 3255, 1175, 4583 | 174-359 |
| Buffered, `fallocate` | 971, 598, 1259 | 3724, 1186, 4758 | 164-325 |
| Buffered, pre-written | 302, 312, 720 | 883, 642, 3263 | 139-201 |
| `O_DIRECT`, appending | 570, 602, 585 | 1232, 1258, 1191 | 171-183 |
| **`O_DIRECT`, pre-written** | 260, 324, 297 | 787, 687, 690 | 130-145 |
| The same with 512 B writes | 269, 330, 292 | 1025, 701, 581 | 126-144 |
| The same with `O_DSYNC` instead of `fdatasync` | 233, 325, 286 | 557, 1768, 733 | 122-148 |

- Pre-writing halves the latency, because the sync then has no metadata to write.
- `fallocate` gains nothing: the first write still converts the extent.
- `O_DIRECT` gains little at the median. It was chosen because it keeps the log out of the page cache,
  and because recovery then reads what the disk holds: after a failed fsync the cache can hold more.
- `O_DSYNC` saves a system call, which is lost in the noise here. It could gain more on a disk with
  FUA; none was available to measure.
- 512 B alignment would cut the volume of small batches by up to 8x but is no faster, and a torn write
  could damage an acknowledged batch in the same 4 KiB physical sector. The price of 4 KiB is 8 MB/s per
  replica, so snapshots are triggered by disk bytes and not by entry bytes.

A background goroutine keeps one spare segment: a released file under a new name, or else zeros written
at 32 MiB/s. Sizes double from 1 MiB to 32 MiB, so an empty replica writes one block before it is ready
and takes about 1 MiB. If no spare is ready, the batch extends the current file. That costs the
"appending" latency above, but an append never waits for the background work. While the mean batch is 512 KiB or
more, spares are not filled at all ([single-operations.md](single-operations.md#large-puts-not-the-disk)).

## Torn tail or damage

Each batch has its own header with the disk ID, the segment number, a sequence and the hard state. The
segment number invalidates the old content of a recycled file. Only one batch is unsynced at a time, so
a valid header with sequence n proves that batch n-1 was durable. Recovery searches every block
boundary after the last intact batch. If it finds a sequence above the next one, the log is damaged;
otherwise the tail is torn.

Damage to the last batch cannot be classified locally. It lowers the sequence, and the witness then
contradicts the disk.

A damaged log is not truncated in place, because a crash midway could revive later batches. The intact
prefix goes atomically into a new segment with a new disk ID, and the old files are renamed to `*.damaged`.

Recovery reads segments from the newest back to the one that holds the snapshot's index, each with
parallel reads. 1 GiB takes 1.02 s (`go test ./internal/wal -run - -bench Recover`, mean of three).

## Witness

An update is one atomic store into a mapped file. The file includes the kernel's boot ID. Without it,
a witness directory on a persistent file system would survive a reboot with a stale sequence, and
would verify an old disk.

A constant disk ID with a growing sequence turned out to be insufficient: a rolled-back log reuses
sequences. Half of the ID is now renewed at every unverified start ([simulator.md](simulator.md)).

The witness is keyed by the data directory's absolute path, without resolving symbolic links: pointing a
link at an old copy must meet the current witness, not the copy's former one.
