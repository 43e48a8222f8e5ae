# A second restore repeated fencing tokens

**Found by** reading [the rule for the first revision](restore-delay-overlap.md).

**Symptom.** A source was restored twice. If the second clock was behind the time of the first restore, or the first had a fast clock or a high `--revision`, the second cluster started at lower tokens without a word.

**Cause.** Only the clock ordered the two.

**Fix.** A restore, a promotion and an export record their revision in an extended attribute of the backup, data directory or directory archive. A later one refuses a revision from the clock that is not above it. `--revision` still decides.
It cannot choose one itself, because it does not know how many revisions the earlier cluster has issued.

| Place of the record | Verdict |
|---|---|
| An extended attribute of the source | Chosen. It moves with a rename, and no listing, checksum or earlier release sees it |
| The same attribute on the new data directory | Added later. It orders the restores of copies, buckets and different backups on one member, if that directory is emptied and not removed, as a mount point is |
| The parent of the data directory | Rejected: one drill with a high `--revision` would block every restore below `/var/lib` |
| A file beside the backup, or an object in the archive | Rejected: scripts that rotate backups would count it, and a restore needs only read access to a bucket |
| The witness directory | Rejected: clocks go wrong at the reboot that empties it |
| The clocks of the other members | Rejected: they join after the revision is chosen, and wall time decides nothing in a cluster |

**What remains.** A copy without attributes, another backup of the same cluster, a read-only source and a bucket have no record, and neither has a new data directory. Take two runs: in one, a cluster was restored from a copy at 13:00 and has been lost, and a machine whose clock shows 12:00 restores the backup; in the other, it is 12:00 and nothing was restored before. The second restore then has the input that a first one would have at that reading of the clock, so no rule can refuse only one of them
(`TestKnownIssueSecondRestoreWithEarlierClockRepeatsTokens`). A clock that is only just above the record also passes, although the earlier cluster may have issued more.

**Cost.** After a drill with a `--revision` above the clock, each restore of that source needs the flag.

**Test.** archive: `TestRestoreRefusesRevisionBelowEarlierOneOfItsSource`, `TestRestoreRefusesRevisionBelowEarlierOneOfItsDataDirectory`.

## The record hung a promotion

**Found by** rerunning the case of a blocked mount. Reading the attribute of a lost file server blocked for ever, so `standby promote` never returned. Each call now has 5 s, after which that path counts as having no record (`TestRestoreRecordOutlastsBlockedMount`).
