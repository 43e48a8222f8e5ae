# Another cluster executed a client's write

**Found by** a tester (a model) that wrote none of the code. The Python case was already known.

**Symptom.** A Python client that had been paused wrote to an unrelated cluster at one of its addresses. Through a proxy, a Go write under `BindToCluster` was executed by the restored cluster.

**Cause.** The packages checked the cluster ID of a connection and of each response. But grpcio reconnects by itself, and a proxy keeps its clients' connections when it changes clusters, so the response came too late.

**Fix.** Each request has the metadata `quorate-cluster-id`. Replicas and proxies of another cluster refuse it before any handler runs, and the client then leaves that connection.

**Rejected.** Closing a proxy's client connections at the change races with the calls on them.

**Cost.** One header, which HPACK indexes, and one lookup in the metadata of every call. etcd and earlier releases ignore it.

**Tests.** `TestServersRefuseCallForOtherCluster`, `TestBoundWriteDoesNotFollowProxyToOtherCluster`, `test_write_after_reconnection_does_not_reach_other_cluster`.
