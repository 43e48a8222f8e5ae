# The quota omitted the tables of locks, and maps kept their largest size

**Found by** testers (models) that wrote none of the code. With `--memory-limit 1GiB`, a replica passed that limit at 1.2 million locks, with a third of its quota in use. Queues that had once been long took 1 GiB with 28 items.

**Cause.** `GetDataBytes` listed its tables by hand, and lacked contenders, groups, name sets, calls, items' policies and sessions. A Go map never shrinks, and neither do the slots of leases and keys.

**Fix.** `publishTableBytes` adds up all tables after each command, and a test finds the tables of `Machine` by reflection, so a new one cannot be forgotten. Each string counts once more for the image that a load holds beside the table. `shrinkmap.Map` moves to a new map below a quarter of its peak, 256 elements per deletion: a rebuild at once would stop apply for millions of insertions. Unused slots of leases and keys count, with the sessions, beyond 16 MiB. Counting them from the first byte would let one busy proxy fill a small quota. The check precedes the proposal, so it protects every cluster version.

With that, four of seventeen kinds of state still peaked at 928 to 944 MiB against the formula's 921. The collector's limit equaled the formula, and left no room for the program's text, so it is now 40 MiB lower.

| Limit | Kinds on processes, one run each | Highest peak with a stalled backup and a rebuild | Formula |
|---|---|---|---|
| 1 GiB | All seventeen before that change. Afterwards those four, and sets | 902 MiB | 921 MiB |
| 3 GiB | Keys, groups, items with long IDs | 2,247 MiB | 2,763 MiB |
| 8 GiB | Groups, items with long IDs | 7,269 MiB on the rebuilt follower with groups, and otherwise 5,793 | 7,224 MiB |

`journal/rebuild-during-replay.md` has the cause of that one excess, and the peaks after its fix.

**Cost.** The state machine's 17 handover benchmarks took 0.96 times their former time, as the geometric mean of the best of three alternating runs, and single ones 0.82 to 1.25 times. Jobs took 0.97 times. The machine was so busy that runs of one build differed by up to 70%, so a cost below about 20% would not show. That includes all other changes of version 6.

A quota holds fewer locks: about 800 bytes each instead of 94, which is what they took. An item with a short ID counts about a fifth more. A cluster with many locks can be over its quota after the upgrade.

**A regression.** A tester (a model) that wrote none of the code then deleted 4.4 million keys. The empty store counted 133 of 303 MiB, and 230 with ended leases, until a restart. Those slots were really held, so not counting them would have broken the formula again. Maintenance now releases them. The key table drops each chunk of 1,024 free IDs whenever the used IDs have fallen to a quarter, and the lease table is rebuilt once at most an eighth of its slots is used. Both are one step of apply, in proportion to the free slots: for 4.4 million keys the longest took 27 ms on a busy machine. Keys cannot get new IDs, so scattered survivors keep their chunks, and those still count: 12 MB for 2,931 survivors of 1.5 million keys (`TestKnownIssueScatteredDeletionsCountTowardQuota`). Smaller chunks would only change the density at which that happens. Reloading the whole state would release them too, but stop apply for as long as a start takes.

**Tests.** `TestDeletedKeysAndLeasesLeaveTheQuota`, `TestMassDeletionReleasesTheKeyTable`, `TestShrinkKeepsEveryLease`, `TestQuotaBoundsHeapOfEachKindOfState`, `TestShrunkQueuesReleaseTheirMemory`, `TestEndedLeasesCountUntilTheirSlotsAreReused`, `TestDataBytesIncludeEveryTable`, and on processes `TestFullReplicasStayWithinFormula`.
