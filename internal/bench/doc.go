// Package bench holds the load generator behind quorate-bench, and its tests against real replicas.
//
//	command    the command line
//	fleet, locks, broadcast, overload, single    the workloads and their checks
//	driver     pacing, connections, failover and the measurement window
//	codec      requests, responses and self-verifying values
//	report     histograms, results, merging and text output
//	local      clusters on chosen cores of this machine
//	echo, procfs, sample    the TCP baseline, process usage and key distributions
//
// # Exit codes
//
// It writes only keys under bench/, and leaves its datasets there for the next run. With --auth it also enables auth
// and adds users. Do not point it at a production cluster. The exit code is 2 if a check failed and 1 for any other
// failure. A missed latency objective is a result, so it exits with 0. Ctrl-C ends the measurement early and prints
// what was measured.
//
// # Topologies
//
// --topology works with every workload, on one machine and on several. It implies mutual TLS on every TCP port, and
// auth with one user per host. If root starts the servers, they run as --run-as (`nobody`).
//
//   - `direct`. Path: Host to replica. A host's credential: Its certificate.
//   - `aggregated`. Path: Host to rack proxy to replicas. A host's credential: A token that a replica issued for its
//     certificate.
//   - `deployed`. Path: Each worker to its host's proxy on a Unix socket, to the rack proxies, to the replicas. A
//     host's credential: The certificate that its proxy lends.
//
// Each generator process starts the proxies of its own hosts, and reports each tier's CPU time per request.
//
//   - `--proxies N`: Rack proxies in all. The default is one per 100 hosts, at least one per process and at most 100.
//     `deployed` allows 0.
//   - --rack-proxy, --host-proxy `'PATH FLAG...'`: The program of one tier: Quorate, etcd (its grpc-proxy) or `relay`.
//   - --proxy-cores: The cores of all proxies. The default is the generator's.
//   - `--login password`: Hosts log in with a password, as etcd requires. Creating each user then costs one bcrypt
//     hash.
//   - --auth=false, --tls=false: Turn either off. etcd's grpc-proxy needs the first: with auth, the leases that it
//     renews expire.
//   - --profile: Stores a CPU profile of each replica and of one proxy per tier, over the last 10 s.
//
// `relay` copies bytes between each connection and an upstream connection of its own, with one read and one write per
// message on one thread. It parses and encrypts nothing, so TLS passes through it. Its CPU time is the reference for a
// proxy's at the same rate:
//
//	bin/quorate-bench run-local --topology deployed --proxies 0 --host-proxy relay -- fleet --scale 0.02
//
// # Clients
//
//   - `lean` (default): Quorate's own gRPC client.
//   - `batch`: A rack proxy's batch protocol, with numbered writes. The hosts of a shard share two connections per
//     replica, so a few cores can saturate one. Watches are ordinary streams on the same connections, like a proxy's
//     feed.
//   - `stock`: The connection of etcd's Go client, with a goroutine per call. Messages are encoded by the generator, so
//     the server sees that client's frames, pings and flow control.
//   - `json`: The JSON gateway over HTTP/1.1, for `put`, `get`, `range` and `txn`.
//
// --cacert, --cert and --key enable TLS. `--user NAME[:PASSWORD]` authenticates; the user needs read and write
// permission on bench/.
//
// # Reading the output
//
// Requests of `fleet` and `broadcast` arrive as a Poisson process that --seed and the number of shards fix. Latency
// counts from the scheduled send time, so a slow server or a slow generator cannot hide a delay.
//
//   - `read`, `write`: `write` includes lock attempts, releases and renewals. `lock` and `renewal` show those
//     separately.
//   - `watch`: From a write's scheduled send time to one delivery.
//   - send_lag: From the scheduled time to the end of the socket write. It is part of every latency. If it is large,
//     give the generator more cores.
//   - idle_echo: The round trip of a bare TCP echo before the run. Three times its p99, but at most 15 times its
//     median, is added to the objective.
//   - `steal`: Core time that the hypervisor gave to other guests. Even a fraction of a core raises every p99.
//   - expiry_delay: How long after its TTL an abandoned lease was seen to end.
//   - watch_resume: From a broken stream until it has caught up.
//   - `refusals`: The server answered `too many requests`.
//   - `timeouts`: The deadline passed.
//   - `errors`: Any other failed request, or one that is unanswered --drain-timeout after the end.
//   - `dropped`: Not sent, because --max-outstanding requests were unanswered (default: 2 s of load), or the connection
//     was at the stream limit of an overloaded server.
//   - leases_lost: Leases that ended while their worker was renewing them. The summary gives the renewal times of the
//     first few.
//   - leases_unrenewed: Those of them whose next renewal the generator did not send within the TTL.
//   - locks_lost: Try-locks of `fleet` that ended while their live worker held them.
//   - longest write gap: The longest time in which one process saw no acknowledged write.
//   - CPU and RSS: Of the generator, the replicas and each proxy tier, during the measurement. Without a topology, name
//     the processes in --server-pids and --proxy-pids.
//
// The generator polls instead of sleeping when its next request is less than 200 µs away, so under load it uses all of
// its cores whatever it needs. Judge it by send_lag. On cores that it shares with its proxies, that limit is 50 µs.
// If nothing else uses its cores and they outnumber its shards, pass
// --pin-shards; run-local and `compare` do so when the replicas have cores of their own and there is no proxy. No shard
// gets the core that takes the disk's interrupts.
//
// In `fleet`, a watch delivery costs its shard 0.3 to 1 µs, and the global put delivers to all of its workers at once.
// So keep a shard below about 5,000 workers, and leave one core without a shard. The defaults do both with 13 cores at
// scale 1. To keep its collector and page faults out of the load, the generator first makes its heap resident: with
// `--client batch`, 128 bytes per request, up to 10 GiB or a quarter of the memory.
//
// `--json FILE` stores the summary, the HDR histograms and each second's counters and p99s.
//
// # Checks
//
// A failed check is a violation. Violations count from setup to the end, including the warm-up.
//
//   - wrong_value: A missing or unexpected key, or a value whose checksum does not match its key.
//   - stale_read: A revision or a value older than one that was acknowledged, read or delivered before the request was
//     sent.
//   - revision_order: A write, or a fencing token, whose revision is not above all that were seen before it was sent.
//   - lock_exclusion: More holders than the capacity, or a lock lost while its lease was valid.
//   - `fencing`: A condition with the wrong outcome. One release in 100 is repeated with its stale token, and must
//     fail.
//   - token_order: A queued lock or a job that is granted with a token at or below that of its previous holder.
//   - arrival_order: A token at or below a revision that was seen before the lock was requested, a final holder that is
//     not among its queue's oldest contenders, or an item that was overtaken.
//   - orphaned_lock: After the load, a lock with waiters that gets no holder, or a key that outlasts its contender, for
//     --drain-timeout.
//   - duplicate_job: An item that two workers have at once, or that is claimed, completed or listed after its
//     completion.
//   - orphaned_job: After the load, an item that waits beside a worker, or that is neither completed nor in the queue.
//   - early_barrier, stuck_barrier: A participant that passes before all have arrived, or never. The first generation
//     withholds one arrival.
//   - counter_order: A sum that is repeated, or not above one seen before it was requested.
//   - watch_order, watch_gap: An event that is repeated, out of order or skipped.
//   - watch_incomplete: A watch that lacks a change which a final read shows.
//   - silent_cancel: A watch canceled without a compact revision.
//   - early_expiry: A lease that ended less than its TTL after its last acknowledged renewal was sent.
//   - late_expiry: An abandoned lease that a read still finds --expiry-tolerance (5 s) after its TTL, not counting
//     write outages.
//   - malformed_response: Invalid protobuf, or an answer that no request explains.
//
// The tests in internal/bench put a faulty proxy in front of a replica to trigger the checks. A process checks against
// what it has seen itself, so it misses a stale read that only another process could expose. The checks are not a full
// linearizability search.
//
// # Replica failures
//
// When a connection breaks, or a stream ends with Unavailable, the host connects to another endpoint, resumes its
// watches by revision and repeats unanswered renewals. It also leaves an endpoint whose probes have gone unanswered for
// --failover-timeout (2 s) while another endpoint answers or refuses. Hosts do not move back.
//
// As in gRPC's libraries, a call that a draining server did not process is sent again. Failed reads and puts are
// counted and not retried. Releases are retried. After a lock attempt with an unknown outcome, the worker deletes the
// lock if it holds that attempt's value.
//
// # Local clusters
//
// `compare` and run-local start a fresh cluster for each system and repeat, run the workloads, and print a table of
// medians and ranges. They differ only in their default systems.
//
//	bin/quorate-bench compare --repeats 3 --server-cores 0-14 --client-cores 15-26 --output-dir results \
//	  --system quorate=bin/quorate --system 'lease=bin/quorate --read-mode lease' --system etcd=bin/etcd \
//	  -- fleet --scale 0.1 + put --value-size 16 + get --hot-keys
//
// These flags set up the clusters:
//
//   - `--system 'NAME=PATH FLAG...'`: A Quorate or etcd binary with extra flags. {name} in a flag is the replica's
//     name.
//   - --replicas, --server-cores: The replicas divide these cores evenly. The default is the first 3 per replica, if
//     any are left over.
//   - --client-cores, --processes: The generator processes divide these cores. The default is the rest. If
//     proxies share them and they are 8 or more, it omits the core that takes the disk's interrupts.
//   - --topology: Without it, the default is plaintext and direct, and --tls, --auth and --proxies each add their part.
//   - --data-dir, --output-dir: The disk under test, and where results, logs and profiles are kept.
//
// Workloads separated by + run in order on the same cluster. etcd gets a 16 GiB quota, five minutes of history and
// `--log-level error`; its other settings are the defaults.
//
// # Several machines
//
// Copy the programs and one output directory of `quorate tls` to every machine. It holds the CAs' keys, so use it only
// for benchmarks.
//
//	bin/quorate tls --output-dir ca --replica n1=127.0.0.1 --client root
//	# On replica machine I. It also serves the echo, on port 2381.
//	bin/quorate-bench replica --program bin/quorate --ca-dir ca --machines 10.0.0.1,10.0.0.2,10.0.0.3 --index $I --data-dir /data
//	# On load machine J of 20.
//	bin/quorate-bench fleet --program bin/quorate --ca-dir ca --topology aggregated --rate 10 --shards 3 \
//	  --endpoints 10.0.0.1,10.0.0.2,10.0.0.3 --echo-endpoints 10.0.0.1:2381,10.0.0.2:2381,10.0.0.3:2381 \
//	  --process-count 20 --process-index $J --start-barrier run1 --merge
//
// Process 0 loads the data, and reads the replicas' CPU time, memory and network output from their /metrics every 2 s.
// That output is the whole machine's IP counter, so behind a tunnel it counts each byte two or three times. Read the
// interface's own counter there.
//
//   - `--start-barrier NAME`: All processes wait for each other, for at most 3 minutes. Each run needs a new name.
//     `echo` has no store for a barrier: use `--start-at UNIX_SECONDS`.
//   - --merge: The processes exchange their results through the cluster, and each prints the total. Without it, pass
//     their --json files to `quorate-bench merge`.
//   - --echo-endpoints: Each process first sends 300 echo requests/s for 5 s. Start all of them within 2 s, so that the
//     machines are idle.
//   - `--machines ADDRESS,...`: The address of each load machine. Hosts then use the next machine's rack proxies, on
//     ports from 2400, and not their own machine's. With --rack-machines N they list those of the next N.
//   - --output-prefix: Keeps the proxies' logs and the profiles.
//
// Histograms merge exactly. The `watch` latency of a write from another machine needs a common clock. With
// --echo-endpoints, each process adopts the first echo server's, over the same port's UDP, to within half a round trip.
// Otherwise the wall clocks must agree. The delivery of a release is timed only in the process that sent it.
//
// With --merge, the summary also has the p99 of the median process, of the one at 90%, and of the slowest.
package bench
