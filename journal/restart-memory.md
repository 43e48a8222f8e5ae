# A start exceeded a memory limit of 128 MiB

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With `--memory-limit=128MiB` and overwrites of 120 values of 100 KB, a starting replica reached up to 182 MiB on a disk of `0f4185e`, and 151 on its own.
A cgroup of 128 MiB killed it with 8 of 11 such disks of `0f4185e`, and at every further attempt. `0f4185e` itself was killed with 5 of 8. No data was lost.

| Cause | Fix |
|---|---|
| `wal.Open` read each segment into a buffer of 32 MiB | It scans through a window of 2 MiB. The rules that tell a torn write from damage are the same |
| It copied the batches that the snapshot covers | It only verifies them |
| It loaded the whole log after the snapshot, which a [late save](small-memory-limit.md) or a higher earlier limit makes longer than the memory plan allows | Above four times the snapshot log size, the start reads the committed entries again in parts and applies each part. Raft then starts as from a snapshot at the last one |
| After these fixes, another tester saw 186 MiB with a damaged snapshot: for the repair, the start loaded the whole retained log, of which it could use nothing | It loads only the entries that the repair keeps |

In such a cgroup, with four writers, 2 of 6 starts were killed before the fix. After it, none of 19 was, with peaks of 101 to 105 MiB, and every value and revision was intact. On its own disks a replica needs 73 to 82 MiB.

**Failed attempts.**

- Entries that point into one buffer per segment, instead of copies, gave 137 to 142 MiB.
- The first two fixes alone gave 107 to 151 MiB.
- With the second read forced at every start, the simulator found that it refused a file that ends within a batch's padding, which the scan accepts.

With that path forced, simulator seed 2400 reported a missing revision. The fault was the checker's: the start had applied and compacted revisions that no process had shown it.
It now reads them during the start, and the same run passes. `TestSeedsWithStreamedReplay` and `TestStreamedReplayAppliesAndCompactsNewRevisions` cover the path.

**Cost.** A log above that size is read twice, and the replica answers no peer until it has applied it.

**Tests.** `TestFirstStartAfterUpgradeStaysWithinSmallestMemoryLimit`, `TestOpenAppliesLogAboveMaxRecoveredBytes`, `TestOpenDoesNotCopyEntriesBeforeSnapshot`, `TestReadRecoveredReturnsOmittedCommands`,
`TestReadRecoveredAcceptsBatchWithTruncatedPadding`, `TestOpenDoesNotCopyUnusableEntriesOfDamagedLog` and `TestMaxRecoveredBytesKeepsMembershipsAndDamagedLog`.

## A long damaged log

The intact part of a damaged log was still loaded whole. The repair encoded it as one batch, and copied that to write it.
One of three replicas wrote values of 100 KB with `--history-size=8MiB`, and then started with a limit of 128 MiB. The damage was in the fifth batch from the end. One run each:

| Puts, and the limit under which they were written | Peak of the start |
|---|---|
| 1,000 under 128 MiB | 63 MiB |
| 300 under 4 GiB | 114 MiB |
| 500 under 4 GiB | **170 MiB** |
| 1,000 under 4 GiB | **317 MiB**; 103 without the damage |

**Fix.** A long damaged log is applied in parts like any other, and the repair copies one part per batch. The new segment still gets its name only when it is complete and synced.

**Cost.** One more read of the intact part.

**Tests.** `TestRepairOfLongLogStaysWithinMemoryLimit` reached 202 MiB before, and now 93 to 99. `TestRepairWithOmittedCommandsIsAtomic` crashes and fails each operation of the repair.
1,200 simulator seeds passed with a small `MaxRecoveredBytes` forced at every start.

## What remains

The uncommitted entries are still loaded whole.
With the default history of 4 GiB of memory, the last row reached 141 to 144 MiB without any damage: the log then has no compaction, so the history itself is 100 MB.
