// Package audit logs administrative actions, large deletes, broken locks and refusals at a limit.
//
// # Format
//
// The replica that serves a call logs it, so collect the logs of all replicas. No line holds a password, an auth token
// or a value.
//
//	level=INFO msg=audit action=auth.grantRole user=root host=10.1.0.4 via=10.0.8.1 targetUser=host17 role=workers
//	level=WARN msg="refused at a limit" action=Put user=host17 host=10.1.0.17 via=10.0.8.1 error="etcdserver: too many requests" count=5120
//
// These actions are logged:
//
//   - auth.*, quota.set, member.*, upgrade.finalize: Each change to users, roles, permissions, revocations, quotas, the
//     auth switch, members, the leader or the cluster version.
//   - kv.delete: Each request that deletes 100 keys or more, with their number, its first range and the `revision` for
//     `quorate undo`. A lease's revocation has its first key. Every replica that applies the request logs it, and the
//     one that answers adds `host` and `via`. A start logs it again with replayed=true, until a snapshot covers it.
//   - lock.break: Each Break, with its `lock` and fencing `token`. wasHeld=false means that it found no such holder.
//     Every replica that applies one with a holder logs it, as for kv.delete.
//   - snapshot.save: Each backup, when it ends.
//   - recover.trustDisk: Each trust-disk, with the Unix user ID. For a stopped replica, the command prints the line.
//   - A method, such as Put: A unary KV, lease or Coordination request that is refused for overload, the quota or its
//     size.
//
// `via` is the address of the connection, and `host` the origin that it reports. A failed call has an `error`; after a
// timeout it may still have taken effect. Refusals, and failed calls of users other than root, give one line per kind
// of error every 5 s. `count` is the number of refusals since the previous line.
//
// Audit lines are written at every --log-level. A process never waits for the reader of its log. It queues 4 MiB, drops
// further lines, audit lines included, and then logs their number.
package audit
