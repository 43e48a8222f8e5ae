# Interrupted snapshot saves filled the disk

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A follower was killed seven times while it saved a received snapshot. Each kill left 150 MiB of files, and every later start exited with `no space left on device`.

**Cause.** Only a successful save removed the files that the manifest does not name.

**Fix.** A replica's start removes them, after it has quarantined a damaged snapshot. Offline commands remove nothing.

**Cost.** One directory listing per start.

**Test.** replica: `TestOpenRemovesFilesOfInterruptedSaves`, which also checks that the WAL segments that the snapshot refers to remain.
