# A follower's death during a snapshot filled the leader's disk

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With a memory limit of 256 MiB, the leader's log reached 583 MiB against the documented 320, and the leader exited on a disk of the documented size.

**Cause.** The log that a leader keeps for the receiver of a snapshot was four times the ordinary limit, in which a `--snapshot-log-size` below 32 MiB counts as 32 MiB.

**Fix.** That log has its own limit, 16 times the setting itself. The manual now also gives the minimum of 320 MiB, which the ordinary log needs below a setting of 8 MiB.

**Cost.** Under a memory limit of 1 GiB, a transfer starts again after less log than before: 128 MiB instead of 512 at the least.

**Test.** replica: `TestPinnedLogStaysWithinDocumentedSize`.
