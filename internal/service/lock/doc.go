// Package lock implements etcd's Lock and Election services, and Coordination.Wait.
//
// Package layout defines their keys. The create revision of the holder's key is its fencing token.
//
// Apply grants the locks and records the waiting calls (package lockcall). The services call the other
// handlers of their process with the caller's identity, so the caller's permissions apply.
//
// It gives the calls of etcd's Lock and Election services these results.
//
//   - The lock is free: Success after one commit. The first call that a replica or proxy serves takes two.
//   - The predecessor leaves: Only the next waiter wakes. It succeeds once a recent linearizable read has found its
//     key.
//   - The waiter's lease ends or its key is deleted: The error `mutex: session is expired`, at once.
//   - The same lease calls again: The key keeps its position and its token. A Campaign sets the value once, when it
//     arrives.
//   - The key `NAME/<lease ID in hex>` exists as data, with another lease or from Acquire, or one transaction created
//     it and another contender: FailedPrecondition. The key is unchanged.
//   - The cluster was restored, and grants no lock yet: The call waits.
//   - No lease or no name: InvalidArgument.
//   - The process is overloaded, the call exceeds its client's share of the memory or the watch limit, or 256 calls
//     wait on its key: ResourceExhausted. A queued waiter is not refused.
//
// The services do not renew the lease: keep it alive while waiting and while holding. A waiting call keeps its auth
// token valid. With authentication, the caller needs read and write permission for the prefix NAME/.
//
// The leader of an election is the holder of its lock. While the first contender waits for a try-lock, there is none.
// Proclaim changes the leader's value, and fails for a waiting or broken contender. Leader reads the value, and Resign
// deletes the key. Observe streams every leader and value in order. If the history no longer has a change that it may
// have missed, it fails with etcd's compaction error.
//
// # Failed calls
//
// The cluster records each Lock and Campaign call on its key, and deletes the key when the last of its calls has
// failed.
//
//   - The call is canceled or times out, the outcome of its write is lost, its caller's access ends, or its replica or
//     proxy shuts down: Deleted, granted or not. Without a quorum, deleted when that returns.
//   - Its replica or proxy is killed, or stops without a quorum: Deleted when that process starts again, unless it has
//     been granted by then.
//   - Its replica is removed from the cluster: Deleted, unless it has been granted.
//   - The success is lost on its way or crosses the cancellation, or the process never returns: Stays until its lease
//     ends.
//
// A restarted proxy learns of its predecessor from a file beside its session file, so a new container without that file
// leaves the keys. The calls of a proxy that --replace has replaced go on, and are dropped only if it dies.
//
// A key stays while another call with the same lease waits on it or has been granted the lock. No failed call deletes a
// key that a client has created or written, or that etcd's `concurrency` package has taken.
//
// A client cannot tell these causes apart. After an error, call again with the same lease, or revoke the lease. The
// packages and the CLI use the Coordination service, and handle every case.
//
// # Cluster version 4
//
// At cluster version 4, the Coordination service fails with REASON_UPGRADE_NOT_FINALIZED, except for Renew. Use the
// packages and the CLI of release 0.4.
//
// Lock and Campaign work. Calls that start at version 4 or pass through a proxy of release 0.4 are not recorded, also
// after `upgrade finalize`: their own process deletes the key, so a kill leaves it. If two such calls share a lease,
// the failure of one can cost the other its position, and the key can outlast both.
//
// Data from before cluster version 4 can hold contenders that a put has moved to another lease. docs/migration.md says
// how an upgrade or an import treats them.
package lock
