// Package api serves etcd's KV, Lease and Watch services, the Coordination service and the methods for proxies on a
// replica. It routes their requests to package executor, and holds the state of their streams.
//
// # Differences from etcd
//
//   - KV Range: keys_only returns the lease, which etcd 3.7 omits. The limit applies after the sort, also without a
//     sort order. Ties in a sort are in ascending key order. A response above 1 GiB fails with ResourceExhausted.
//   - KV RangeStream: Chunks are about 192 KiB. Any sort target other than the key is Unimplemented.
//   - KV Put: The quota counts current keys, values, leases, users and roles only. Transactions and leases have limits
//     that etcd lacks. Puts work again as soon as there is room.
//   - KV Txn: A comparison with an unknown target or result, or with a nonzero operand of another target, is
//     InvalidArgument; etcd ignores that part. At most 16,384 comparisons and operations over all nesting levels. One
//     without writes is a read, also when nested. One that takes over the key of a Lock call writes it again, although
//     its comparison fails.
//   - KV Compact: `physical` does not wait. The history is also compacted automatically, to --history-size.
//   - Watch Watch: See the next section.
//   - Lease LeaseGrant, LeaseRevoke: Elections and restarts do not reset a TTL, and time without a quorum is not
//     charged.
//   - Lease LeaseKeepAlive: A renewal is acknowledged after it commits. A replica that is cut off for 1.5 election
//     timeouts ends a stream that has a request with `unhealthy cluster`.
//   - Lease LeaseTimeToLive, LeaseLeases: Linearizable. Keys are sorted.
//   - Lock Lock: header.revision is the key's create revision, which is the fencing token. A call without a lease or
//     name is refused. A waiter fails as soon as its key is deleted. Other keys under NAME/, such as nested locks, do
//     not block it. A repeated call writes its key again.
//   - Election Campaign: As Lock, with the token in leader.rev. It confirms its key before it succeeds.
//   - Election Proclaim: The key keeps its lease, whatever the request names.
//   - Election Observe: It reports every leader and value in order, or fails with the compaction error.
//   - Cluster MemberAdd, MemberUpdate: A member has exactly one peer URL. A cluster of one replica cannot grow: back it
//     up and restore it.
//   - Cluster MemberRemove, MemberPromote, MemberUpdate: A change that would lose the quorum fails with
//     FailedPrecondition and the reason.
//   - Cluster MemberList: URLs have the scheme of the replica that answers. A proxy reports its own client URL for each
//     member.
//   - Maintenance Status: dbSize is the store's memory, and dbSizeInUse the size of the current keys. `errors` says why
//     a replica does not serve.
//   - Maintenance Alarm: NOSPACE is reported while the quota is exceeded, and needs no disarming. Activation is
//     Unimplemented. There is no CORRUPT: a diverged replica exits.
//   - Maintenance Defragment: It does nothing, because memory is reclaimed continuously.
//   - Maintenance Hash, HashKV: The hash covers the keys at one revision and does not depend on compaction. It is
//     comparable only between Quorate replicas.
//   - Maintenance Snapshot: The file is for `quorate snapshot restore`, not `etcdutl`.
//   - Maintenance Downgrade: Unimplemented.
//   - Auth Authenticate: A token lasts --auth-token-ttl, and only a use in the second half of that time extends it. It
//     survives restarts and unrelated changes, so `revision of auth store is old` never occurs. There is no JWT. A
//     login that may be retried fails with Unavailable and `quorate: retry the login`, because etcd's Go client ends
//     its watches after etcd's own texts.
//   - Auth AuthEnable, AuthDisable, AuthStatus: While it is enabled, an empty Txn needs credentials too, and a
//     certificate that names no user is denied everything.
//   - Auth UserAdd, UserChangePassword: A password above 72 bytes is InvalidArgument. A user without a password gets
//     `authentication failed`.
//   - Auth RoleAdd, RoleGet, RoleList, RoleDelete, RoleGrantPermission, RoleRevokePermission: A revocation also ends
//     open watches. An empty range needs permission for its key only.
//   - Health Check, List, Watch: NOT_SERVING while a linearizable read fails.
//
// Any call can fail with `too many requests` under overload, before it is proposed. A replica whose disk is not known
// to be current answers Unavailable with the text `there is no connection available`, which etcd's Go client retries on
// another endpoint, for writes too.
//
// # Differences from etcd's watches
//
//   - Start revision 0. etcd: The member's revision, which may be old. Quorate: A linearizable current revision.
//   - header.revision of `created`, and during catch-up. etcd: The member's revision. Quorate: The revision through
//     which the watch is complete. For `created` with a start revision it is one less than that, also in the future.
//   - The watch falls behind. etcd: Cut off only by compaction. Quorate: Also cut off when it is behind by
//     --watch-stall-timeout, with compact_revision set to the first undelivered revision.
//   - Number of watches. etcd: No limit. Quorate: Package watch lists the limits.
//   - A client that requires a leader starts a watch during an election. etcd: `no leader`. Quorate: It waits. `no
//     leader` follows after three election timeouts, and for other calls after 1.5.
//   - The replica is cut off. etcd: Silence, unless the client requires a leader. Quorate: Unavailable after three
//     election timeouts, so the client resumes elsewhere. Over JSON the watch also stays open.
//   - Progress request while a watch is behind. etcd: Dropped. Quorate: Answered once the watch has caught up.
//   - Progress request while a watch starts in the future. etcd: Dropped. Quorate: Answered once the revision before
//     that start exists, or that watch is canceled.
//   - progress_notify. etcd: Every 10 minutes. Quorate: Every --watch-progress-interval, 10 s by default.
//   - prev_kv when one transaction changes a key twice. etcd: The value before the transaction. Quorate: The value
//     before the event.
//
// As in etcd, a watch that starts at the compaction revision gets that revision's events without prev_kv.
package api
