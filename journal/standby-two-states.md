# A standby that loads a newer base holds two states

**Found by** reading.

**Symptom.** After a gap or a damaged segment, a standby with the memory of a replica needed up to twice its state.

**Cause.** It kept the former state until the new one was complete, so that a promotion stayed possible.

**Failed fix (74f12a35, reverted).** It dropped the former state once the heap passed 70% of `--memory-limit` during the loading. If the newer base was damaged, it loaded the former one again.

**Rejected.** Always dropping first: the loss of a site during the loading can take the archive with it, and a small store would lose its only copy for nothing.
Deciding from the base's size: the store's interface gives none, and the indexes add to it.

With a state of 600 MiB, the peak was 756 MiB under a limit of 1 GiB, and 1,245 MiB under one that kept both states (one run each).

**Why it was reverted.** A tester (a model) that wrote none of the code found by reading that a failure of the store during that loading left nothing to promote, also with `--accept-data-loss`, and also if both states would have fit.

**What remains.** A standby needs memory for two states there (`TestKnownIssueStandbyHoldsTwoStatesWhileLoading`). One that the kernel kills for lack of it depends on the store too. A safe fix must first put one verified state on the standby's disk, whose data directory must now be empty. That was not built.

**Test.** archive: `TestStandbyIsPromotedAfterStoreFailsDuringLoading`.

The same tester saw a warning about times "as release 0.5 wrote them" from a standby that had applied nothing after its base. A base's time is an estimate in every release, so the warning was due, and it now names both causes.
