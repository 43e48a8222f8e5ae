# A standby was promoted while its archive grew

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** `standby promote` succeeded without `--force` beside a running cluster: while the archiver caught up, while each request to the store took 1.5 s, and after its clock had been ahead.

**Cause.** Only a higher time in the head counted as growth, and 3 s without one as silence. An archiver that was behind wrote no head.

**Fix.** Any change of the head or of the standby's index is growth. The silence must last 5 s, and three times the longest of the last 16 intervals, up to a minute. The head carries the archiver's own interval, for a standby that has just started.
The archiver changes the head whenever a replica has answered a probe. The final read has a timeout per object instead of a total, and loads a base that is ahead of the log.

**First attempt.** The log's goroutine wrote that head. It passed every case, but one long upload would still have silenced a running site, so the head has its own goroutine.
A stop then canceled that goroutine's request. Under load, `TestTwoArchiversShareBucket` once found a head that lacked the last segment, presumably because the bucket stored that request after the final one. A stop now waits for it (`TestStoppedArchiverCancelsNoHead`).

**Cost.** A promotion right after the loss waits up to 5 s instead of 3 s, and up to a minute if the archive had paused within its last 16 changes.

**Tests.** `TestAnyChangeOfArchiveIsGrowth`, `TestHeadChangesWhileSegmentIsUploaded`, `TestPromotionIsRefusedWhileArchiveGrows`.
