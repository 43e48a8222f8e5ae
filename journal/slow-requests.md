# The slowest requests

Five replicas on three cores each, `fleet --rate 0.4` with 2 GB, on a 32-core AMD EPYC VM with heavy steal. Without any
scenario the read p99 varied from 10 to 54 ms between runs, so only stalls above that could be judged. Figures are
single runs unless several are given.

## Range delete

Deleting a million keys wrote a million tombstones on the apply goroutine, and the watch dispatcher then read them all.

| `--scenario range-delete` | The request | Longest write gap | Read p99.9 | Watch p99.9 |
|---|---|---|---|---|
| Tombstones at once | 234 ms | 173 ms | 222 ms | 553 ms |
| **Lazy tombstones, and a range filter for watches** | 1.8, 4.7, 7.7 ms | 11, 5, 9 ms | 24, 27, 52 ms | 41, 49, 95 ms |

The two changes were measured only together. Options rejected by reasoning:

- **Parallel deletion** gains at most the three cores, and leaves a stall above the objective.
- **Permanent range tombstones** need a second lookup in every read, a new image format, and a content hash that
  does not depend on which keys they cover.
- **Several revisions** would break the atomicity of a delete.

The store counts the keys in logarithmic time and *reserves* one event sequence for each. Maintain fills them in key
order. The result is the same as that of an immediate delete, so the image, the hash and expiry are unchanged, and
replicas need not agree on when the work is done. While it is pending:

- Readers hide values in the range that are older than the first reserved sequence. The test is on the record's
  sequence. The key's last event would be cheaper, but the writer stores it before the head, so a reader could see it with the old value.
- A put on a hidden key first writes that key's tombstone, at the sequence of its rank. Each such put makes the next
  rank more expensive, so after 256 the put advances the deletion to its key instead.
- The history derives the events from a view before the delete, and skips them if no watcher overlaps the range.
- Leases still list the hidden keys. Permission checks and TimeToLive filter them, or replicas would diverge.
- A hash checkpoint is skipped, and a periodic snapshot waits. Either would otherwise complete the work at once.

The store's model test runs with a threshold of two keys. A concurrent test, a test of two state machines at different
progress, and a comparison with etcd cover the rest. The simulator deletes only single keys and does not reach this path.

## Large responses of writes

A range in a write transaction, or `prev_kv`, was encoded by apply. Apply now reads at most 2,048 keys or 2 MiB. Beyond that
it opens a view at the transaction's current event, and a large-read tier completes the response. The pause for a
million keys is 0.9-1.2 ms.

A compare over a range decides the outcome, so it stays on apply. Two kinds need no scan. `version > 0` holds for every key, so the first decides.
Only a key with an event since R can fail `mod < R`, so apply reads those events if they are fewer than the keys. Three alternating runs on a million keys:

| `BenchmarkLargeWrite` | Scan, ms | Now, ms |
|---|---|---|
| `compareExists` | 187, 167, 102 | 0.09, 0.11, 0.06 |
| `compareUnchanged`, 20,000 events since R | 104, 178, 146 | 1.5, 1.6, 1.6 |
| `compareLease` | 128, 173, 170 | 156, 154, 175 |

## Revoking a lease of a million keys

| `BenchmarkLargeWrite` | Time |
|---|---|
| Sort the strings, delete one by one | 5.3 s |
| Sort by 8-byte hints and prefetch 16 keys at a time (`revokeScattered`) | 1.5 s |
| Keys with no other key between them become a lazy range delete (`revoke`) | 64 ms |

That scattered lease had one other key in its range. It now has seven after each of its own. Alternating runs on an 8-core VM with small pages:

| `revokeScattered` | Time, s |
|---|---|
| Sort and prefetch | 1.24, 0.93, 1.07, 1.25, 1.15, 1.47, 1.54 |
| **No sort: mark the key IDs in a bitmap, and walk the leaves** | 1.08, 0.99, 0.47, 0.83, 0.95, 0.76, 0.69 |
| Also prefetch each key's last event, which the profile blamed for a fifth | 0.74, 0.59, 0.81, 0.72, beside the last four above; within the noise, and dropped |

The estimate was 0.4 s. Finding the IDs takes 0.16 s, the walk 0.28 s and the tombstones 0.28 s, nearly all in cache misses.
A lease with less than one in 256 of its range's keys is still sorted.

Hiding scattered keys by lease ID would make every count in the tree inexact, and a put on a hidden key would need its rank, so they remain linear.

## Listing a million keys

The 274 MB response was built by doubling and then copied to the transport: about 1 GB more resident memory, and reads of up to 520 ms.
gRPC needs the length first, so the range is now encoded twice from one view: to measure it, and chunk by chunk as the
client's window opens. Resident memory grew by 28 MB, and no second of the list had a read p99 above those before it.

The first measurement after the change still showed a p99 of 74 ms. The generator was decoding the response on its own cores
(`send_lag` p99 48 ms). The figures above use `etcdctl` on other cores.

## Restart

A restart right after a bulk load took 13.6 and 18.5 s, and the suspect was a busy disk. The cause was the log: each paced
snapshot took 20-25 s whatever its size, so at 70 MB/s the log held 2.7 GB, most of it to be replayed. Under a sustained load
the snapshot's rate equals the load's in any case; only its lag is a choice. New data beyond 256 MiB is now saved within 3 s.

| 2 GB and 1 GiB of history, on disk, under `--rate 0.2` | Before | After |
|---|---|---|
| SIGKILL, then start until ready | 13.6, 18.5 s | 6.8, 7.6 s |
| Empty replica until ready | 15.8 s | 13.8 s |

Tests ran on the same disk during "before", and the second "after" restart came 12 s later in its run, so the gain is an upper bound.
Both columns include another change: Restore collects leased keys in its parallel pass instead of scanning all keys on one core (2.4 s).
Five replicas that start together from one disk took 13 s. A small snapshot that starts just before a bulk load still takes its 20 s.

Loading 2 GB took 29.5 s on disk and 20 s on tmpfs. A replica wrote 5.3 GB for it, of which the log and the snapshot account for 4.1 GB.
That was not reduced.

## Already within their targets

| Scenario | Result |
|---|---|
| `list-stream` | 1.6 s; no change in the other latencies |
| `mass-expiry` | p99 105 ms late |
| `reconnect` | 30,000 streams in 0.41 s; reads had a p99.9 of 148 ms meanwhile, with a `send_lag` p99.9 of 89 ms |
| `stalled-streams` | All 600 cut off; 6 MiB more memory; read p99 15.6 ms, against 16.3 and 10.1 ms without |
