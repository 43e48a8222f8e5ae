# The state hash omitted part of the state

**Found by** a review of the code.

**Symptom.** Replicas that differed only in the history, in token extensions or in the outcomes of write sessions had the same hash, so none exited. A replica also compared nothing while a large delete was pending.

**Cause.** The hash covered only what all replicas retain for equally long, and needed every tombstone of a delete.

**Fix.** From cluster version 4, apply adds a hash of each written version, each extension's resulting expiry, and each outcome's code and revision to a sum that snapshots save.
A second report at each checkpoint has the revision and all of the hash but the current keys, so it does not depend on the progress of a delete.

**Rejected.** Hashing the retained extensions and outcomes, or an outcome's response: correct replicas drop them at different times, and one may defer a response that another stores.
So the sum shows that a replica applied an entry differently, but not later damage to its history in memory.

**Cost.** One addition per put, a hash of 24 bytes per numbered write, and a second report per replica every 5 s.

**Tests.** `TestStateHashCoversHistoryExtensionsAndOutcomes`. The simulator compares both hashes at every applied index.
`TestHashesDoNotDependOnSnapshotsOrProgressOfDeletions` compares a replica whose deletes stay pending with one that restarts from snapshots, across `upgrade finalize`.
