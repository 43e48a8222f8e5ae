# A cache kept lost values after a restore of etcd

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** etcd was restored to revision 3. A cache stayed at 102 and said that it was current, and `quorate watch` printed nothing.

**Cause.** etcd derives its cluster ID from its flags, and the packages recognized a restore only by that ID.

**Fix.** A linearizable read below a revision that was observed before it proves a restore. A watch makes that read if it resumes at a lower revision, and ends. A cache checks each of its periodic reads too, and lists its keys again.

**Cost.** One read when a watch resumes on a server that lags.

**A regression,** found by a tester: the header of `created` counted as observed, but a replica repeats the requested revision there. A watch that started in the future then reported a restore when it moved to `0f4185e`.
Only events and progress notices count now (`TestFutureWatchResumesWithoutReportingRestore`).

## A revision that has caught up

The ID and the revision are then those of an ordinary restart, so only the content can differ.

**Fix.** When it resumes on etcd, a cache reads its prefix at its own revision, and compares the values. A watch has no copy, so it counts its keys at the start, and keeps that count and its last event.
At its revision, the range must have that many keys, that event, and no later change. One call of a method that only Quorate has tells the servers apart.

**Rejected.** Replaying the events since the last one makes etcd load all later revisions of a quiet range's store. The Raft term after a restore can equal the former one. An exact digest for a watch needs `prev_kv` or a copy of the keys.

**Cost.** One call for each client with a cache or a watch. On etcd, one listing of the range at each resumption, without values for a watch.

**Result.** With 2,500 keys, 15 kills of etcd under writes and compactions ended none of three `quorate watch` commands. A restore ended all three, and none of `0f4185e`.

**A regression,** found by a tester: etcd counts all remaining keys for each page, so with pages of 1,000 keys a watch of 500,000 resumed after 20 s.
The listing now has at most 8 pages, and that watch resumes in 1 s (`TestResumptionOnEtcdReadsBoundedPageCount`, `test_cache_verification_reads_bounded_page_count`). A cache's first listing keeps its small pages.

**Open.** A watch misses a restored history that agrees in those three facts, or whose differing revisions are compacted. Locks and sessions make no check. The manual gives the restore flags.

**Tests.** `TestLibraryDetectsRestoreByLowerRevision`, `TestLibraryDetectsEtcdRestoreAtHigherRevision`, `TestLibraryContinuesOnEtcdWithSameHistory`, `test_cache_reloads_after_etcd_revision_decreases`,
`test_cache_reloads_after_etcd_restore_at_higher_revision`, `TestKnownIssueWatchMissesEtcdRestoreThatRepeatsLastEvent`.
