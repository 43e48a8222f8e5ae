# An erased replica could not rejoin once no seed was a member

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Both other founders had been replaced, and one of their addresses served an unrelated cluster. The replica waited with "stop the replicas of the wrong cluster", although its own members dialed it.

**Cause.** [The earlier fix](seed-in-other-cluster.md) omitted other clusters only if one answered at a seed.

**Fix.** Discovery also omits a cluster that neither answers under a seed's name nor has a member at the replica's address.

A tester then gave the unrelated member the seed's name. So a cluster with this replica's name and address also outweighs one that has no member there and lacks some other seed.
One that has every other seed may be the intended cluster, which has not added the replica yet, so the replica still waits then.

**Cost.** None.

**Test.** peer: `TestUnrelatedClusterAtFormerSeedIsIgnored`, `TestUnrelatedClusterWithNameOfFormerSeedIsIgnored`.
