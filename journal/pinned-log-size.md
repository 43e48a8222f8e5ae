# A follower's death during a snapshot filled the leader's disk

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With a memory limit of 256 MiB, the leader's log reached 583 MiB against the documented 320, and the leader exited on a disk of the documented size.

**Cause.** The log that a leader keeps for the receiver of a snapshot was four times the ordinary limit, in which a `--snapshot-log-size` below 32 MiB counts as 32 MiB.

**Fix.** That log has its own limit, 16 times the setting itself. The manual now also gives the minimum of 320 MiB, which the ordinary log needs below a setting of 8 MiB.

With a small setting and a large store, that limit could be less than the snapshot, so a transfer could restart for ever on a link that is faster than the writes.
The leader therefore keeps at least the size of its keys and history, up to the former 512 MiB, in the space reserved for a further copy of the data.
Without that cap, a large store's log could compete for the space with a transfer that uses the disk. The first test would have passed without any pinned log; it now reads the pinned entry.

That cap left a store above 512 MiB with the same endless restarts. Such a leader now keeps up to its size too, but only in the space that is free at the start of the transfer beyond a save, the transfer's own files and 512 MiB.
On a disk of the least documented size the cap can still apply: a full disk would stop the leader, which is worse than a transfer that waits for fewer writes (`TestKnownIssueLargeSnapshotLosesItsLogOnNearlyFullDisk`). A fix would have to slow the writes or stream the log beside the snapshot, and neither was built. The test covers the limit and the WAL at a scale of 1:256, not a transfer of that size.

**Cost.** Under a memory limit of 1 GiB, the transfer of a small store starts again after less log than before: 128 MiB instead of 512 at the least.

**Test.** replica: `TestPinnedLogStaysWithinDocumentedSize`.
