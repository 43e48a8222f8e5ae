# Small requests made apply copy large values until all replicas died

**Found by** testers (models) that wrote none of the code, in release 0.5.

**How it showed.** Workers of a queue with items of 1 MiB stopped together, or a client sent a burst of `Transfer`, `Lock`, `AcquireAll` or `AcquireAny` calls beside large stored values. All replicas ran out of memory. The entries were committed, so each restart died in their replay.

**Cause.** Admission estimated a command from its request, but apply copies stored values: each grant of a job, each rewrite of a contender, a group's value once per name. Gigabytes of writes entered the log ahead of the next compaction, which is a later entry. Large responses were built in apply too.

## Fix

Apply meters every put (`fsm/memory_bound.go`), so no command needs an estimate. From cluster version 6:

- The leader replicates its `--quota` and `--history-size`. It already decided the compactions.
- Each time that the copies reach an eighth of the history's size, apply compacts by itself if the history is that far past its limit, and releases the memory at once. A replay, an archiver and a standby do the same.
- After 8 MiB of copies, an entry's further grants join the backlog, and after 16 MiB its further large rewrites are refused. With one limit for both, large grants made apply refuse other clients' small groups. Watches release their views only between entries, so one entry of 5,000 transfers would otherwise retain everything despite the compaction.
- `AcquireAll` and `AcquireAny` create no more than their requests while the store exceeds the quota.

At every version, a large job or description in a response is encoded outside apply, and admission charges a group's value once per name. At version 5 nothing may change in apply, so admission charges each command for the largest value of its lock or queue (`fsm/copy_estimate.go`). Those sizes are upper bounds in a hashed array, so that only commands beside large values wait for the tables. The first build charged every revocation for the largest value that any name had ever had, and a tester saw an idle cluster refuse 173 of 300 revocations of empty leases. A revocation now pays for its lease's names, and a queue only for its present items (`TestAdmissionChargesNoCopyOfAnotherQueueOrOfAFormerItem`).

A log that 0.5 has committed cannot replay within the limit: the compaction revision is hashed and decides later entries, so no replica may compact earlier than the log says. `TestKnownIssueReplayOfBurstOfVersion5ExceedsMemory` shows it. Equal values could share their memory, but the jobs of one item differ by their attempt and owner. docs/operations.md has the recovery: one start with more memory. Its first trial failed, because the replicas saved the 2.5 GiB of history in a snapshot before the compaction arrived, and died again on loading that. A snapshot now waits while the history alone exceeds the memory (`replica/history_excess.go`).

A tester (a model) that wrote none of the code found that delayed grants made a `Claim` with `only_if_free` report no job beside 140 unclaimed items, because a new worker never passes a waiting one. It now gets `too many requests` while its queue has a ready item (`TestClaimOnlyIfFreeIsRepeatedWhileGrantsAreDelayed`). Comparing the numbers of items and workers would not do, because waiting workers can be dead.

## Rejected and failed

| Option | Why not |
|---|---|
| Estimates for the five commands that were found | A worker that waits when its `Release` is estimated has a job when that is applied. Expiry has no request at all |
| A bucket of bytes that refills with log time | It caps the rate of large jobs, and bounds nothing while the leader's apply lags or its compaction is not committed |
| Compacting by a replicated count of copied bytes alone | It needs no exact size of the history, but allows the old history plus as much again |
| Checking the history's size after every command | That size excludes a pending range delete, and so differs between replicas. A check must complete the delete first |
| Reclaiming only while `getReclamationBacklog` is above 1 (built) | That measure has the resolution of 1,023 events, and was 0 beside megabytes of compacted copies. The test found it |
| One `ReclaimMemory` per 64 KiB of copies (built) | Events expire in order, so 2,000 old tombstones kept the large records behind them in memory. The test found that too |

## Cost

A check completes a pending large delete in one step, at about 0.4 µs per key by the store's own estimate. That needs copies of an eighth of the history's size while the delete is pending. At version 5, commands on a queue that has a large item, or on a lock that has had a large value since the replica's start, are admitted like writes of that size. So a burst of them is refused in part: 9 and 240 of 4,000 concurrent releases passed in two runs beside items of 1 MiB, against all at version 6. `journal/queue-item-reservation.md` has the benchmarks.

## Tests

`TestBurstOfCopiesKeepsTheHistoryWithinItsLimit`, `TestExpiryOfManyWorkersKeepsTheHistoryWithinItsLimit`, `TestClaimsBeyondTheCopyLimitOfAnEntryWaitForLaterEntries`, `TestBurstOfLargeContendersStopsAtTheQuota`, `TestAdmissionChargesTheCopiesOfAnUnfinalizedCluster` and `TestApplyCopiesNoStoredValueIntoAResponse`.
