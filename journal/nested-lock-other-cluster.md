# A write to the cluster of an outer lock was refused as fenced

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Under a `lock` in cluster A and a nested one in cluster B, `quorate put` to A exited with 76 although both locks were held.

**Cause.** The write compared the locks of the innermost lock's cluster, not those of the cluster that received it.

**Fix.** If the fences name several clusters, an empty transaction finds out which one receives the write, and only its fences are compared.
If it has none, as after a restore, the write is still refused.

**Failed attempt.** The cluster was first taken from the failed write's header. A tester showed that the write is then denied unless its user may read the other cluster's lock keys too.

**Cost.** One more transaction in that case.

**Test.** clients: `WriteToClusterOfOuterLockIsFencedByThatLock`, `FenceOfOtherClusterNeedsNoPermission`.

**A related bug,** found by reading: a `--lock-key` of another lock replaced the fences of the enclosing `lock` commands. It now adds to them (`TestExplicitFenceKeepsEnclosingFence`).
A tester then found that the `--lock-key` of an outer lock still dropped the inner ones, so a stale put overwrote the next holder's data. All now apply (`TestFenceOfOuterLockKeepsInnerFence`).
