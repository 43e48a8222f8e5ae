# One start erased the evidence that a disk had lost data

**Found by** four testers (models) that wrote none of the code.

**Symptom.** `trust-disk` refused a damaged or empty disk, but accepted it after one start, and the cluster then served none of 50 acknowledged keys.
It never refused a disk that was behind its witness. `snapshot restore DIRECTORY` had the same hole. Two empty disks of three that had copied the log of a
deposed leader no longer counted as empty, so the cluster served old data instead of waiting.

**Cause.** The evidence was only in the files that a start repairs, in the witness that it removes, and in the length of a log that a catch-up refills.

**Fix.** `findDataLoss` is the one check of a start, of `trust-disk` and of a restore. A start saves its result in `floor` before it changes anything else, and only a verification clears it.
A follower announces its verification after the clearing is durable: otherwise a power loss could leave a new cluster with acknowledged writes and a majority of "empty" disks.
Only a disk without any entry counts as empty in elections, so two damaged disks of three still recover. A witness that a copied data directory
invalidates is renamed instead of removed, because it still shows that the copy is behind.

**Gaps of the first fix,** which a further tester (a model) found:

- A restore did not read the witness, so it needed an earlier start to refuse a directory. It now follows the directory's pointer to it.
- A witness of another log was no evidence, because a former cluster may have used the path. A file beside the witness now names its member.
- A replica that learned from its peers of a run on another disk kept no evidence. It now does if its own verification count has grown, which no failed campaign causes.
  A new leader therefore announces its count only once it is saved.
- A freshly restored directory had no log, and so was refused. A restore now writes an empty one.

**Rejected.** A file of its own, or the presence of `*.damaged`: an earlier release would repair the disk and leave that marker. It drops the unknown field of `floor` instead.

**Cost.** The first verification of an empty or damaged disk waits for one more write. Restoring from such a directory needs `--accept-data-loss`.
A rollback loses only the protection. An old disk after a reboot still leaves no evidence.
A current disk is refused too until it is verified, if it has lost `floor`, or was rebuilt elsewhere and returns to a machine that has not rebooted.

**Tests.** e2e: `TestDiskThatLostDataStaysRefusedAfterRestarts` and `data_loss_evidence_test.go`. sim: `TestEvidenceOfDataLossOutlastsCrashesUntilVerification`, which kills the start at each disk operation, and
`TestEmptyMajorityWaitsAfterCopyingLogOfDeposedLeader`, with three mutations.
