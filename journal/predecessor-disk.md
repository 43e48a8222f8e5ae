# A disk of the former cluster joined the new one

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A replica returned with the data directory of a former cluster, whose `identity.json` was damaged. It joined, and linearizable reads returned the former cluster's values.

**Cause.** Only the identity file bound the WAL and the snapshot to a cluster. The replica discovered a new identity, and equal terms and indexes passed Raft's log matching.

**Fix.** A start renames the WAL and the snapshot to `*.damaged` if `floor` names another cluster. If `floor` is lost too, it does so if the log's membership shares no
random member ID with the adopted one. This precedes the first write of `floor`, so a crash repeats it. The replica then catches up as an empty one. `trust-disk` refuses such a directory.

**Cost.** None; no format changes.

**Test.** e2e: `TestDiskOfFormerClusterWithoutIdentityIsNotServed`.
