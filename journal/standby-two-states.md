# A standby that loaded a newer base held two states

**Found by** reading.

**Symptom.** After a gap or a damaged segment, a standby with the memory of a replica needed up to twice its state.

**Cause.** It kept the former state until the new one was complete, so that a promotion stayed possible.

**Fix.** It drops the former state once the heap passes 70% of `--memory-limit` during the loading. If the newer base is damaged, it loads the former one again.

**Rejected.** Always dropping first: the loss of a site during the loading can take the archive with it, and a small store would lose its only copy for nothing.
Deciding from the base's size: the store's interface gives none, and the indexes add to it.

With a state of 600 MiB, the peak was 756 MiB under a limit of 1 GiB, and 1,245 MiB under one that kept both states (one run each).

**Cost.** A standby whose two states do not fit cannot be promoted while it loads.

**Test.** archive: `TestStandbyKeepsTwoStatesOnlyIfTheyFit`.
