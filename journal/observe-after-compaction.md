# `Observe` failed at a failover after a compaction

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** With two candidates of etcd's `concurrency.Election`, the leader resigned. A current `Observe` stream ended with `required revision has been compacted` instead of sending the new leader.

**Cause.** A key without a state is read again when it becomes the oldest. That read used the key's own revision, which is compacted for a candidate that has waited long.

**Fix.** The read uses the revision of the event that made the key the oldest. The key has the same version there.

**Cost.** None. A stream that lags behind a compaction still fails, as documented.

**Test.** `TestObserveSendsLeaderWhoseCampaignIsCompacted`.
