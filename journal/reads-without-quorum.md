# A proxy refused serializable reads without a quorum

**Symptom.** With two of three replicas down, the third answered a serializable read, but a proxy refused it.

**Cause.** A proxy uses a connection only after its probe has passed a read barrier. Unless the survivor was already its upstream, it had none, and after 5 s it refused every call anyway.

**Fix.** From 2 s into an outage, such a read goes to the endpoints in turn, on a connection without a probe (`stale_reads.go`). It names the proxy's cluster, and the revision of the writes that the proxy has acknowledged.
A replica skips the barrier only if it has that revision. A rack proxy passes both on. So a read still sees no other cluster, and misses no acknowledged write. A proxy that has detected a rollback sends none.

| Still refused | Reason |
|---|---|
| A read that [conflicts](read-order.md) with an unanswered write | The write can take effect when the quorum returns. After a lost coordination command or revocation, that is every read of the proxy |
| A user's first call in this process | A write of the [former process](proxy-restart-order.md) could follow it. A successful write now counts as that user's fence |

**A wrong answer in the first version.** With etcd among the endpoints, a read returned etcd's data, because etcd and release 0.3 ignore the cluster that a call names.
A connection is now used only after it has refused a probe for cluster 0, which needs no quorum. A check of the response's header would have passed on that server's errors.

**Rejected.** Accepting upstreams without a barrier in the router. Its verdicts, the change of cluster and the detection of a rollback all rest on that probe.

**Tests.** `TestSerializableReadNeedsNoQuorum`, `TestSerializableReadWithoutQuorumMissesNoAcknowledgedWrite`, `TestSerializableReadWithoutQuorumUsesNoOtherCluster`. The proxy simulator does not have this path.
