# Submit took deleted data for a duplicate

**Found by** a tester (a model) that wrote none of the code, in release 0.5.

**How it showed.** A `Submit` with `since_revision` failed because data had the item's key. After the delete of that key, the same request reported a duplicate and added nothing.

**Cause.** Any event of the key after `since_revision` counted as an item. The table of queues knows only present items, and the history did not tell them from data.

**Fix.** From cluster version 6, an item's record has a creator ID, which later puts keep above 0. `Submit` inspects each version of the key that was deleted since the revision. After 64 of them it returns the compaction error instead of guessing.

A key from before version 6 has no mark, so it still counts as an item: the other choice would run a job twice across the upgrade. The snapshot holds the revision of that upgrade.

The first build took the first event of a version's create revision for its creation. A tester found that a transaction can delete an unbounded range and put the key again, which brought the false duplicate back.

**Cost.** An item's record has 8 more bytes.

**Tests.** `TestOnlyAFormerItemIsADuplicate` compares random histories with a model. `TestItemOfVersion5StaysADuplicateAfterTheUpgrade` covers the upgrade.
