// Package monitor serves a replica's Prometheus metrics at /metrics and its read-only page at /ui.
//
// Only request and fsync latencies are recorded as they occur. Everything else is read when it is requested.
//
// # Paths
//
// Every replica serves these paths on its client port, with that port's TLS settings. `--listen-health HOST:PORT`, on a
// replica or a proxy, also serves /livez, /readyz, /health and /metrics without TLS, and nothing else. Its /livez
// answers while the replica loads its data.
//
//   - /readyz. Answer: 200 if a linearizable read succeeds and the disk is not stalled, otherwise 503 and the reason.
//     With authentication enabled: Open.
//   - /health. Answer: The same, in etcd's JSON form. ?serializable=true skips the read. With authentication enabled:
//     Open.
//   - /livez. Answer: 200 while the process serves. Use it for restarts, and /readyz for routing. With authentication
//     enabled: Open.
//   - grpc.health.v1.Health. Answer: SERVING when /readyz is 200. With authentication enabled: Open.
//   - /metrics. Answer: Prometheus metrics. They contain no keys or values. With authentication enabled: Open.
//   - /ui. Answer: A read-only page. With authentication enabled: The verdict and the members are open. The rest needs
//     the root role.
//
// # The page
//
// Open http://127.0.0.1:2379/ui on any replica, also one that has no quorum or has not joined. It shows the verdict,
// the members, the cluster's request rates and this replica's latencies (up to two minutes), the 50 locks with the most
// waiters, and the watchers that lag. If the replica stops answering, the page turns gray and shows the age of its
// data. A search puts the lock of that exact name first, with all its waiters. Measure shows the tables of `du`, and
// those of `top` for this replica.
//
// With authentication enabled, the page asks for a password unless the browser's client certificate names a user with
// the root role. A password needs a quorum; a certificate does not.
//
// # Metrics
//
// Each name begins with quorate_. The usual go_* and process_* metrics are there too.
//
//   - request_duration_seconds{method}: Successful Range, Put, DeleteRange, Txn, Compact, LeaseGrant, LeaseRevoke and
//     Coordination calls, from arrival to response. It includes the calls of the JSON gateway and of the Lock and
//     Election services. Renew omits the calls through proxies. The method Probe is the read barrier that each proxy
//     requests.
//   - request_failures_total{method,code}: Failed calls of those methods. ResourceExhausted is a refusal for overload
//     or the quota; Unavailable is a timeout or a missing leader.
//   - cluster_spares, spare_replacement_pending: The spares that serve; whether this leader counts down to a
//     replacement.
//   - member_slow{member}, cluster_critical_zones: The warnings.
//   - restore_delay_seconds: The time for which a restored cluster still refuses new locks and leased keys.
//   - rollback_refusals_total: Probes of proxies and packages that had seen a revision which the cluster lacks. Any
//     value above 0 is an alarm.
//   - quorum_delay_seconds: Round trip from this replica to the nearest majority, or a penalty for packet loss or
//     stalls if that is higher.
//   - cluster_health{state}, cluster_failure_tolerance: The verdict, as seen from this replica. While all members are
//     connected, it can be 10 s old.
//   - certificate_expiry_timestamp_seconds{flag}: The expiry of each certificate and CA in use.
//   - wal_sync_duration_seconds: A WAL write and its `fdatasync`.
//   - has_leader, is_leader, leader_changes_total, raft_term: Elections.
//   - is_available: A read barrier succeeded within three election timeouts.
//   - is_verified: The disk is known to be current.
//   - raft_commit_index, raft_applied_index: Their difference is the backlog of apply.
//   - peer_connected{peer,peer_id}: The connection to each other member.
//   - peer_healthy, peer_lag_entries: Replica lag. Only the leader reports them.
//   - watch_streams, `watchers`, watch_events_total, watch_responses_total: Watch load.
//   - watchers_lagging, watch_max_lag_revisions, watch_max_delay_seconds: Watchers that catch up or are stalled, and
//     how far the last one is behind.
//   - watch_cut_offs_total{reason}: `compacted` or `resync`.
//   - `leases`, leases_expired_total: Cluster-wide, so aggregate with `max`.
//   - leases_extended: 1 while an overload extends renewals and defers expiry. Cluster-wide.
//   - queue_waiting_items, queue_claimed_items, queue_waiting_workers: The sums over all work queues. Cluster-wide, so
//     aggregate with `max`.
//   - queue_completed_items_total, queue_returned_items_total, queue_dead_letters_total: How claims ended. Each replica
//     counts all of them.
//   - lock_holders, lock_waiters: Contenders of the Coordination, Lock and Election services, workers included.
//     Cluster-wide, so aggregate with `max`.
//   - lock_wait_seconds: Sum and count of the times until a grant. Every replica counts every grant.
//   - lease_renewals_total: Renewals that this replica received.
//   - large_read_time_slices_total: Work of large reads, in slices of about 1 ms.
//   - `revision`, compact_revision, `keys`: The store.
//   - store_live_bytes, store_quota_bytes, store_history_bytes, store_allocated_bytes: Memory.
//   - info{version,cluster_id,member_id}: Always 1.
//
// Histogram buckets double from 31 µs to 16 s. A proxy exports the watch and process metrics, and these:
//
//   - proxy_is_available: 0 while it fails calls because it has no upstream.
//   - proxy_requests_total: Reads, writes and renewals forwarded in batches.
//   - proxy_late_requests_total, proxy_hedged_requests_total: Requests that took much longer than usual; those also
//     sent to a second upstream.
//   - proxy_refused_calls_total: Calls refused because of overload.
//   - proxy_window_cost, proxy_queued_cost: The work that may be in flight, and the work that waits for it, in the same
//     unit.
//   - proxy_upstream_connections_total: Upstream connections that it has used.
//   - proxy_info{version}: Always 1.
package monitor
