# A test that raced with the surviving leader

`TestReplicasErasedInTurnFormNewCluster` failed in about one run of ten. The surviving replica still led when the four erased ones returned, and copied its log to them, so they never said that they lacked entries.
The promise excepts a replica that has copied the data, so the test now waits until the survivor has resigned.

A review (by a model) noted that this dropped the other timing. `TestMajorityErasedUnderLiveLeaderWaits` keeps it, and requires what holds either way: the cluster serves nothing, asks for a restore, and forms anew once every disk is erased.
