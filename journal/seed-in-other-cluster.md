# An erased replica could not rejoin because a former seed ran another cluster

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After `member replace`, the old machine ran an unrelated cluster on the same port. A replica that lost its disk then waited forever with "stop the replicas of the wrong cluster".

**Cause.** Replicas keep their `--cluster`, so discovery still asked that address, and any second cluster ID was an error.

**Fix.** If a cluster answers at a seed under that seed's name, and has a member with the replica's own name and address, discovery ignores the others. Two such clusters are still an error.

**Failed attempt.** The first fix required only the own address. A further tester (a model) showed that a machine that was moved to another cluster, and started before `member add`,
then rejoined its former cluster, which had dialed in, although no seed named it. The second fix required the own name, which an added member does not have yet, so it never joined. An empty name now matches.

**Cost.** None.

**Test.** e2e: `TestCompletedReplaceCanBeRepeatedAndItsAddressReused`. peer: `TestOnlySeedsClusterOfThisMemberOutweighsAnother`, `TestAddedMemberWithoutNameIgnoresOtherCluster`.
