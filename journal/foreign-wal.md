# A replica answered from the `wal/` of a former cluster

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A replica had the identity and `floor` of its cluster, and the `wal/` of a former one. A linearizable read returned the former value.
With a membership change in that log, it sent a commit bound that no log reaches, and the intact majority stopped for good.

**Cause.** Only `floor` named a cluster, and it vouched for all other files.

**Fix.** WAL batches and the snapshot's manifest name their cluster. A start quarantines both if any file names another, and `trust-disk` and a restore refuse them.
Files without a name are judged by their membership, also beside a matching `floor`. An own log that shares no member with the identity ends before this member's addition, so dropping it loses nothing.

| Where the WAL names its cluster | Verdict |
|---|---|
| A new header version | Release 0.5 could not open the log after a rollback |
| A file in `wal/` | Release 0.5 would leave it beside the log of another cluster, and the next upgrade would quarantine a good log |
| **The padding of each batch that has 16 bytes of it** | Chosen. It costs no write, and release 0.5 ignores it. Each start appends an empty batch, which has room |

**Not built: ignoring the commit bound of an unverified peer that contradicts a verified majority.** A rebooted current member is unverified too, and its bound is what stops an earlier membership.
The two differ only while the receiver has a leader, and the peer repeats its bound after each connection, so the next election would accept it. The bound must not be produced.

**What remains.** A foreign WAL of release 0.5 passes if it has the index and term of the own snapshot, and no term or membership change after it.

**Cost.** One hash of 8 bytes per batch.

**Test.** replica: `TestFilesOfOtherClusterAreQuarantined`.
