// Package lockcheck has the clients and the checkers of locks that the simulator and the fault suite share.
// The checkers read only what clients sent and received, and use no code of the state machine.
//
// # Locks
//
// test/lockcheck has clients and checkers that the simulator and the fault suite share. They follow docs/locks.md, and
// use no code of the state machine.
//
//   - Contender: Sends every call of the Coordination service, for four names on two leases. It resolves unknown
//     outcomes by epochs, and extends its deadlines by loss revisions. Once it is marked or abandons a lease, it works
//     until its deadline.
//   - Try-lock, client key: Contends for the same names.
//   - Breaker: Breaks locks with notice. On one name it also breaks them at once, deletes keys and ranges, moves
//     contenders and overwrites NAME.
//
// In the simulator, their requests and responses are also lost, or arrive after the client's timeout.
//
//   - lock-exclusion: Holders overlap neither at a revision nor in real time. No key is deleted before its holder's
//     release or deadline, except without notice.
//   - `fencing`: Tokens grow from holder to holder, and only a holder passes the fence.
//   - arrival-order: Only the oldest contender is granted, and no try-lock passes a waiter of Acquire.
//   - `grants`: No other change precedes a grant that is due. A grant or a mark keeps the value and the lease.
//   - orphaned-locks: An Acquire or Proclaim runs at most once, and neither after a failure nor after RaiseEpoch. No
//     guard outlives its holder.
//   - lock-responses: Each response and listing shows the state at its revision, and those revisions follow real time.
//   - loss-revision: A renewal reports every earlier mark, deletion or move that its lease did not request.
//
// The simulator has no Wait, no calls of etcd's Lock service and no auth; the fault suite has them. Neither reaches a
// backlog of grants, or a range delete of thousands of keys, which the tests of internal/state/fsm cover.
//
// # Other primitives
//
// Here the contenders also take shares, groups, any name of a set and jobs. Further clients submit items repeatedly,
// arrive at a barrier and add to a counter. The breaker's range deletes cover one of two queues. After the faults, one
// worker empties the queues. The checkers of locks apply, except loss-revision and that of epochs.
//
//   - `capacity`: The holders of a name fit together, at each revision and in real time.
//   - `groups`: The contenders of a group have one state at each revision.
//   - any-lock: A waiter gets a name of its set that has no contender and no try-lock.
//   - `claims`: An item has one claim at a time. Its token and attempt grow, up to max_attempts.
//   - `jobs`: An item is added once, and ends by the completion of an intact claim or as a dead letter. Each success
//     took effect, and no refusal did.
//   - `barrier`: Generations open in order, each at its third distinct participant. Each response shows the arrivals at
//     its revision.
//   - `counter`: Each change is that of one call, which returns that sum.
package lockcheck
