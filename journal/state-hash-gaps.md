# The state hash omits part of the state (open)

**Found by** a review of the code.

**Symptom.** Replicas that differ only in the history, in token extensions or in the stored outcomes of write sessions have the same hash, so none exits.

**Why it is open.** A change of the hash needs a cluster version, or else the replicas of one release exit during an upgrade. Expired extensions also differ between correct replicas. No fix was tried.

**Test.** `TestKnownIssueStateHashCoversHistoryExtensionsAndOutcomes`.
