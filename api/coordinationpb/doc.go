// Package coordinationpb has the messages and gRPC stubs of Quorate's Coordination service. See coordination.proto.
//
// docs/locks.md and docs/queues.md introduce the concepts. The service follows these rules.
//
// # Contenders
//
// A key that is created as `NAME/<ID of its lease>` is a contender for NAME. Other keys under NAME/ are not, so `jobs`
// and jobs/nightly are independent locks. The exception is etcd's `concurrency` package, which waits for every older
// key under NAME/.
//
// The cluster grants a contender of Acquire, Lock or Campaign in the commit that deletes its predecessor. The grant is
// a put of the key that keeps its value, so a handover costs one commit and one watch event at any queue length. If the
// contender's user has lost its permissions by then, the contender is deleted instead. From cluster version 6, one
// that arrived before `auth enable` is granted, and holds the lock while a permitted user renews its lease.
//
//   - Waiting: An older contender or a try-lock delays the grant.
//   - Granted: It holds the lock.
//   - Broken: It holds the lock, but has been told to release it.
//
// A contender keeps its position until it is deleted, also if a put moves it to another lease, as Proclaim after
// concurrency.ResumeElection does. A put without a lease makes it permanent. `quorate locks` lists it with `no lease`:
// delete the key to release the lock.
//
// # Transfers and tenures
//
// Transfer keeps a contender's token, and writes its key. A holder's tenure is the mod revision that the key has when
// the holder learns of its grant or transfer, so it grows from each holder to the next. A client that creates its own
// key gets no grant, and takes the revision of the read that shows it as the holder.
//
// A fence on the create revision passes for both holders. So compare the mod revision in a transaction, and set
// max_mod_revision in a Fence. One key of a group suffices. Proclaim, a mark and a move between the holder's own leases
// also raise the mod revision: if the key then has the same token and one of those leases, and the holder has begun no
// transfer to a successor, it repeats the write with the new revision.
//
// No failed Lock or Campaign call deletes a key that Proclaim or Transfer has written.
//
// # The key NAME
//
// A lock does not write the key NAME, so that key can hold the data which the lock protects. It matters only if it has
// a lease:
//
//   - A try-lock holds NAME: A Coordination contender waits until NAME is deleted or loses its lease.
//   - A try-lock is attempted while a Coordination contender holds the lock: The cluster first creates NAME as a guard,
//     with the holder's lease and the holder's key as its value. The try-lock then fails as usual. The guard ends with
//     the holder's key.
//   - Any other write would attach an unleased NAME or the guard to another lease than an exclusive holder's, while a
//     Coordination contender holds or awaits the lock: FailedPrecondition, with REASON_LOCK_IN_USE.
//
// # Semaphores and shared locks
//
// A contender of Acquire with a `share` takes a part of its name. It is granted when it and all earlier contenders fit,
// so a heavy or exclusive one is never overtaken.
//
//   - Absent, and every other form: Exclusive.
//   - `{"capacity": N, "weight": W}`: Takes W of a semaphore's N. The default weight is 1.
//   - {}: A shared lock.
//
// These rules apply to shares:
//
//   - A capacity that differs from that of the name's current shares fails with REASON_DEFINITION_MISMATCH, and so does
//     another share for the lease's existing contender.
//   - A name has at most 100,000 holders. Further ones wait.
//   - A share's token fences only against exclusive holders, so give a resource that keeps the highest token only
//     those. A transaction on the key's create revision works for all.
//   - Leader and Observe report the oldest contender if it is granted, although others may hold the name too. Keep
//     shares off an election's name.
//   - etcd's `concurrency` package fails with FailedPrecondition on a lease that has a share of the same name, because
//     it would take that key for its own lock. So it does for a worker's key, and for one that has left the lease.
//
// # Several locks at once
//
// AcquireAll takes up to 128 names, each with an optional share. Its contenders form a group with one token. They are
// granted, marked, transferred and deleted in one revision, so Wait, Release, Transfer and Break take any one of them.
// Groups cannot deadlock unless a holder waits for more. A waiting group keeps its position and its share in each
// queue.
//
// A write fails with REASON_LIMIT_REACHED if it would have to delete over 1,024 members outside of its ranges, and with
// REASON_LOCK_IN_USE if it deletes one member and puts another.
//
// Acquire for a name that the lease has through a group fails with REASON_KEY_EXISTS. A repeated AcquireAll or
// AcquireAny returns the existing contenders.
//
// # Any one lock of a set
//
// AcquireAny waits for one of a set of names, as a contender of `<lowest name>/any-<hex>`. A name that has no contender
// and no try-lock goes to the oldest waiter of all its sets, so Acquire has priority. The grant creates NAME/<lease>
// and sets the waiter's value to NAME, in one revision, which is the token. The two are then a group. Wait returns the
// new contender as `holder`. A waiter is deleted instead if that key exists as data, or its lease is unrenewable. So is
// one whose only name goes to a later concurrency.Mutex, which would wait for it: call again, or use Acquire. While
// older waiters have yet to take the free names, only_if_free fails with etcd's "too many requests": repeat it.
//
// The cluster stores a set once, while it has a waiter or a holder. For a large set, send set_id, and the names after
// REASON_UNKNOWN_NAME_SET.
//
//   - 16,384 names and 1 MiB per set: InvalidArgument.
//   - 32 sets per name: REASON_LIMIT_REACHED.
//   - 64 MiB of sets, counting 2 KiB per set and 128 bytes more per name: REASON_LIMIT_REACHED.
//
// etcd's `concurrency` package on the lowest name waits for the set's older waiters and holders too. For a single name
// use Acquire, or the two wait for each other.
//
// # Breaking a lock
//
// `quorate lock NAME --break TOKEN` and Break give the holder notice, so that the next holder does not run beside it.
//
//   - A Coordination contender with checks_loss_revision, as the packages and the CLI create. Notice: It is marked as
//     broken. The holder sees that in a watch event or in its next renewal. Its key is deleted: At its release, or one
//     TTL after the mark.
//   - Any other. Notice: Its lease becomes unrenewable: renewals return TTL 0. If the lease has unrelated keys, that
//     needs `force`. Its key is deleted: When the lease is revoked or expires.
//
// A contender counts as any other if a put has moved it or a member of its group to another lease, if etcd's
// `concurrency` package has taken it, or if a call without checks_loss_revision has returned it, as to the successor
// of a transfer. If that happens after the mark and its lease has unrelated keys, break it again with `force`.
//
// With `immediately` (--now) the key is deleted at once, and only fencing stops the old holder. A holder without a
// lease can be broken only that way.
//
// # Release at exit
//
//   - Shell. Choice: `quorate lock --release-at-exit`. Processes: `lock` and its guard. With --pid-namespace, nothing
//     can outlive the guard.
//   - Go. Choice: Config.ReleasesAtExit. Processes: The client's own.
//   - . Choice: BindToProcesses of a session or lock. Processes: Up to four of the caller, its ancestors and its
//     children.
//   - Python. Choice: Client(releases_at_exit=True). Processes: The client's own.
//   - Other. Choice: BindLease, repeated with each renewal. Processes: Likewise.
//
// The proxy must see the processes in /proc, so in Kubernetes it needs `hostPID: true`. Otherwise the call fails with
// REASON_PROCESS_NOT_VISIBLE. A proxy holds up to 16,384 bindings, and no more for one process than it has left. It saves
// them, with the callers' tokens, beside its session file. The lease lasts for its TTL if the proxy has restarted without
// those files since the last renewal, or if the caller may no longer revoke it.
//
// # Waiting for a grant
//
// Instead of calling Wait, a client can watch its key from the revision after its Acquire. The event has the state in
// field 20850 of its KeyValue. During an upgrade a proxy may omit that field: after a put event without it, call
// ListContenders. A watch can lag, so such a client must accept a grant only within its lease's own deadline. Wait
// confirms the grant by a linearizable read.
//
// # Unknown outcomes
//
// Each lease has an epoch, and each command names one. A command with an older epoch than its lease's fails with
// REASON_STALE_EPOCH and changes nothing. After a timeout or a lost connection:
//
//  1. Call RaiseEpoch with a higher epoch. The lost command can no longer take effect.
//  2. Call ListContenders for the lease, which shows whether it did.
//  3. Release the contenders that nobody waits for.
//
// A late Acquire thus leaves no contender behind, and a late Release names a token, so it frees no later grant. One
// lease can carry thousands of locks, one per name.
//
// # Noticing a lost lock
//
// Each renewal returns loss_revision: at least the last revision at which a contender of the lease was marked, deleted
// or moved by anyone else. If it exceeds the revision at which you last saw your lock intact, the renewal does not
// extend that lock until ListContenders shows it granted and unmarked. A holder so learns of a loss within one renewal,
// even if its watch is stuck. A LeaseKeepAlive stream has it in field 15. With the metadata `quorate-reject-leases:
// true`, that stream answers a denied lease with TTL -1, instead of ending.
//
// # Work queues
//
// An item is the key NAME/items/<ID>. A worker is a contender, the key `NAME/<lease ID in hex>`, so a lease has one
// worker per queue. The cluster gives the first item, by priority and then age, to the worker that has waited longest.
// An item has at most one worker at any revision, and is completed at most once.
//
//   - Submit: Adds items, if the locks in `fences` are still held. An ID that is in the queue is reported as a
//     duplicate.
//   - Claim: Creates a worker, and returns its job if an item is free. Otherwise call Wait, or watch the worker's key:
//     the grant's value is the encoded Job.
//   - Complete: Deletes the item and the worker, and runs the caller's puts and deletes in the same revision. With
//     claim_next it then repeats the Claim.
//   - Release: Returns the item to its position. With is_unused, the claim does not count as an attempt.
//   - ListQueues: Counts the items and workers of each queue.
//
// A worker can be paused beyond its lease while another one runs the same job. So write results in Complete, or fence
// them with the worker's token, which grows with each claim of an item.
//
//   - The worker's lease ends, its key is deleted, or a backup is restored: The item is returned, and the claim counts
//     as an attempt, because the worker may have started it.
//   - An item is free, and under 30% of the TTL of the first waiting worker's lease remain: That worker has stopped
//     renewing, so it is deleted and gets no job. A live one must call Claim again.
//   - An item is returned after max_attempts claims (10): It moves to dead_letter_prefix + ID. If that key exists, a dot
//     and a number are appended. The prefix is NAME/dead/ by default, after a put of the item, if the submitter has lost
//     its permission, and if its own prefix has reached a quota. Submit fails while NAME/dead/ has reached one.
//   - Transfer moves a worker to a lease: Claim returns it for that lease, which can get no second one.
//   - Break names the worker's token: The worker gets notice, and can no longer complete. The item is returned when the
//     worker ends.
//   - A put or delete changes a claimed item: Complete fails, and a worker with checks_loss_revision is marked as
//     broken. It must call Release.
//   - A delete removes an item that waits: The item is canceled. Delete the prefix NAME/items/ to empty the queue.
//   - A put, `quorate undo` or an import from etcd creates a key under NAME/items/: That is data, not an item. Submit
//     of its ID fails with REASON_KEY_EXISTS: delete the key and submit its value.
//   - The database or a prefix has reached its quota: Submit fails, and so does a Complete whose puts add more than
//     it deletes, with the item and the worker. Workers can still start and empty the queue.
//
// After a delete of more than 1,024 keys, the cluster checks the affected queues at 500,000 items and workers a second.
// Until then ListQueues may count deleted ones, claims that lost only their worker stay, and a Claim may wait although
// an item is free.
//
// Unknown outcomes. To submit exactly once, set since_revision to a current revision, and repeat the same request until
// it succeeds. An ID that has been in the queue since then is a duplicate, even if it is completed. Claim and Complete
// name an epoch. After RaiseEpoch, repeat a Complete whose worker still exists. If the worker is gone and the lease's
// loss revision has not risen, the item was completed.
//
//   - Name, ID, dead-letter prefix: 1,024 bytes each. A name must not contain /items/ or end with /items, and cannot be
//     a lock's or in a stored set of AcquireAny at the same time.
//   - Items of one Submit: 128, within the request limit of 1.5 MiB.
//   - Value of an item, of a Claim: 1 MiB, 16 KiB.
//   - Operations and fences of one call: 128 each.
//
// # Barriers
//
// Arrive counts a participant in one generation, and returns at once. The generation opens when participant_count
// distinct participants have arrived, and stays open. The key NAME/open holds the number of open generations in
// decimal: watch it from the revision after the response until it exceeds your generation.
//
// Generations start at 0 and open in order. A repeated arrival changes nothing, so repeat it after an unknown outcome.
// Set since_revision, or a late copy counts again after a reset. The generation has passed if NAME/open has exceeded it
// at any later revision. An opening and a reset both delete the key NAME/arrived/<generation>/, so watch that key's
// deletion too, and arrive again after a reset.
//
// An arrival has no lease, and counts even if its process has died. Arrivals are keys under NAME/arrived/, which the
// opening deletes. Delete the prefix NAME/ to reset the barrier. A name and a participant have at most 1,024 bytes.
//
// # Counters
//
// Add adds `delta` to a key whose value is a decimal 64-bit integer, and returns the sum. An absent key counts as 0,
// and an existing one keeps its lease. Any other value, or an overflow, fails with REASON_INVALID_COUNTER. As with a
// put, the outcome is unknown after a timeout, and a repeat may add twice.
package coordinationpb
