// Package locks holds the workloads whose clients wait for each other: queued locks and semaphores, a work queue and a
// barrier. Each runs in one process, so that its checks see every client.
//
// It has three workloads.
//
// # Workload queued-locks
//
// Each contender waits for a lock, holds it, releases it and queues again. All start at once, and the load begins when
// all have joined.
//
//	run() { bin/quorate-bench run-local --replicas 3 --server-cores 0-11 --topology direct -- queued-locks "$@"; }
//	run --lock-client package --waiters 1000 + queued-locks --lock-client mutex --waiters 1000  # handovers of one lock
//	run --lock-client package --waiters 30000                                                   # join time and memory
//	run --locks 8000 --waiters 7 --hold 100ms                                                   # CPU per grant
//	run --lock-client package --locks 8000 --waiters 0 --clients 200 --hold 1h                  # leases per worker
//	run --lock-client package --capacity 50 --waiters 1000 --hold 100ms                         # a semaphore
//	run --lock-client package --any --locks 8000 --waiters 10000 --hold 8s                      # LockAny
//
// --lock-client selects the implementation:
//
//   - `lean` (default): The calls of package `client`, made by the generator's own gRPC client. Use it above 10,000
//     grants/s.
//   - `package`: Package `client`. Behind rack proxies alone it logs in with a password.
//   - `mutex`, `service`: concurrency.Mutex, and etcd's Lock service. These two also run against Quorate 0.4 and etcd,
//     whose Lock service fails orphaned_lock.
//
// These flags shape the load:
//
//   - --locks (1), --waiters (100): Each lock adds a holder and this many waiters to the contenders.
//   - `--capacity N` (1): Each lock is a semaphore with N holders.
//   - --any: All contenders call LockAny on all locks, and --waiters counts in all.
//   - --hold (0): The time from a grant to its release.
//   - `--skew S`: Each acquisition draws its lock with this Zipf exponent. By default a contender keeps its lock.
//   - --clients (at most 1,000), --hosts (20): The contenders of a client share its connections and its leases. Two of
//     one lock need two leases.
//   - --rejoin=false: Each contender takes its lock once, so the costs are those of handovers alone. The queue must
//     outlast the run.
//   - --join-timeout (70 s): Start the load without the contenders that have not joined. Each waiter of
//     concurrency.Mutex scans the queue, so 60,000 need minutes.
//
// The summary has these figures:
//
//   - `handover`: From the send of a release until the next waiter has its grant. `lock` is the whole wait, and `write`
//     the release.
//   - µs/grant: The CPU time of all replicas, or of all proxies, including that for renewals.
//   - entries/grant: Committed log entries. An entry can hold many commands, and rejoining and renewals count too.
//   - requests/grant: Calls that the replicas answered, including renewals.
//   - events/grant: Watch events of the tier that the clients connect to.
//   - `join s`: Until every contender has its lease and its key, and every waiter its watch. With etcd or the Lock
//     service, watches do not count.
//   - bytes/contender: The largest growth of a replica's live heap and stacks during the join. It needs --pprof, which
//     run-local sets, and a fresh cluster.
//   - `leases`: All leases of the cluster at the end.
//
// The workload runs in one process, so that its checks see every holder. docs/performance.md has results.
//
// # Workloads work-queue and barrier
//
// They have the clients `lean` and `package`, and the figures of queued-locks. A grant is a completed job, or a
// participant that has passed.
//
//   - work-queue. Load: --items (100) are submitted, and then --workers (1,000) complete jobs, each after --hold. Every
//     completion causes a submission, unless --jobs-per-second makes those open-loop. Latency: `claim`: from the
//     scheduled submission until a worker has the item.
//   - `barrier`. Load: All --participants (1,000) arrive at once, with 100 ms between generations. Those of one client
//     share a watch. Latency: `barrier`: from the first arrival until the last participant knows.
package locks
