# A watcher missed a restore with the lowest valid `--revision`

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After `snapshot restore --revision R`, where R was one above the former cluster's last revision, an up-to-date watcher got no compacted error and kept the values that the restore had lost.

**Cause.** The restore compacted the history at R. That watcher resumes at exactly R, which a compaction at R allows.

**Fix.** A restore, an import and an export with a `--revision` above the source's continue at R + 1. The manual asked for a value above every token, and now asks for one above every revision.

**Rejected.** Refusing a watch from R at revision R: a client that watches from the revision of its read would be refused until the next write.

**Cost.** The first revision is one higher than in `0f4185e`.

**Test.** e2e: `TestRestoreJustAboveLastRevisionEndsResumedWatch`.
