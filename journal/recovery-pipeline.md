# Rebuilds, backups and the memory that they need

A rebuild received the whole snapshot, then wrote its files one at a time. The old state stayed in memory meanwhile, and so did
everything that a slow transfer or backup had captured. The memory plan therefore counted the state twice, and keys could fill 27% of 16 GiB.

All figures are from [measure.py](experiments/recovery-time/measure.py): three replicas on one disk, with the 8 million records of `fleet` (2.1 GB of snapshot, 2.6 GB of quota).

## Floors for 2.1 GB

| Step | Seconds | Source |
|---|---|---|
| SHA-256, on each side | 1.1 | Profile of a backup |
| Direct write, eight files at a time | About 1.3 | The first pipelined rebuild |
| Direct read | 0.5-0.6 into the heap; 0.8-1.0 by the script's eight Python threads | Profile of a start |
| Indexing on four cores | 0.55-0.85 | 2.1 to 3.1 s of CPU |

A rebuild needs the write and the indexing, of which only the end overlaps: about 1.8 s. A backup is bound by SHA-256, at 1,900 MB/s.

## Result

A quiet 32-core machine, four cores per replica, no TLS, three alternating runs. The load is `fleet --scale 0.2 --rate 5 --read-factor 0.3` on the other two replicas, 133,000 requests a second.

| | `1a5c2a9d` | Now |
|---|---|---|
| Rebuild, idle, s | 4.1, 4.2, 4.2 | 2.0, 2.4, 1.9 |
| Rebuild under load, s | 9.4, 10.7, 9.4 | 3.7, 4.4, 3.3 |
| Write p99 of its last three seconds, ms | 4-13 | 3-16 |
| Backup to the same disk, MB/s | 192, 346, 316 | 777, 561, 855 |
| Restart right after the load, s | 2.2, 2.8, 2.5 | 2.0, 2.5, 2.5 |
| The script's plain read, s | 1.0, 1.0, 0.8 | 0.9, 0.9, 0.8 |

The 19 s and 27-72 s that had been reported for `1a5c2a9d` were not reproduced. They came from a busy machine with five replicas.
With peer TLS and all processes on four shared cores, an idle rebuild now takes 2.9, 3.2 and 2.7 s.

The rebuild's log separates the two changes, in single runs on four shared cores:

| Change | Phase | Before, s | After, s |
|---|---|---|---|
| XXH3 instead of SHA-256 between peers of 0.5; the heap is prefaulted | Until the last byte | 2.6 | 1.0, 1.5 |
| Chunks are written as they arrive, eight at a time | From there until it is on disk | 2.2 | 0.35, 0.35 |

Several streams were not built: one already outruns the disk, and a 10 Gbit/s link. A peer of 0.4 gets and sends the former format.

A backup went from 262 to 436 MB/s when the replica hashed beside sending, and skipped the scans that can find nothing. It reached 427 and 763 when the client
also received, hashed and wrote on three goroutines, started the writeback early and collected less often, and the remaining scan prefetched. Those are single runs on four shared cores.

## No second copy

| Design for the receiver | Verdict |
|---|---|
| Drop the old state when the transfer starts | The transfer can fail, and the next leader can then send entries instead. The replica would have to reload its state, or demand a snapshot, which 0.4 cannot do. Not built |
| Receive to the disk, then swap the store behind a gate | Every reader needs the gate, and a missed one answers from an empty store. Not built |
| **Receive to the disk, commit, and reopen the replica in the same process** | It equals a crash after the commit, which is already tested. Closing the client port is the gate |

Reopening ends the clients' connections and reads the snapshot once more: 1.3 s instead of about 0.7 for indexing alone. So it happens only if both states exceed the memory plan.
The leader used to keep the follower's next entries for 10 election timeouts of silence, which a large load exceeds. It now keeps them for 120, within the same size limit.

| Design for the sender | Verdict |
|---|---|
| End a transfer or backup that retains too much | A full cluster under overwrites could never rebuild a replica over a slow link. Not built |
| **Drop each chunk once it is sent, and move the unsent ones that the store has released to the disk** | The bound holds while the disk keeps up with the overwrites, as it must for the WAL |

A stalled backup of 110 MB under a limit of 256 MiB, with every key overwritten twice, peaked at 290 MiB without that move, and at 225 with it.

The default quota is half of the limit from 7 GiB on. Below that the fixed queues and buffers do not leave so much: it is 42% of 3 GiB and 30% of 1 GiB.
Limits below 512 MiB keep their former quota. With 2 GiB and a full quota of 100-byte values, the replicas peaked at 1,241 MiB.

**A cost that the larger quota exposed.** The start reserved huge pages for the whole quota. On a machine of 125 GiB that took 0.2 s and 115 MB instead of 0.03 s and 49 MB.
It now reserves at most 9 GiB or twice the saved data, and collapses the heap that grows past that.

## 10 GB under a limit of 20 GiB

One run with the default sizes, 10.3 GB of quota and 8.6 GB of snapshot. All processes shared four cores of a busy machine. The limit was the flag's, and no cgroup enforced it.

| Step | Seconds | Peak MiB of that replica; of the leader |
|---|---|---|
| Restart | 5.8, against a plain read of 4.3 | 11,068; 11,213 |
| Rebuild of an empty replica | 9.0 | 10,778; 11,213 |
| Start of a full replica behind the leader's WAL, which receives a snapshot and reopens | **36.5** | 11,486; 13,080 |

In the last row the transfer took 11 s until it was on disk, and the indexing after the reopening 11 s, several times that of the restart. The cause was not found.
After the load, 11,114 of 11,213 MiB were in huge pages. A backup of this size and a rebuild under load have no figure: that run reached its time limit during the backup.

## What an independent test found

Three replicas with a limit of 768 MiB and 83% of the quota in use, on tmpfs and three shared cores, under checked overwrites, reads, watches, locks and a work queue.

- **A reopened replica could stay on one core.** An idle process confines its threads, and the next `NewThreads` took that for the process's affinity. `Threads.Close` now releases them.
  That may be the cause of the slow indexing above, which was not measured again.
- **A waiting `Lock` call delayed the reopening by 4 to 5 s,** because the stopped replica retried its withdrawal. Under writes it then needed another snapshot.
  With both fixes, the time from a resume until the replica was ready fell from 8.1-10.9 s to 1.0-1.3 s, in four rounds each.
- **A stalled backup under overwrites could fill a disk** that had no room for a second copy of the data. The replica's next save then failed, and it exited.
  A stream that has files, or needs them, now fails and removes them once less than 256 MiB is free (`TestStreamRemovesItsFilesBeforeDiskIsFull`).
  A check before each file alone would miss a save that grows later. Reserving the whole size of the WAL and of a save would refuse transfers on a disk of the documented size.

49 rounds of kills, pauses and shutdowns during transfers, 20 of them while the replicas alternated between 0.4 and this release, lost no write and gave no stale read.

## Restart: the target is missed for 2 GB

The target is 1.5 times a plain read. A start reads for 0.55 s with mostly idle cores, indexes with all of them, and replays up to 0.8 s of log on one.

`BenchmarkRestore` with 4 million keys on four cores of the quiet machine took 1.41, 1.04 and 0.96 s. With plain stores for new keys, and each group's prefetches overlapping
the previous group's work, it took 1.13, 0.89 and 0.96 s. The ranges overlap, so that gain is not established. Prefetching ahead in the first pass gained nothing, and was dropped.

Parsing each chunk while the next is read was not built. It is a fifth of the indexing, so it would save about 0.15 s, and a damaged snapshot would be found only after the
state machine had been changed. The other passes need all chunks. Reaching the target takes an image that holds the indexes, and a shorter log.

### Where a start spends its time

One replica with 2.0 GB, killed right after the bulk load, on four cores of a busy machine.

| Phase | Seconds |
|---|---|
| Reading the snapshot | 0.65-0.75, or 2.5 if the hypervisor has taken the free pages back |
| Reading the WAL | 0.08-0.14 |
| Parsing the chunks | 0.12-0.19 |
| Hash index | 0.23-0.33 |
| Ordered index | 0.35-0.43 |
| Replay, on one core | 0.35-1.1, by the length of the log |

The start takes 4.4 to 5.5 s of CPU, which is 1.1 to 1.4 s on four cores. The target is 1.2 s, so no overlap of these phases reaches it.

| Tried | Result |
|---|---|
| [Parsing each chunk while the others are read](experiments/parse-while-reading.patch), into a state that a damaged snapshot discards | The read took 0.08 s longer, and the whole start 2.11-2.42 s against 2.11-2.34, in six pairs. Dropped |
| The same on the readers' goroutines | 2.20-2.85 s against 2.10-2.62. Dropped |
| Prefaulting 512 MiB more, since page faults were 27% of one replay | The replay fell from 0.80-1.01 s to 0.67-0.70, but the start took 2.30-2.87 s against 2.56-2.69. Dropped |
| Letting the heap's prefaulting run during the replay | 0.83-1.17 s of replay. Dropped |

## From 1 to 10 GB

The 32-core machine, four cores per replica, with `--data-scale` 0.5, 1, 2.5 and 5. Each figure is one run. Time and memory are linear: a restart takes 1.1 s plus 0.7 s per GB,
a rebuild 1.1 to 1.25 s per GB, and either peaks at about 0.5 GiB plus 1.2 GiB per GB.

| Snapshot, GB | 0.96 | 2.0 | 5.3 | 10.8 |
|---|---|---|---|---|
| Restart, s | 1.85, 1.81 | 2.51, 2.49 | 5.39, 5.15 | 8.82 |
| Plain read, s | 0.42, 0.45 | 0.80, 0.77 | 2.18, 2.25 | 4.63 |
| Their ratio | 4.4, 4.0 | 3.1, 3.2 | 2.5, 2.3 | 1.9 |
| Peak MiB of the restart | 1,627, 1,601 | 3,076, 3,037 | 6,970, 7,103 | 13,461 |
| Rebuild, s | 1.18 | 2.15 | 5.97 | 13.44 |
| Peak MiB of the rebuild | 1,606 | 3,154 | 6,702 | 13,447 |
| First backup, MB/s | 604 | 380, 361; now 519 | 307 | Now 551 |
| Further backups, MB/s | 817 | 834, 904, 970; now 828, 915 | 789 | Not run |
| Peak MiB of the backup's replica; of the leader after the load | 2,326; 2,379 | 3,999; 3,982 | 7,707; 7,663 | 14,699; 13,761 |

**The first backup misses 700 MB/s.** The likely cause is that it writes to memory and disk blocks that the virtual machine has not used yet. The file now keeps only 64 MiB in the page cache, and its checksum needs no copy.
Those two gave the figures marked "now", together with the change below. On a machine with a warm page cache they gained nothing: 2.4-3.1 s against 2.3-3.4 for 2 GB. The disk's share was not measured.

A store that was never compacted no longer scans its history before the first byte. Alone, that took a backup on four shared cores from 2.8-3.4 s to 2.3-3.1, and the median from 2.9 to 2.55.
