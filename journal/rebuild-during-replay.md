# A follower that was rebuilt during its replay held two states

**Found by** the author of `TestFullReplicasStayWithinFormula`, in a run with groups of locks and a limit of 8 GiB. The rebuilt follower peaked at 7,269 MiB against the formula's 7,224.

**Cause.** A trace of the collector showed three.

1. The snapshot arrived within 2 s of the start, when the follower had replayed little of its log. So it seemed to fit in memory. Apply installs it after the preceding entries, and those added 3.2 GB in the next 25 s. The live heap reached 6.3 GB.
2. The load listed the record of each contender, 96 bytes each in a growing slice, beside the table that it built.
3. The collector and the transfers used up to 90% of the limit. That is the formula only up to 7 GiB and with the default sizes.

**Fix.**

1. Until the recovered log is replayed, the state counts as the quota and the history size. If the snapshot does not fit beside that, the replica loads it from the disk after dropping its state. It was not ready anyway.
2. The load creates each contender at once, and lists pointers.
3. Transfers get the formula's term for the state. A received snapshot also gets the 256 MiB of the queues, which that follower does not use. The collector's limit is the formula, and rises toward 90% only to stay 8% above the reachable memory.

**Peaks** in MiB, of one run each, with each process in a memory cgroup of its limit. The standby follows a full store of keys, and then replays copies of twice the limit.

| Limit | Formula | Kinds of state | Highest of three replicas | Standby | Its leader |
|---|---|---|---|---|---|
| 1 GiB | 921 | Eleven of seventeen | 894 | 777 | 899 |
| 3 GiB | 2,763 | Keys, groups | 2,288 | 2,131 | 2,440 |
| 8 GiB | 7,224 | Keys, groups, items with long IDs | 6,233 | 5,910 | 6,186 |

The rebuilt follower with groups now peaks at 4,672. The first run of that case timed out during its second load, because builds shared its four cores.

**Rejected.**

| Option | Why not |
|---|---|
| Promising 90% of the limit in the manual (done at first) | It hid the first cause, which no limit bounds |
| A fixed limit of the collector at the formula | Connections and watches add to the formula, and a replica can start above a lowered quota. The collector would then run continuously |
| Bounding the replay's growth by the size of the log | A group adds about 50 times its request |
| Waiting for the replay before receiving | The leader would keep its capture for that time |

**Cost.** A follower with a `--quota` far below its memory used to install every snapshot in memory. If both states exceed the formula, it now closes its client port for the load, as one with the default quota does.

**Tests.** `TestReplayingReplicaReservesMemoryForAFullState`, `TestCollectorAndTransfersStayWithinFormula` and `TestHeapLimitExceedsItsTargetOnlyForReachableMemory`. On processes, `TestFullReplicasStayWithinFormula` and `TestStandbyReplaysBurstOfCopiesWithinFormula`.
