# A lost completion with a put in its deleted range stayed unknown

**Found by** a tester (a model) that wrote none of the code, by reading.

**How it showed.** The report was about a deleted prefix, but the cluster refuses that overlap as a duplicate key. Like etcd, it accepts one with a deletion that has no upper bound. If the response to such a completion was lost, Go's `Complete` returned `ErrOutcomeUnknown` although it was applied.

**Cause.** The [proof](completion-proof.md) expected each put to exist and each deleted range to be empty.

**Fix.** It skips the puts that a later operation deletes, and expects the others in a deleted range. Python needs no change: its `Delete` takes a key or a prefix, and the empty prefix deletes the claim too.

**Remaining limit.** A completion that deletes its own claim, as with the queue's prefix, looks like a loss of that claim, so it stays unknown after a lost response.

**Test.** `TestCompletionSucceedsOnlyWithItsWrites/WithPutsInDeletedRange`.
