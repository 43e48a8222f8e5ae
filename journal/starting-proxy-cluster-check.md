# A starting proxy served calls that name another cluster

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** `Range`, `Renew` and `Watch` with a foreign `quorate-cluster-id` succeeded if they arrived before the proxy's first probe.

**Cause.** The check at a call's arrival passes while the cluster is unknown, and is outdated after a move to a restored one. Batches and the feed carry no metadata, so no replica checked again.

**Fix.** Each batched read and renewal is checked against the header of its response. A renewal that arrives before the first probe waits for it, so that it extends no foreign lease. Each change of the cluster ends the watch and keepalive streams that name another, before the new upstream is used.

**Rejected.** Refusing such calls until the first probe would fail the workers that reconnect to a restarted proxy, and would not cover a move.

**Cost.** One lookup of metadata and one comparison of strings per batched read or renewal.

**Test.** `TestCallsThatWaitForProxysClusterAreRefusedIfTheyNameAnother`.
