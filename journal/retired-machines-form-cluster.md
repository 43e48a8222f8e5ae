# An erased member joined a cluster that retired machines of release 0.5 had formed

**Found by** a tester (a model) that wrote none of the code, after [the first fix](second-cluster.md).

**Symptom.** Two replaced founders waited with release 0.5, and every member was upgraded. When the third founder returned empty, the three served a new cluster and granted a held lock again.

**Cause.** Only the first seed waited for callers. Release 0.5 formed at once, and the erased member joined before its own cluster had dialed it. "One refusal suffices" was true, but nothing had given a reason to refuse yet.

**Fix.**

- Every seed waits for callers before it joins a cluster that is not established. The rounds in which it waits for the first seed count, so the waits overlap. A member that is loading is no evidence of an established cluster.
- A replica leaves a cluster that never had a leader also after a restart, once a member is in another cluster. Before, such a cluster stayed ready for that member's next loss of its disk.
  A replica with a commit bound or with damaged files still never leaves ([emptied-logs.md](emptied-logs.md)).
- The record beside the witness applies under another `--cluster` too, unless that names [only unrelated machines](sighting-propagation.md). A dropped flag had formed a second cluster without a reboot.

The last two came from reading, and their tests confirmed them.

**What remains.** Retired machines of release 0.5 remember nothing. If they are all the other seeds, an erased and rebooted member that no member dials during the wait cannot tell this from a first start.

**Cost.** A seed that starts after the first one has formed the cluster waits 300 ms, or 800 ms off loopback. A smaller cluster in the directories of a larger one needs a reboot, or the removal of the file that its message names.

**Tests.** peer: `TestNewClusterIsJoinedOnlyAfterWaitForCallers`, `TestSeedsWaitForCallersConcurrently`. e2e: `TestRestartedReplicaLeavesClusterThatCanNeverElect`, `TestErasedMemberWithOtherSeedsFormsNoCluster`.
