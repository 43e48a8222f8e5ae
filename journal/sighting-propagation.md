# One machine's sighting kept an unrelated cluster from forming

**Found by** a tester (a model) that wrote none of the code. It was a regression of [second-cluster.md](second-cluster.md).

**Symptom.** A replaced member's machine had waited, and was then listed with two fresh ones. All three waited with the advice to join the former cluster. Erasing them in turn did not help.

**Cause.** A replica followed its peers' sightings, and saved the cluster that it found there as its own sighting. So each erased replica got it back from the others.

**Fix.** A sighting holds the `--cluster` under which it was made.

- It ends when the list names other machines, and none that was a seed or a member then. A missing flag, or an updated list of the same cluster, does not end it.
- A cluster that is reached only through a peer's sighting is saved only if that was made under the same list.
- If such a cluster blocks a new one, the message names every file and its replica.

**Rejected.** Never saving a peer's cluster: with the same list, the loss of that peer's disk would then permit a second cluster. Comparing names: every example of the manual has the same ones.

**Cost.** None.

**Tests.** peer: `TestPeerSightingIsCopiedOnlyUnderSameSeeds`, `TestSightingEndsOnlyWithUnrelatedSeeds`.
