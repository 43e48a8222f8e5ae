# Lock and Campaign calls are recorded and granted in apply

**Problem.** In release 0.4 the process that served a call inferred everything from keys. It followed the whole queue to find out who held the lock, and
calls with one lease took turns at rewriting their key, so that a failed one could guess by a timer of 800 ms whether another still waited.
Six tests showed where that guess fails: a paused process or a slow election lost a key that was in use, and a removed replica, a stop of all replicas or a shutdown with
thousands of waiters left keys behind. A call also had several goroutines and two watches.

## Design

- `Join` creates or shares the key, and records the call on it (`state/lockcall`). `Leave` removes calls. Apply deletes a key when its last call has left.
- **A success writes nothing.** The call just never leaves, which keeps the key from every other call's failure. So a handover is one commit.
- A key has a record only if a call created it. A stock transaction or a put changes its `CreatorID`, after which no failed call deletes it.
- `Leave` carries the process's random secret instead of the caller's credentials, which may have ended. The log has only its hash.
- The death of a process is established, never timed. A replica drops its member's earlier processes after its first read barrier, and the entry that removes a member does so too.
  A proxy holds a `flock` on a file with its secret, so its successor learns of its death from the kernel, also long after `--replace`.
- A waiter is a state machine on the raw handlers of its process, with one watch of its own key under its own credentials. `Coordination.Wait` is the same without `Join` and `Leave`.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| A late `Join` of a dead process | A tombstone per process, which no rule can ever delete safely | `Join` names a registration. An unknown process gets a new one and must repeat the request, which a dead one does not. The cost is one more commit for a process's first call |
| A late `Join` of a failed call | Raising the process's epoch at each such `Leave`. By reasoning, not by measurement: it rejects all of its `Join`s in flight, so a storm of timeouts could starve the healthy calls | Reject call numbers up to the highest that has left. Only a `Join` that a later call's `Leave` has overtaken is repeated |
| Removing the records of deleted keys | A hook in the deletion. It was the first plan, but after a large range delete it runs at another time on each replica, and the limits depend on the records | A sweep of two records per new key and four per millisecond of log time |
| Which keys a stop keeps | Deciding for all calls in the stopping entry, which is unbounded work | Paced, against the revision of the stop. A key that is granted while it is in the backlog is deleted, because its caller cannot have been told |
| A stop at a clean shutdown | It would keep a key that was granted between the call's failure and the stop, and wait 3 s without a quorum | The failed calls leave by number, 65,536 per request |
| The confirming read | Counting the `Join` as one: a follower that pauses just after it would then grant a lock whose lease has ended | Each process predicts its next waiter per name, and reads early if handovers are under 25 ms apart. A wrong prediction costs a read |
| Cluster version 4 | Telling which existing key an earlier call created, which the store does not reveal | A call withdraws only the key that it created itself. The key of two failed calls can stay |

## Results

`quorate-bench run-local --repeats 3 --replicas 1 --topology direct -- queued-locks --lock-client service ...`, with TLS and auth, alternating with release 0.4.
The replica and the generator shared three cores of a busy machine, so the rates are low. A grant is one `Lock` and one `Unlock`. Each cell is the range of three runs.

| Workload | Release | Grants/s | Replica's CPU per grant (µs) | Events per grant | Memory per contender (KB) |
|---|---|---|---|---|---|
| `--locks 1000 --waiters 7 --hold 100ms` | 0.4 | 4,300-4,850 | 423-480 | 2 | 32 |
| | 0.5 | 8,240-8,650 | 106-122 | 1 | 3.2 |
| `--waiters 100` | 0.4 | 1,170-1,450 | 703-721 | 2 | |
| | 0.5 | 1,720-2,050 | 278-380 | 1 | |
| `--waiters 10000 --clients 1000` | 0.4 | 860-1,160 | 1,049-1,159 | 2 | 29 |
| | 0.5 | 1,640-1,730 | 329-411 | 1 | 3.5 |

The target of 60 µs is missed by half. The profile of the first workload is flat: system calls are 21% or more, apply 18%, the watch hub 11%, allocation 9%, and generated protobuf codecs 10%.
A single lock cannot batch, so its figures are mostly those of two commits per grant, the release and the next `Join`. The gain of the early confirming read was not measured by itself.

The first workload ends by canceling all 7,000 waiters at once, and 3 of 7 such runs left 4 to 41 keys. An instrumented run left 31, and exactly 31 calls had been answered with a success that
crossed their cancellation. Release 0.4 has the same race, but showed it in none of 4 runs.

## What remains

Fixes for the [first](canceled-lock-call.md) and the [third](lock-call-of-killed-process.md) of these were built and [undone](confirmed-lock-deleted.md).

- A success that crosses its cancellation leaves a granted key. A reset after the response does not prove that the client has not read it, so deleting the key could give two holders.
- A killed process that never returns leaves its keys until their leases end. Nothing can tell it from a paused one.
- A key that is granted between a process's death and its restart stays, because its caller might have been told.
- A call of cluster version 4 or of a 0.4 proxy that shares a key with a recorded call can still delete it while both wait. The recorded call then fails.
- A failed call no longer deletes a key that a plain put created. That was how tests imitated an earlier call, and they now make one.
  `TestLockThatLosesAccessAfterAdoptionLeavesQueue` asserted such a deletion, and became `TestFailedCallKeepsKeyThatNoCallCreated`.
