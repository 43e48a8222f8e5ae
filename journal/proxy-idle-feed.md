# A compaction during a failover ended an idle watch

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A proxy's upstream failed, and revisions that were 3 s old were compacted before it had moved. Its idle watches ended as compacted.

**Cause.** A feed without events learned the revision only at a compaction, so it could be arbitrarily far behind.

**Fix.** An upstream sends the revision to its idle feeds 0.5 s after it has changed. It is an ordinary update, which follows the scan, so it hides no event.
A compaction beyond that revision still ends the watch. It must: a key may have been created and deleted in the history that is gone.

**Cost.** Up to two small messages per second and feed while the cluster has writes.

**Test.** `TestIdleWatchOutlastsCompactionDuringFailover` in `test/proxy`.
