# With every log lost, an empty store served under the former cluster ID

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** All replicas lost `wal/` and kept their identities. They elected a leader and granted a held lock again, with the same token.
After a membership change they formed a new, empty cluster instead, and beside a snapshot they returned to that snapshot.

**Cause.** Three rules for a first start also matched lost logs. The commit bound rose only with a membership change, and empty logs may elect under a bound of zero.
A replica without files in `wal/` counted as erased although it had its identity. And a snapshot without a log counted as a log in elections.

**Fix.** The first committed entry raises the bound. A replica that starts with an identity never leaves its cluster. One that has lost its WAL votes as empty, so a majority of those waits for a restore.

**Cost.** One more write of `floor` in a cluster's life. Release 0.5 reads such a bound as any other.

**Test.** replica: `TestClusterThatHasCommittedElectsNoLeaderWithoutWAL`. e2e: `TestReplicasWithoutLogsKeepTheirCluster`.
