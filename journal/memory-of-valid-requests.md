# Valid requests took a process past its memory limit

**Found by** four testers (models) that wrote none of the code. Each figure is one run of the tester's script.

| Input | Cause | Fix | Peak before; after |
|---|---|---|---|
| Unread sorted ranges, or a lease's keys, while the keys are overwritten; 1 GiB | The read collects slices of the store's slabs before it sends them. Revoking its view freed nothing | While such a response waits for its client, its view is checked every 50 ms. A revocation drops the slices and fails the call | 1,254 and 2,101 MiB; 562 and 444 |
| 334 watches with keys of 3 MiB; 1 GiB | The limit on watches allowed 1 GiB in any process | It is twice the output budget | Killed; 222 MiB |
| 400 connections put 1 MB each until the quota is full; 512 MiB | Each replica admitted 96 MiB of pending puts past the quota | A byte costs up to three times as much under a small limit. Small commands cost the same | 695 MiB; 333 |
| A full replica catches up under writes; 128 MiB | A follower's backlog was 64 MiB under any limit | The bytes in flight are at most 1/128 of the limit | Killed; not killed in four runs |
| Two stalled backups of a full replica; 8 GiB | Each retains an image, and the formula has room for one | A second needs both to fit in the quota. It ends a first that has stalled for 10 s, and is refused otherwise | 8,301 MiB; 6,227 |

A test for this entry then showed 350 MiB under a limit of 128, with plain overwrites and one idle watch. The watch engine kept compacted history until the store had grown by 128 MiB, under any limit,
and measured that growth from a size that included the previous retention. It now counts the history that was written since, against the output budget.
A larger budget for the store's cleaner was tried first, and changed nothing.

[Compressed puts](compressed-requests.md) have their own entry.

**Failed attempt.** A byte cost of up to eight, for 12 MiB of pending puts, refused four concurrent puts of 1 MiB from one client.

**What remains.** At 128 MiB there is no margin: the resident size, with the program's shared pages, reached 135 MiB, and 148 under fast overwrites of 100 KiB without a cgroup. Pending puts still exceed a small quota (139 MiB of keys under 62).
The formula for the default quota has no term for watches. [Later fixes](small-memory-limit.md) lowered the peak with the most watches from about 185 MiB to 110.

**Cost.** Below 3 GiB a replica refuses concurrent large puts sooner: at 1 GiB, one client can have about 8 MiB pending. Below 1 GiB less of the log is in flight to each follower. Below 8 GiB a process accepts fewer watches. Below 2 GiB, heavy writes shorten the time for which a watcher can lag behind a compaction.

**Tests.** `TestReaderRetainsCompactedHistoryWithinBudget`, `TestRevokedViewEndsResponsesThatCollectTheirKeysFirst`, `TestWatchLimitFollowsMemoryLimit`, `TestMaxPendingBytesLimitsLargeCommandsOnly`, `TestQueuesFollowMemoryLimit` and `TestSecondBackupNeedsMemoryOrStalledPredecessor`.
