# Two holders, and lost healthy locks, behind etcd's grpc-proxy

**Found by** a tester (a model) that wrote none of the code.

**Symptoms.** Without a fault, locks of both packages ended as unconfirmed at TTLs of 2, 3 and 5 s, and in some runs at 9 and 10 s.
If the link from etcd delayed two responses by 8 s and was then cut, the command of `lock --ttl 30s` ran for 5 s beside the next holder.

**Cause.** grpc-proxy renews a lease by itself, every third of the TTL rounded up to 0.5 s, and answers all waiting requests when a response of etcd arrives.
The packages counted from when their request was sent. That can be a period before etcd's renewal, or any time after it.

**Failed attempt.** Repeating an unanswered renewal every 10% of the TTL kept all healthy locks, but one delayed response then sufficed for two holders.

**Fix.** Behind grpc-proxy, each response is followed by `LeaseTimeToLive`, which it forwards. The deadline counts from that call's send time and its remaining TTL.
A renewal of lease 0 identifies grpc-proxy: it answers with TTL -1, and etcd with 0.

**Result.** With one or two delayed responses, the command ends 4 s before the next holder starts. Healthy locks of both packages held for 30 s at TTLs of 4, 5, 6, 9 and 10 s.

**Cost.** Before its first grant, a client makes [one call that tells Quorate from etcd](etcd-restore.md#a-revision-that-has-caught-up). On etcd, one renewal for each connection. Behind grpc-proxy, one call for each renewal, which Python makes sequentially.

**Limits.** The remaining TTL is rounded down to seconds, so healthy locks behind grpc-proxy need a TTL of at least 4 s. A client that has identified its cluster as Quorate does not look for grpc-proxy among its other endpoints.
A probe for each connection would close that, but adds a call to the first renewal after every failover. It has not been tried.
`TestKnownIssueShortSessionEndsBehindGRPCProxy` and `TestKnownIssueSessionTrustsGRPCProxyAfterFailoverFromQuorate` show the two limits.

**Tests.** `TestSessionThroughGRPCProxyCountsOnlyExecutedRenewals`, `test_session_through_grpc_proxy_counts_only_executed_renewals`.
