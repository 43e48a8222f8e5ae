# A restore to an earlier time accepted revoked certificates again

**Found by** reading, from the same gap in backups.

**Symptom.** After an intrusion, an operator revokes the certificate and restores the state from before it. `archive restore --to-time` and `--to-revision` undid that revocation too.

**Cause.** Revocations are part of the restored state.

**Fix.** Those restores already replay the archive's end for the holders' TTLs. They now add its revocations. If damage hides the end, the warning says so.
Users, roles and passwords stay those of the restored state, because undoing a change of them can be the purpose of the restore. No command undoes a revocation.

**What remains.** A backup is the same file whether or not a revocation follows it, and the cluster may be gone (`TestKnownIssueRestoreLacksRevocationThatFollowedBackup`).
A proxy that kept its list across a restore would protect no replica's own port. Refusing every certificate that was issued before the restore would stop all running proxies and packages. Neither was built.

**Cost.** None.

**Test.** archive: `TestRestoreToRevisionKeepsLaterRevocations`.
