# A cache kept lost values after a restore of etcd

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** etcd was restored to revision 3. A cache stayed at 102 and said that it was current, and `quorate watch` printed nothing.

**Cause.** etcd derives its cluster ID from its flags, and the packages recognized a restore only by that ID.

**Fix.** A linearizable read below a revision that was observed before it proves a restore. A watch makes that read if it resumes at a lower revision, and ends. A cache checks each of its periodic reads too, and lists its keys again.

**Cost.** One read when a watch resumes on a server that lags.

**A regression,** found by a tester: the header of `created` counted as observed, but a replica repeats the requested revision there. A watch that started in the future then reported a restore when it moved to `0f4185e`.
Only events and progress notices count now (`TestFutureWatchResumesWithoutReportingRestore`).

**Open.** If the revision has caught up before the client reconnects, the ID and the revision are those of an ordinary restart. Only reading all keys after every reconnection would show a cache the difference, and a watch has no state to compare.
Locks and sessions do not make this check. The manual gives the restore flags.

**Tests.** `TestLibraryDetectsRestoreByLowerRevision`, `test_cache_reloads_after_etcd_revision_decreases`, `TestKnownIssueEtcdRestoreWithSameIDAndHigherRevisionIsUndetected`.
