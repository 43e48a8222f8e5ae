# Journal

One entry for each design decision: the problem, the options with their numbers, and the guesses that were wrong.
Figures are those of the code at the time. [docs/performance.md](../docs/performance.md) has the current ones.

| Area | Entry | Question |
|---|---|---|
| Consensus | [recovery](recovery.md) | How a replica with an old or empty disk rejoins |
| | [membership-floor](membership-floor.md) | Keeping an earlier membership from deciding an election or a removal |
| | [slow-commits](slow-commits.md) | Log time, repair and elections on a slow network; a stalled apply stage |
| | [cluster-identity](cluster-identity.md) | How one command starts, joins and restarts; removal; the revision after a restore |
| | [cluster-version](cluster-version.md) | Changing how entries apply without a divergence; rollback and finalizing |
| | [read-barrier](read-barrier.md) | How reads share quorum rounds, and what the leader lease saves |
| | [follower-round-trips](follower-round-trips.md) | Overlapping a read's round trips, and pacing packets between replicas |
| | [network-latency](network-latency.md) | Where a request waits between machines: pacing, congestion control and the route of renewals |
| | [request-hops](request-hops.md) | The median and the tail of a request, hop by hop; what a second stream to the leader cost |
| | [peer-transport](peer-transport.md) | Who writes a peer socket, and how a dead one is noticed |
| | [slow-leader](slow-leader.md) | Replacing a slow or silent leader early, without flapping; a distant or returning follower |
| | [simulator](simulator.md) | The bugs that it found, and what random seeds miss |
| | [exhaustive-search](exhaustive-search.md) | What the tests excluded, and a search over the Raft core |
| | [faults](faults.md) | What real processes under faults showed |
| Disk | [wal](wal.md) | How to write and sync; a torn tail against damage; the witness |
| | [witness-binding](witness-binding.md) | Keeping a second or restored witness from accepting an old disk |
| | [import](import.md) | Copying etcd with its auth; tokens after a restore |
| | [snapshots](snapshots.md) | Incremental files, pacing, and writing large values once |
| | [catch-up-from-wal](catch-up-from-wal.md) | Memory and catch-up of a replica that was away |
| | [restart](restart.md) | Bounding the log to replay, indexing a snapshot, and page faults |
| State | [store](store.md) | Slabs, indexes and history without a heap object per key |
| | [command-encoding](command-encoding.md) | What the log holds, and transactions without rollback |
| | [write-path](write-path.md) | Proposing in groups, fair admission, and what limits the write rate |
| | [log-bytes](log-bytes.md) | Commands as differences from the previous one |
| | [large-writes](large-writes.md) | Duplicates behind a proxy, a fixed window, and thresholds from measured load |
| | [apply-prefetch](apply-prefetch.md) | Cache misses in apply: nil checks, tombstones and the length of a prefetch |
| | [apply-time](apply-time.md) | Apply's time per write, the pace of reclamation and the commit window |
| | [lease-expiry](lease-expiry.md) | Finding due leases without an expiry command |
| | [auth-tokens](auth-tokens.md) | Signed tokens, and permission checks without a lock |
| | [memory-settings](memory-settings.md) | Collector pacing and huge pages |
| Serving | [transport](transport.md) | A gRPC server on epoll, against grpc-go |
| | [threading](threading.md) | Dedicated threads, pacing and core binding |
| | [loop-scheduling](loop-scheduling.md) | Keeping preemption, the collector and snapshots out of the p99 |
| | [lock-latency](lock-latency.md) | Where a lock's milliseconds go, and what took its p99 down |
| | [read-scheduling](read-scheduling.md) | Keeping large reads from delaying small ones |
| | [slow-requests](slow-requests.md) | Lazy range deletes, lists in bounded memory, restart time |
| | [poller-scheduling](poller-scheduling.md) | Fair queuing, the writer loop, core scaling, io_uring, and what each low-level trick gains |
| | [light-load](light-load.md) | Why a nearly idle cluster is expensive, and sharing one core |
| | [idle-cost](idle-cost.md) | The wake-ups of an idle replica, and parking its loops |
| | [first-release-figures](first-release-figures.md) | The measurements of `237f258`, with the floors of TCP and of the disk |
| | [release-comparison](release-comparison.md) | What is faster and slower than in the earlier releases |
| | [overload](overload.md) | Refusing when the queue is in the sockets |
| | [flow-control](flow-control.md) | Not sending the excess: who sizes a window, and how a queue differs from a slow path |
| | [direct-clients](direct-clients.md) | Leases without a host proxy, under a CPU quota or on a full link |
| | [routing](routing.md) | Leaving a slow upstream, hedging, and when not to move |
| | [watch-dispatch](watch-dispatch.md) | Cursors, shards, coalescing and cut-offs |
| | [watch-catch-up](watch-catch-up.md) | Indexes of the history, and how a proxy resumes |
| | [watch-memory](watch-memory.md) | Large events for streams that do not read |
| | [proxy-fan-out](proxy-fan-out.md) | Direct against proxied fan-out, compression, failover |
| | [proxy-failover](proxy-failover.md) | A busy or a frozen upstream; the backlog of an election; a saturated proxy |
| | [large-responses](large-responses.md) | Large reads and lists through a proxy |
| | [bytes-per-request](bytes-per-request.md) | Where each byte and microsecond of a request goes; response references; delta-encoded feeds |
| | [proxy-cpu](proxy-cpu.md) | Deferred input and a shared stream of reads; the floors of a rack proxy's time and of the bytes; a proxy under a CPU quota |
| | [batch-protocol](batch-protocol.md) | Batches between proxies and replicas, their pacing, and routing |
| | [write-sessions](write-sessions.md) | Exactly-once writes across failovers |
| | [call-path](call-path.md) | One path for all calls through a proxy; the outcome of a failed write; shares behind proxies |
| | [proxy-simulation](proxy-simulation.md) | Running whole proxies from a seed, and what that found |
| | [lock-service](lock-service.md) | How a waiter learns that it holds the lock |
| | [orphaned-locks](orphaned-locks.md) | How a failed call leaves no lock, in the services and in package `client` |
| | [client-failover](client-failover.md) | How the Go and Python packages leave a slow server or another cluster; the guard of `quorate lock` |
| | [request-costs](request-costs.md) | Limits on one write, admission by estimated cost, and large reads in time slices |
| | [token-extension](token-extension.md) | How use extends a signed token on every replica |
| | [client-compatibility](client-compatibility.md) | Kubernetes' suite, the JSON gateway, request metrics |
| Measuring | [baseline](baseline.md) | The first complete version, and what tuning gained |
| | [load-generator](load-generator.md) | An open-loop generator that checks every answer, and its own cost |
| | [topologies](topologies.md) | Proxies, TLS and a user per host in the benchmark; what limits each topology across a network |
| | [overload-benchmark](overload-benchmark.md) | Workloads and tests with sessions, deadlines and retries |
| | [single-operations](single-operations.md) | Each operation timed alone, beside etcd |
| | [network-comparison](network-comparison.md) | Rates, overload and slow machines beside `5c152d4`, across a network |
| | [separate-machines](separate-machines.md) | Full load, full broadcast, faults and a soak across a network |
| Operations | [operator-tools](operator-tools.md) | One verdict, sampling for `top`, the scan of `du`, and Kubernetes |
| | [prefix-quotas](prefix-quotas.md) | Sizes per prefix that are equal on all replicas, although large deletes are lazy |
| | [revocation](revocation.md) | Tokens that end with their certificate, and local users on the peer port |
| | [proxy-replacement](proxy-replacement.md) | Passing listeners to a new proxy, and the streams that cannot move |
| | [undo-and-export](undo-and-export.md) | Undoing a change, and returning to etcd |
| | [deployment-checks](deployment-checks.md) | One-time checks of the unit, the container and arm64 |
| Review | [code-review](code-review.md) | What a first reader of the tree and the manual found |
| | [audit](audit.md) | Recorded histories against each promise, and what the fault suite could not see |
| | [test-reliability](test-reliability.md) | The tests that depended on the machine's speed |
| | [unique-writes](unique-writes.md) | The search for a put that no request explained |

[experiments/](experiments) holds the designs that lost, as modules of their own or as patches that name their base commit.
