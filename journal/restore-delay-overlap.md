# The restore delay ended before a holder's TTL

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A job always took a try-lock with a TTL of 60 s and never renewed it. After the restore of a backup from while it was free, the lock was granted 29 s before its holder's TTL ended.
The default delay also ended at five minutes, whatever the TTLs, and `--empty` took 30 s without knowing any.

**Cause.** Only renewed leases and those of contenders were recorded, and not even the lease to which a put had moved a contender. The upper bound was silent but for a warning.

**Fix.** From cluster version 6, apply also records the lease of a put whose transaction compares that key, and that of a moved contender. Any leased key from before that version, or from etcd, counts as a try-lock.
Above five minutes, and with `--empty`, the command refuses and asks for `--restore-delay`. A standby refuses before it stops following. An export prints the whole TTL.

**Failed attempt.** The first version recorded only in `runTxn`, and passed its test of the state machine. On a real replica a try-lock is a conditional write, which takes another path. The test with processes found that.

**Rejected.** Waiting for any TTL by default: no command can shorten the delay, and one key with a TTL of a month would stop all locks for that long.

**Cost.** Kubernetes' events have the form of a try-lock and a TTL of an hour, so the restore of such a cluster needs the flag. A transaction that puts keys on a lease above the recorded TTL builds a map of its compared keys.

**What remains.** A TTL that was first used after the backup is unknown, as is a try-lock that was released before `upgrade finalize`.

Two restores of one backup get their order from nothing but the clock: they have the same input, and the first one's cluster may be gone. So tokens fall if the second machine's clock is behind the time of the first restore, and only `--revision` helps.
The file's modification time was considered as a lower bound, but a copy sets it from the same wrong clock, and it precedes the first restore anyway. Likewise, nothing in a backup tells of a later revocation. An archive or a surviving member's directory has it.
Both were narrowed later: [repeated-restore-tokens.md](repeated-restore-tokens.md), [restore-later-revocations.md](restore-later-revocations.md).

**Tests.** `TestMaxHolderTTLCountsTryLocksAndMovedContenders`, `TestDefaultRestoreDelayCoversHolderTTLOrIsRefused`; e2e: `TestRestoreAsksForDelayThatItCannotChoose`; archive: `TestStandbyContinuesAfterAskingForRestoreDelay`.
