# One transaction stopped apply for 10 s and more

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A prefix of 1,100 keys was deleted at revision R, and 400,000 keys were created under it. One transaction with 900 guards `mod < R` was within the cost limit, but no write committed for 10 s, and an unrelated session ended.

**Cause.** Such a guard reads the history, and is charged per event. The events of a large delete were always derived by a scan of its range at the earlier state, which passes every key that was created there since, without a charge.

**Fix.** Once a delete is complete, its written events are read. They are the same events, so costs and outcomes are unchanged and no cluster version is needed. Watches take the same path.

**While a delete was pending**, every such guard at or before its revision still ran the scan, even if its own range was unrelated. The scan has no charge, and reads every slot of each leaf
that has changed since, including the tombstones of earlier deletes. A second tester made it read 1,000,000 slots per guard with 8,192 creations: three transactions of 140 guards delayed an unrelated put by 3.5 to 5.3 s.
That took two deletes of a million keys, and timing within about 0.3 s. Apply now caches the keys that guards have read of a pending delete, so it searches each part of the range once. Costs and outcomes are unchanged.
`TestGuardsDoNotScanUnrelatedPendingDeletion` and `TestGuardsCostTheSameDuringAndAfterDeletion` show it.

**Cost.** None.

**Test.** `TestReadOfCompletedDeletionPassesNoLaterKeys`.
