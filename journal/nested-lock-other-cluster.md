# A write to the cluster of an outer lock was refused as fenced

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Under a `lock` in cluster A and a nested one in cluster B, `quorate put` to A exited with 76 although both locks were held.

**Cause.** The write compared the locks of the innermost lock's cluster, not those of the cluster that received it.

**Fix.** The failed transaction's header names the cluster. If an enclosing lock belongs to it, the write is sent again with the fences of that cluster.
If none does, as after a restore, the write is still refused.

**Cost.** One more transaction in that case.

**Test.** clients: `WriteToClusterOfOuterLockIsFencedByThatLock`.

**A related bug,** found by reading: a `--lock-key` of another lock replaced the fences of the enclosing `lock` commands. It now adds to them (`TestExplicitFenceKeepsEnclosingFence`).
