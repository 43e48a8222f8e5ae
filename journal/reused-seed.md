# An erased replica could not rejoin once no seed was a member

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Both other founders had been replaced, and one of their addresses served an unrelated cluster. The replica waited with "stop the replicas of the wrong cluster", although its own members dialed it.

**Cause.** [The earlier fix](seed-in-other-cluster.md) omitted other clusters only if one answered at a seed.

**Fix.** Discovery also omits a cluster that neither answers under a seed's name nor has a member at the replica's address.

**Cost.** None.

**Test.** peer: `TestUnrelatedClusterAtFormerSeedIsIgnored`.
