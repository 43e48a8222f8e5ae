# A waiter lost its position after a compaction

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** The first waiter's proxy restarted after a compaction, and the second waiter got the lock first.

**Cause.** A waiter took a compacted history of the key `NAME` for a try-lock, and queued again.

**Fix.** It reads `NAME`. A key that has existed throughout the compacted revisions rules out a try-lock. Otherwise nothing can, so it still queues again.

**Cost.** One read after such a compaction.

**Tests.** `TestWaiterKeepsPositionAfterCompaction`, `test_waiter_keeps_position_after_compaction`.
