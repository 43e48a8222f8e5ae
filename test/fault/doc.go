// Package fault injects faults into five real replicas under load, and checks the clients'
// history with package audit. It needs root, iproute2, nftables, util-linux and e2fsprogs.
//
// The test binary runs in network and mount namespaces of its own, so its addresses,
// firewall rules and file systems are invisible to the host and vanish when it exits.
//
// # Running it
//
//	make test-fault                                            # every scenario
//	make test-fault FAULT_FLAGS='-v -run LeaderFrozen/lease'   # some, with their steps
//	make test-fault FAULT_FLAGS='-run Random -duration 1h -timeout 0 -seed 7 -scale 0.05'
//	make test-fault FAULT_FLAGS='-v -run NONE -bench Failover -benchtime 20x -auth -scale 0.1 -fleet-flags=--shards=2 -serve-flags='
//
// It needs root, the CPU controller of cgroups, iproute2, nftables, util-linux, e2fsprogs and /dev/net/tun; without
// root it is skipped. It runs in network and mount namespaces of its own. Each replica and rack proxy has a network
// namespace and monotonic clocks with their own origin. A replica also has an ext4 file system in a sparse file.
// -artifacts keeps the processes' complete logs.
//
//   - -scale (default 0.002): Scale of the `quorate-bench fleet` load, which checks its own answers and may lose no
//     live lease.
//   - -fleet-flags (default `--shards 1`): Further flags of that load. Give it a shard for each 0.05 of scale, or it
//     falls behind. A failure says whether a lost lease was renewed in time.
//   - -serve-flags (default `--snapshot-log-size 16MiB`): Further flags of the replicas.
//   - -replica-processors (default 2): GOMAXPROCS of each replica.
//   - -rack-cores (default 1): --cores of each rack proxy.
//   - -delay (default 0): Delay of every replica's packets. Scenarios with a slow machine or random faults do not
//     support it.
//   - -request-interval (default 20ms): Mean pause between the requests of one recording client.
//   - -tls (default off): Mutual TLS in every scenario, not only in TestFaultsOverTLS.
//   - -auth (default off): Auth and mutual TLS in every scenario.
//   - -other-build (default none): Absolute path of another `quorate` binary. Each start of a replica runs it with
//     probability 1/2, so the builds share a cluster and open each other's disks.
//   - -founding-build (default none): Absolute path of a release 0.4 binary that creates the cluster. The scenario then
//     runs on an upgrade that is not finalized.
//   - -duration, -seed (default 20s, 1): Length and fault schedule of the random scenarios. A seed does not repeat the
//     processes' timing.
//
// Every scenario runs in both read modes.
//
// # Faults
//
//   - Process: SIGTERM; SIGKILL of every pair, of a majority and of each proxy; --replace of each proxy; SIGSTOP of
//     replicas for up to 12 s, and of each rack proxy.
//   - Network: Leader isolated, 2/3 split, one-way, bridge, star, a flapping follower, a host cut off from clients too,
//     20% packet loss, dropped large packets.
//   - Wall clock: Jumps of an hour and of ten years, in both directions, in each replica and proxy (on amd64).
//   - Slow machine: 50 ms of delay, 3% packet loss, a link of 256 kbit/s or 2% of a core, on the leader, a follower or
//     a rack proxy, alone and beside a dead replica.
//   - Overload: Stock clients with sessions send up to 8,000 requests/s for 12 s, while the rack proxies have 1% of a
//     core or the replicas 3%.
//   - Disk: Stalled (`fsfreeze`), full, I/O errors, power loss (the file system is shut down without a flush and the
//     witness removed).
//   - Lost data: Empty disk, older copy, damaged WAL, damaged snapshot.
//   - Operator: Leader transfer, removing and adding members, `recover trust-disk`.
//   - Clients: Stalled watchers, lock holders that pause past their TTL.
//
// TestRandomFaults also overlaps faults without waiting for recovery. TestRandomFaultsWithProxyFaults precedes each of
// those faults with a replacement, a kill or a pause of the proxies. TestPowerLossDropsUnflushedWrites, which needs
// /dev/fuse, also drops the writes that reached the device without a flush. The simulator covers torn writes.
//
// # Recorded workload
//
// Stock clients and raw gRPC streams use each replica, a proxy of each tier, and all replicas at once. They read,
// write, swap and delete a few hot keys, append keys in transactions, renew and abandon leases, and contend through
// try-locks, concurrency.Mutex, package `client` and the Lock and Election services. Watchers stay on one endpoint,
// move every second, lag, or replay the whole run. In TestPythonWorkers, processes of the Python package join them, and
// one is repeatedly paused past its TTL.
//
// The simulator's clients of locks run too, with their checkers. On their four names, package `client` also contends
// with shared leases, as do concurrency.Mutex and the Lock service. Each call goes to a random replica or proxy, and a
// fifth have a timeout of 50 µs to 100 ms. One more worker cancels Lock calls, each on a lease of a day, for a name
// that is never released.
//
// TestPrimitivesUnderFaults adds the simulator's other primitives, also through package `client` on the replicas and
// both proxy tiers, with holders that suspend. Through a further host proxy, it binds leases to processes and kills
// those. It makes a replica that has installed a snapshot the leader, and draws random faults until -duration.
// Further workers transfer locks and reset barriers, with random timeouts, and send their former requests again.
//
//   - `linearizability`: Porcupine accepts each key's history. Every change belongs to exactly one request.
//   - `durability`: Every acknowledged write is among the changes, and every endpoint ends in the state that they
//     produce.
//   - `revisions`: Revisions are unique and follow real time. A response shows the state at its revision. A transaction
//     is one revision.
//   - watch-completeness: Each watcher received exactly the changes in its range, across resumptions and progress
//     notices, or was cut off explicitly.
//   - orphaned-locks: Every held lock is known to its holder. Workers with random timeouts keep their leases: package
//     `client` everywhere, and stock clients that retry through a proxy. No canceled Lock call leaves its key to the
//     end.
//   - late-break: No broken lock outlasts its notice by 2 s, counted as for late-expiry.
//   - lock-exclusion: Holders overlap neither in real time nor in revisions. Some holders of package `client` that are
//     told to stop work on until their lease can expire.
//   - `fencing`: Tokens grow. The store and a token-guarded resource both reject an ex-holder.
//   - `tenures`: Tenures grow across transfers. No fenced write of a holder follows one of its successor, or passes
//     if it was sent after the transfer.
//   - barrier-resets: No arrival counts after the next reset, and no use of a barrier opens before its last participant.
//   - early-expiry: No lease ends before its TTL has passed since its last acknowledged renewal was sent.
//   - late-expiry: No lease outlives its TTL by 2 s, counting only time in which writes commit, and at most 200 ms for
//     each in a series of slow ones. Behind a proxy, one delayed copy of a renewal is allowed for.
//   - live-leases: Workers that keep renewing, with a TTL of 10 s, lose no lease.
//   - minority-refusal: No request both starts and succeeds while its replica has no majority.
//   - `access`: With auth: valid credentials are never refused, and revoked ones read, write, renew and watch nothing.
//     A denied write is not executed. The proxy lends its certificate to no caller.
//
// The tests of test/fault/audit and test/lockcheck show that each checker can fail.
//
// # Auth
//
// TestFaultsWithAuth enables auth and mutual TLS, and then transfers the leadership, kills, pauses, isolates and wipes
// the leader with a follower, restarts the proxy and cuts the power of all replicas. The fleet and the recorded
// workload run as a user without the root role. The client of all replicas logs in for each stream. The others share
// one token that is issued once and must outlive every fault.
//
// Meanwhile, users get a permission for one second, and use it on every replica and the proxy until three seconds after
// its end. It ends in turn by a revoked permission, a revoked role of a certificate's user, a changed password, a
// deleted role and a deleted user. Token expiry and serializable reads are not part of these histories.
//
// # Extended audit
//
// TestExtendedAudit runs only with -extended. It adds these workloads to the random faults:
//
//   - Values of up to 1.4 MiB, over gRPC and JSON: Every byte of each read, prev_kv and event is right. A refused write
//     is not executed.
//   - Watchers on otherwise silent connections: Each event arrives without a later write: within 30 s, or 1.5 s with
//     -faults=false.
//   - Reads on those connections, with -faults=false: Each is answered within 1.5 s.
//   - -churn-writers clients that overwrite values of up to 200 KiB, so that slabs are recycled: Every byte of each
//     replaced value is right.
//   - Compares over thousands of keys; leases with scattered keys: The results equal those of a model.
//   - 1,500 leases that fall due together: None ends early.
//
// To run it:
//
//	make test-fault FAULT_FLAGS='-v -extended -run Extended -duration 15m -timeout 0'
//
// -fault-interval is the mean pause between faults, and -proxy-processors the proxy's GOMAXPROCS. `-replica-cores
// 0-2/3-5/6-8/9-11/12-14` with `-replica-processors 3` makes the replicas bind their threads. The journal
// (journal/audit.md) has a load at which their loops are paced.
//
// # Auditing another cluster
//
// quorate-audit runs the same workload and checkers against any plaintext etcd v3 endpoints, while something else
// injects faults.
//
//	go build -o bin/ ./test/fault/quorate-audit
//	bin/quorate-audit -endpoints 10.0.0.1:2379,10.0.0.2:2379,10.0.0.3:2379 -proxies 127.0.0.1:2379 -duration 10m
//
// It prints its counts, each gap in writes of 100 ms or more, and the violations. The exit code is 0 without a
// violation, 1 with one, and 2 if the audit is incomplete. All endpoints must be healthy within 60 s of the end. It
// does not know when a replica is isolated, so minority-refusal has no input; a stale answer still fails
// `linearizability`. Its keys stay under /audit/. Pass -coordination=false for etcd, or below cluster version 5.
//
// # Unique writes
//
// test/unique checks that every change matches exactly one request, while thousands of stock clients time out, cancel
// and lose their connections under overload. `make test` runs it for 6 s. It needs no root.
//
//	go test ./test/unique -v -clients 6000 -duration 200s -tls
package fault
