# An erased replica could not rejoin because a former seed ran another cluster

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After `member replace`, the old machine ran an unrelated cluster on the same port. A replica that lost its disk then waited forever with "stop the replicas of the wrong cluster".

**Cause.** Replicas keep their `--cluster`, so discovery still asked that address, and any second cluster ID was an error.

**Fix.** If some cluster has a member at the replica's own peer address, discovery ignores those that have none. Two clusters that both name the address are still an error.

**Cost.** None.

**Test.** e2e: `TestCompletedReplaceCanBeRepeatedAndItsAddressReused`.
