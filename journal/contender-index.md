# `upgrade finalize` and `member remove` stalled a cluster with many leased keys

**Found by** a tester (a model) that wrote none of the code. No release has this bug.

**Symptom.** With 4 million leased keys, no put committed for 24 s at `upgrade finalize`, and for 4.3 s at `member remove`. Held locks and renewed leases ended.

**Cause.** One entry read every leased key, on all replicas at once: to find the [moved contenders](contender-status.md#keys-that-moved-before-version-4), or the [removed member's waiters](lock-withdrawal.md#the-creator-of-a-key).

**Fix.** Each replica keeps an index of the contenders with a lease and, before version 4, of those whose lease has changed. A restore rebuilds it.
The index only selects the keys to read. The records still decide, so the outcome does not depend on when a replica was restored.
In the same run on three processes, the longest put now took 40 ms and 13 ms, and no lease ended.

**Cost.** A map entry for each lock's key, and about 50 ns for each key that is attached or restored with a lease. Before version 4, a restore also reads the history: 0.4 s for 4 million events.
A removal still passes over the index, so its time grows with the number of locks' keys.

**Tests.** `TestFinalizeAndMemberRemovalDoNotReadLeasedData` and `TestContenderIndexAgreesWithScanOfAllKeys`.
