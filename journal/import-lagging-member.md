# `import` lacked a lease if a member of etcd was cut off

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With three `--endpoints`, of which one was cut off from its peers, 6 of 31 imports succeeded without a live lease that had no keys. The others timed out.

**Cause.** The linearizable read and the snapshot went to different members. The import compared only their revisions, which a grant does not change.

**Fix.** The import uses only the first endpoint that answers its linearizable read.

**Cost.** Each endpoint before that one can take one `--timeout`.

**Test.** e2e: `TestImportTakesNoSnapshotFromMemberThatIsCutOff`.
