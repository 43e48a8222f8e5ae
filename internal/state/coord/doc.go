// Package coord holds the queues of locks and elections. A contender is a key on a lease, so most of this package is an
// index of the store. Only each contender's Origin, the groups, the name sets, the backlog of grants and
// Table.RangeLossRevision are state of its own.
// Nothing here is safe for concurrent use, unless it says otherwise.
//
// It grants locks during apply. Package coordinationpb states the rules that clients see.
//
// A contender is a key on a lease, and its record holds its state: waiting, granted or broken. `coord` indexes the
// contenders of all clients by name and by lease, in the order of their tokens, so no command scans a queue.
//
//   - After each write or expiry, apply grants the contenders that now fit, for every name that lost one or lost its
//     try-lock. Each queue keeps the sum of its holders' weights and a cursor at its first waiter. A grant is a put at
//     a revision of its own. Apply writes no contender that a client created itself, unless a Lock or Campaign call
//     joins it.
//   - One command makes up to 128 grants. The others join a replicated backlog, which advances by 128 per millisecond
//     of log time and keeps the leader stamping. Large values count as several.
//   - A grant checks the permissions of the waiter's user again, and deletes the contender if they are gone. It ignores
//     quotas.
//   - After a large range delete, each replica's index holds deleted contenders for a different time, so every decision
//     checks them against the store. The delete itself handles only the names that are prefixes of its bounds, because
//     any other lock is deleted whole. If it meets over 1,024 contenders, it raises the loss revision of all leases
//     that have one.
//   - Groups are replicated apart from the index. A write that ends too many leaves its key ranges to a sweep, which is
//     paced like the backlog. A set of AcquireAny finds a free name through a local bitmap of candidates.
//   - A snapshot holds each contender's user, share and deadline, the groups, the name sets, the backlog, and each
//     lease's epoch and loss revision. The index is rebuilt from the keys.
package coord
