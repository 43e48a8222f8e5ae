# A successor's completion was taken for a lost one

**Found by** the author of the first fix, as a remaining limit of it.

**How it showed.** A worker's completion was lost on its way. Another process transferred the claim in the name of the worker's lease, and the successor completed the item. The worker's call succeeded without its writes.

**Cause.** The packages took the absence of the worker and the item for proof.

**Fix.** They find the revision that has deleted the worker's key by a binary search. It must have deleted the key from the request's lease, together with the item, and must show the request's puts and deletions.

**Rejected.** A watch would find that revision in one request, but can be refused. A write number does not pass a proxy.

**Cost.** After a lost response, about log2(revisions since the claim) + 3 reads, and one for each operation. If that revision is compacted by then, the outcome is unknown. Keys that the user may only write are not checked, which matters only if another process completes the job in the name of the same lease.

**Test.** `TestCompletionSucceedsOnlyWithItsWrites`, `test_lost_completion_fails_after_foreign_completion`.
