# `lock --adopt` exited after a restore

**Found by** a tester (a model) that wrote none of the code, by reading.

**Symptom.** If a restore took less time than the successor's session lasted, the command exited with 1 and `the endpoints now belong to another cluster`. A plain `lock` queues again.

**Cause.** Only an outage led to a new announcement.

**Fix.** So do a change of the cluster, and a refusal during the restore delay. In the packages, the caller owns the session and gets its end as an error.

**Test.** `TestSuccessorOutlastsRestore`.
