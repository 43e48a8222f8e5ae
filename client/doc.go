// Package client provides locks, semaphores, work queues, elections, barriers, counters, sessions and a cache.
// It needs Quorate 0.5 or later.
//
// A Lock's context ends before another holder can start, a call that fails leaves no lock
// behind, and a Client leaves a server that is slow or has stopped answering in under a second.
//
// It behaves as follows. docs/go.md introduces it with examples.
//
// # Locks
//
//   - Context(): Run the protected work under it. The context that is passed to Lock limits only the wait.
//   - `Commit(ctx, operations...)`: A transaction that applies only while the lock is held, or ErrLockLost. Without
//     operations, it confirms that the lock has been held since its grant.
//   - Token: The fencing token, for other systems. A transfer keeps it, so all holders of a lock that is transferred
//     send their Tenure instead.
//   - Unlock(): Call it when the work has stopped: it releases the lock at once. After an error, the lock is released
//     when its lease expires.
//   - `Transfer(ctx, lease)`: Unlock that passes the lock, with its token, to a successor. That creates a session,
//     sends the holder its GetLease(), and calls the session's AdoptLock or AdoptJob.
//
// A lock excludes every form of lock with its name, and other locks of the same client. Its key holds Config.Owner,
// which `quorate locks` shows. With auth, it needs read and write permission for the key NAME and the prefix NAME/.
//
// Locks need cluster version 5. Taking a free lock is one commit, and so is each handover. The key NAME stays free for
// data without a lease.
//
// A client's locks share one lease, so thousands of them cost one renewal. Concurrent calls for one name, queue or set
// of LockAny take a lease each. GetLease and DeferRevocation move a lock to a lease of its own, which Unlock revokes. A
// user who loses the permission for one lock's key loses all locks of that lease.
//
// Time since the last confirmed renewal was sent:
//
//   - 20% of the granted TTL (Config.TTL, 10 s by default): Renew.
//   - 70%: The context ends with ErrLeaseUnconfirmed. A call that still waits keeps its position, unless its lease has
//     expired.
//   - 100%: The earliest time at which another holder can start, even if the cluster answers again before. The lock is
//     released, unless DeferRevocation was called.
//
// A renewal confirms a lock only if the lock was intact at that moment, so a holder whose watch is stuck or denied also
// stops in time. On systems other than Linux, these times may omit a suspension of the host.
//
//   - `lock --break`. Cause of the context's end: ErrLockLost. The next holder starts: At Unlock, or at 100%. Until
//     then, Commit can save a checkpoint.
//   - A put of a key of the lock with another lease or none. Use Proclaim instead. Cause of the context's end:
//     ErrLockLost. The next holder starts: At Unlock or at 100%, or when that other lease ends.
//   - A deletion of the key, or a revocation of its lease. Cause of the context's end: ErrLockLost or ErrLeaseEnded.
//     The next holder starts: At once.
//
// While a client holds or awaits other names, a lock's watch lasts 0.2 s beyond its release, and the client's next lock
// of that name takes it over. Such a grant costs three events instead of one, but no creation and no cancellation.
//
// At a server's limit of watches, a holder lists its lease's locks twice a second, and a call that has to wait fails
// with that limit's error.
//
// With Config.ReleasesAtExit, the locks of a process that has died pass on at once.
//
// # Work queues
//
//   - Submit, SubmitFenced: Adds up to 128 items, exactly once also across failovers. The second needs locks to be
//     held, or returns ErrFenceFailed. An item with your own ID costs one more read. Set the queue's MaxAttempts and
//     DeadLetterPrefix before.
//   - Work, WorkSuspendable: Runs one job at a time, so call it from several goroutines. If the handler has not called
//     Complete, nil completes the job and an error releases it. A denied permission or a full quota stops the worker.
//   - Claim, TryClaim: One Job, or ErrNoJob. A job is a Lock with an item and its Attempt.
//   - Complete, CompleteFenced: Deletes the item and applies puts and deletes, once for each item. The second also
//     needs other locks to be held, or returns ErrFenceFailed.
//   - Release: Returns the item. It does nothing after Complete. A canceled Claim is no attempt, and neither is
//     ReleaseUnused, or a job of Work that its context or Close interrupts.
//
// Complete resolves a lost response by itself. It returns ErrOutcomeUnknown only if its context ends first, or the
// lease has lost a key meanwhile. The job has then been completed as a whole, or runs again.
//
// # Failover
//
// A client uses one connection, to a random endpoint, and keeps a spare one. When a request is late, it compares the
// two by linearizable reads, and moves if the other is much faster. It thus leaves a frozen, cut-off or slow server,
// usually within a second, and stays while the whole cluster is slow. The other connection may go to the same endpoint,
// so that can be a load balancer, or a name with several addresses. A move repeats reads, the commands of locks and
// numbered writes at once. Other writes wait 0.5 s for a silent server, and then fail with ErrOutcomeUnknown. A call
// that a move has interrupted is not interrupted by the next one, so a large response also arrives over a narrow link.
// If its second server freezes too, it waits up to 15 s.
//
// If an endpoint is a replica's advertised address, the client also uses the members that join or become voters later.
//
// Renewals have a connection of their own, so they do not wait behind the client's large responses. One that is late by
// 10% of the TTL, or up to 25% after slow answers, is also sent on the main connection, and then to other endpoints.
//
// A slow cluster gets few handshakes. The spare and the renewals' connection are opened in advance only after a read
// that took under 0.1 s, and each connection that is opened for a late answer doubles the wait for the next.
//
// Reads and the commands of locks are sent again. A delayed copy has no effect, so a Lock call that returned an error
// cannot take the lock later.
//
// GetStream is sent again until its first response has arrived. Proclaim is sent again only if the key's history shows
// that it was not applied.
//
// A Put, Delete, Txn, Commit or Add that goes to a replica has a number, under which the cluster executes it once. It
// is sent again until its outcome is known or its context ends. Each concurrent write needs a write session, which costs
// one commit and ends after 10 idle minutes. A write has no number if it goes to a proxy, before cluster version 5 and
// for up to a minute afterwards, or beyond 1,024 concurrent writes of a client or 32,768 sessions in use. It is then
// sent again only after a refusal, which proves that it was not executed.
//
// If a write may have been executed, its error is ErrOutcomeUnknown. That also matches the error of an ended context,
// but never that context's cause, such as ErrLockLost.
//
// # Another cluster
//
// A client belongs to the cluster that answers it first, and checks the cluster ID of each connection and each
// response. It ignores an endpoint of another cluster. Each request also names the cluster, so a replica or proxy of
// another one refuses it. It changes clusters only if its own does not answer and most endpoints belong to one that was
// restored from it. Its sessions, locks and watches then end with ErrClusterChanged, waiting Lock calls queue again,
// and caches list their keys again. Calls that need a lock or a new leased key wait for the end of the restore delay,
// also TryLock.
//
// It never follows any other cluster: calls wait for its own, and their error names both IDs. Create a new client to
// use that cluster. ListClusterIDs returns the IDs of its cluster's ancestors, followed by its own.
//
// If its cluster was rolled back below a revision that the client has seen, everything ends and every call fails with
// ErrHistoryRolledBack, until a restored cluster takes over.
//
// # Cache
//
// A cache always shows the exact state of its prefix at one revision. It resumes after a failover, and lists the keys
// again after a compaction, even if that takes longer than the history lasts. Get reads one key, and GetSnapshot copies
// all of them, with a channel that is closed at the next change.
//
// GetStatus returns the revision and IsCurrent, which is true if the cache has every change that is older than 3 s. To
// know that, each cache makes one linearizable read a second, and compares the revisions. Use the client's Get where a
// read must be linearizable itself.
package client
