# A promotion flooded the log while a voter's disk was stalled

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With four voters and one stalled disk, `member add` appended 2,900 to 4,000 entries in 5 s.

**Cause.** The promotion is refused as "in progress" until every voter has saved the membership. Each refusal is an entry, and the replica retried at once.

**Fix.** The detection of stalled disks ends the loop after a few seconds, which passed the tester's limit of 1,000 entries until a rerun counted 1,223.
A retry now also waits for a fiftieth of the election timeout. Three runs appended 40 or 41 entries.

**Cost.** A membership change that meets another takes up to 20 ms longer by default.

**Test.** replica: `PromotionBehindStalledDiskDoesNotFloodLog`.
