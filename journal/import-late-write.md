# An import succeeded although etcd changed while it ran

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A put in the last tenth of the command's time was missing, and the exit code was 0.

**Cause.** The last check of etcd's revisions preceded the writing of the data directory.

**Fix.** The check is repeated once the snapshot is durable. If it fails, the directory is left empty. Only the small files of the log and the identity follow it. No check can see a write after the exit, so the writers must still be stopped.

**Cost.** Two requests.

**Test.** e2e: `TestImportFailsIfSourceChangesWhileItWrites`.
