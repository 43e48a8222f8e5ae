# A proxy took its clients to another cluster

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A host proxy with two rack proxies moved for good to an unrelated cluster, when one rack was restarted with the wrong endpoints and the other was down for 4 s. A write that was waiting in a proxy when that changed clusters was executed by the new one, although it named the former.

**Cause.** Half of the endpoints sufficed if they were proxies, which were assumed to have applied the rule for a change themselves. A restarted proxy has applied none. The [expected cluster](expected-cluster.md) was checked only when a call arrived.

**Fix.** A proxy reports the cluster that it has left, and half suffices only if that is the cluster of the host. The expected cluster of a write is compared with that of its session whenever it gets a number. A mismatch is sent as a no-op instead of being refused at once, because the session may be the outdated side, and the write then starts over in a new one. The JSON gateway, which lacked the check on a replica, has it too.

**Failed attempt.** The first version refused every such write at cluster version 1, whose answer to a registration has no header.

**Cost.** One optional field in a probe response. If one of two racks is down after a restore, and the other was restarted or has an earlier release, its hosts stay out until both work or they are restarted.

**Writes without a session** were checked only when they were queued for an upstream, and still followed. Such a copy is now encoded as a no-op if the cluster has changed since its check, and is then checked again. A rack proxy does the same if its cluster differs from the one that the host's connection first probed, and ends that stream, so that the host learns the new one. The host's other unnumbered writes in flight then have an unknown outcome.

**Tests.** `TestHostFollowsOneOfTwoRacksOnlyIfThatRackHasLeftItsCluster`, `TestWaitingWriteDoesNotFollowProxyToOtherCluster`, `TestReplicaRefusesJSONWriteForOtherCluster`, `TestWriteWithoutSessionDoesNotFollowProxyToOtherCluster`, `TestWriteWithoutSessionDoesNotFollowRackProxyToOtherCluster`, `TestProxyWithoutSessionAcceptsWriteThatNamesItsCluster`.
