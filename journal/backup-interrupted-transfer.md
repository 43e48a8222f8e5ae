# A backup failed when its replica ended during the transfer

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** `snapshot save` with three endpoints exited with `Unavailable` if the replica that sent the backup was killed or restarted.

**Cause.** It repeated the call only until the first response.

**Fix.** It discards the partial file and starts again, five times at most, or once per endpoint if there are more. It cannot resume, because each call captures another state.
`snapshot save -` still fails, because it cannot take back what it has written. Spooling it to a file would need the disk space that a pipe is chosen to avoid.

**Cost.** None. A paused replica is left after the keepalive timeout of 13 s.

**Test.** e2e: `TestBackupRestartsIfItsReplicaEndsDuringTransfer`.
