# Journal

This directory records why Quorate is built as it is. Figures are those of the code at the time, and [the manual](../docs/performance.md) has the current ones.

- [Design decisions](#design-decisions) state a problem, the options with their numbers, and the guesses that were wrong. Start here to understand a part of the system.
- [Bug reports](#bug-reports) say how a bug showed, its cause, the fix with its cost and failed attempts, and the test.
- [experiments/](experiments) holds the designs that lost, as modules of their own or as patches that name their base commit.

## Design decisions

### Consensus

| Entry | Question |
|---|---|
| [recovery](recovery.md) | How a replica with an old or empty disk rejoins |
| [membership-floor](membership-floor.md) | Keeping an earlier membership from deciding an election or a removal |
| [spares](spares.md) | Replacing a dead voter without an operator |
| [slow-commits](slow-commits.md) | Log time, repair and elections on a slow network; a stalled apply stage |
| [cluster-identity](cluster-identity.md) | How one command starts, joins and restarts; removal; the revision after a restore |
| [cluster-version](cluster-version.md) | Changing how entries apply without a divergence; rollback and finalizing |
| [older-releases](older-releases.md) | Running only beside the previous release, and opening all older data |
| [continuous-backup](continuous-backup.md) | The stream of the log, the archive and the standby |
| [archived-secrets](archived-secrets.md) | Keeping the reader of an archive out of the proxies' sessions |
| [restore-history](restore-history.md) | Locks and tokens after a restore; following a cluster; detecting a rollback |
| [read-barrier](read-barrier.md) | How reads share quorum rounds, and what the leader lease saves |
| [follower-round-trips](follower-round-trips.md) | Overlapping a read's round trips, and pacing packets between replicas |
| [network-latency](network-latency.md) | Where a request waits between machines: pacing, congestion control and the route of renewals |
| [request-hops](request-hops.md) | The median and the tail of a request, hop by hop; what a second stream to the leader cost |
| [peer-transport](peer-transport.md) | Who writes a peer socket, and how a dead one is noticed |
| [slow-leader](slow-leader.md) | Replacing a slow or silent leader early, without flapping; a distant or returning follower |
| [simulator](simulator.md) | The bugs that it found, and what random seeds miss |
| [exhaustive-search](exhaustive-search.md) | What the tests excluded, and a search over the Raft core |
| [faults](faults.md) | What real processes under faults showed |

### Storage

| Entry | Question |
|---|---|
| [wal](wal.md) | How to write and sync; a torn tail against damage; the witness |
| [witness-binding](witness-binding.md) | Keeping a second or restored witness from accepting an old disk |
| [import](import.md) | Copying etcd with its auth; tokens after a restore |
| [snapshots](snapshots.md) | Incremental files, pacing, and writing large values once |
| [catch-up-from-wal](catch-up-from-wal.md) | Memory and catch-up of a replica that was away |
| [restart](restart.md) | Bounding the log to replay, indexing a snapshot, and page faults |
| [recovery-pipeline](recovery-pipeline.md) | Rebuilds and backups without a second copy of the data |

### State machine

| Entry | Question |
|---|---|
| [store](store.md) | Slabs, indexes and history without a heap object per key |
| [command-encoding](command-encoding.md) | What the log holds, and transactions without rollback |
| [write-path](write-path.md) | Proposing in groups, fair admission, and what limits the write rate |
| [log-bytes](log-bytes.md) | Commands as differences from the previous one |
| [large-writes](large-writes.md) | Duplicates behind a proxy, a fixed window, and thresholds from measured load |
| [apply-prefetch](apply-prefetch.md) | Cache misses in apply: nil checks, tombstones and the length of a prefetch |
| [apply-time](apply-time.md) | Apply's time per write, the pace of reclamation and the commit window |
| [lease-expiry](lease-expiry.md) | Finding due leases without an expiry command |
| [auth-tokens](auth-tokens.md) | Signed tokens, and permission checks without a lock |
| [memory-settings](memory-settings.md) | Collector pacing and huge pages |

### Locks and queues

| Entry | Question |
|---|---|
| [coordination-state](coordination-state.md) | Granting locks in apply: the index, large deletes, guards and breaks |
| [shares-and-groups](shares-and-groups.md) | Semaphores and groups under lazy range deletes |
| [lock-any-in-apply](lock-any-in-apply.md) | Finding a free name of a set, and its waiter, without a scan |
| [lock-model](lock-model.md) | An exhaustive check of all forms of lock on one name |
| [work-queue](work-queue.md) | Work queues in apply: a replicated table, and its sweep after large deletes |
| [queue-prefetch](queue-prefetch.md) | Shortening a job in apply: a prefetch of keys, tree paths and the head of the queue |
| [barriers-and-counters](barriers-and-counters.md) | Barriers and counters as keys, and the cost of counting arrivals |
| [lock-latency](lock-latency.md) | Where a lock's milliseconds go, and what took its p99 down |
| [lock-service](lock-service.md) | How a waiter learns that it holds the lock |
| [lock-calls-in-apply](lock-calls-in-apply.md) | Recording the calls of etcd's Lock service on their keys |
| [coordination-transport](coordination-transport.md) | Carrying commands, grants and status details through proxies |
| [coordination-throughput](coordination-throughput.md) | Where the CPU of a grant goes with 8,000 locks, in replicas and proxies |
| [lock-handover](lock-handover.md) | The hops of one lock's handover, and five variants that gained nothing |
| [watch-reuse](watch-reuse.md) | Keeping a lock's watch for its next contender, and the bound of a subscription per lease |
| [orphaned-locks](orphaned-locks.md) | How a failed call leaves no lock, in the services and in package `client` |
| [release-at-exit](release-at-exit.md) | Passing on the locks of a killed worker before its TTL |

### Watches

| Entry | Question |
|---|---|
| [watch-dispatch](watch-dispatch.md) | Cursors, shards, coalescing and cut-offs |
| [watch-catch-up](watch-catch-up.md) | Indexes of the history, and how a proxy resumes |
| [watch-memory](watch-memory.md) | Large events for streams that do not read |

### Serving requests

| Entry | Question |
|---|---|
| [transport](transport.md) | A gRPC server on epoll, against grpc-go |
| [threading](threading.md) | Dedicated threads, pacing and core binding |
| [loop-scheduling](loop-scheduling.md) | Keeping preemption, the collector and snapshots out of the p99 |
| [read-scheduling](read-scheduling.md) | Keeping large reads from delaying small ones |
| [slow-requests](slow-requests.md) | Lazy range deletes, lists in bounded memory, restart time |
| [poller-scheduling](poller-scheduling.md) | Fair queuing, the writer loop, core scaling, io_uring, and what each low-level trick gains |
| [light-load](light-load.md) | Why a nearly idle cluster is expensive, and sharing one core |
| [idle-cost](idle-cost.md) | The wake-ups of an idle replica, and parking its loops |
| [replica-cpu](replica-cpu.md) | Where a direct request's CPU time goes, what the slowest reads wait for, and one executor |
| [poller-work](poller-work.md) | Where the pollers' time goes, and cheaper batched reads and deliveries |
| [shared-service-core](shared-service-core.md) | Five times the fleet's rate: placement, the consensus cycle and apply's cost |
| [collector-cycles](collector-cycles.md) | Reusing the log's memory, pacing collections by garbage, and what marking scans |
| [token-extension](token-extension.md) | How use extends a signed token on every replica |
| [client-compatibility](client-compatibility.md) | Kubernetes' suite, the JSON gateway, request metrics |
| [wrong-answers-of-etcd](wrong-answers-of-etcd.md) | Which of etcd's behaviors are not copied |
| [json-on-pollers](json-on-pollers.md) | Repeated JSON reads over HTTP/1.1, without `net/http` |

### Proxies

| Entry | Question |
|---|---|
| [speculative-reads](speculative-reads.md) | The leader answers a proxy's reads while the proxy asks the voters for their term |
| [read-order](read-order.md) | A read follows only the writes of its proxy that can change it |
| [routing](routing.md) | Leaving a slow upstream, hedging, and when not to move |
| [proxy-fan-out](proxy-fan-out.md) | Direct against proxied fan-out, compression, failover |
| [calls-behind-events](calls-behind-events.md) | Why the writes of `broadcast` took seconds; a connection for the feed, and PINGs before events |
| [proxy-failover](proxy-failover.md) | A busy or a frozen upstream; the backlog of an election; a saturated proxy |
| [large-responses](large-responses.md) | Large reads and lists through a proxy |
| [bytes-per-request](bytes-per-request.md) | Where each byte and microsecond of a request goes; response references; delta-encoded feeds |
| [proxy-cpu](proxy-cpu.md) | Deferred input and a shared stream of reads; the floors of a rack proxy's time and of the bytes; a proxy under a CPU quota |
| [batch-protocol](batch-protocol.md) | Batches between proxies and replicas, their pacing, and routing |
| [write-sessions](write-sessions.md) | Exactly-once writes across failovers |
| [call-path](call-path.md) | One path for all calls through a proxy; the outcome of a failed write; shares behind proxies |
| [proxy-simulation](proxy-simulation.md) | Running whole proxies from a seed, and what that found |
| [tcp-confirmation](tcp-confirmation.md) | Why a proxy confirms no write over TCP by PINGs |
| [proxy-speed](proxy-speed.md) | The speed of both proxy tiers, and the stalls of a one-core rack proxy |
| [rack-proxy-stages](rack-proxy-stages.md) | Unconfirmed writes held all calls of a busy rack proxy; what bounds its puts |
| [one-core-rack](one-core-rack.md) | The deployed fleet: the cause of the stalls, and the packets and wake-ups that carried no request |
| [deployed-fleet-stalls](deployed-fleet-stalls.md) | Where the deployed fleet's time goes, and spreading a fan-out to all hosts |
| [proxy-call-cost](proxy-call-cost.md) | What the fixes of 0.6, gets and allocation cost a proxy |
| [starved-host-deliveries](starved-host-deliveries.md) | Why holding events cost a starved host deliveries, and three changes |

### Overload

| Entry | Question |
|---|---|
| [overload](overload.md) | Refusing when the queue is in the sockets |
| [flow-control](flow-control.md) | Not sending the excess: who sizes a window, and how a queue differs from a slow path |
| [direct-clients](direct-clients.md) | Leases without a host proxy, under a CPU quota or on a full link |
| [bursts](bursts.md) | Backpressure for bursts of large writes and reads |
| [request-limits](request-limits.md) | Flags that raise the limits of a request without changing how it applies |
| [herds](herds.md) | Thousands of identical lists: finishing some, and sharing their response |
| [request-costs](request-costs.md) | Limits on one write, admission by estimated cost, and large reads in time slices |
| [leases-under-overload](leases-under-overload.md) | Extending leases and deferring expiry while servers are saturated |
| [expiry-under-apply-lag](expiry-under-apply-lag.md) | Dead workers' leases expired late while apply lagged, or with many keys |
| [renewal-collapse](renewal-collapse.md) | Why a million workers did not recover from a failover |
| [call-pacing](call-pacing.md) | Many direct clients overload a link or a replica even at the smallest call window; pacing them was undone |

### Client packages

| Entry | Question |
|---|---|
| [go-package-on-coordination](go-package-on-coordination.md) | Shared leases, epochs and the renewals' own connection in package `client` |
| [go-primitives](go-primitives.md) | Queues, semaphores and groups on the lifecycle of a lock in package `client` |
| [suspension](suspension.md) | A lock that pauses during an outage, in Go and in `quorate lock` |
| [python-coordination](python-coordination.md) | The same in Python, and its handover rate |
| [python-event-loop](python-event-loop.md) | Running the Python package on threads that start once |
| [python-asyncio](python-asyncio.md) | One definition of each method for threads and tasks; the public watch |
| [python-primitives](python-primitives.md) | Suspension, work queues and transfers in Python |
| [client-failover](client-failover.md) | How the Go and Python packages leave a slow server or another cluster; the guard of `quorate lock` |
| [numbered-client-writes](numbered-client-writes.md) | Repeating a direct client's write after its replica has frozen |

### Operations

| Entry | Question |
|---|---|
| [operator-tools](operator-tools.md) | One verdict, sampling for `top`, the scan of `du`, and Kubernetes |
| [prefix-quotas](prefix-quotas.md) | Sizes per prefix that are equal on all replicas, although large deletes are lazy |
| [revocation](revocation.md) | Tokens that end with their certificate, and local users on the peer port |
| [proxy-replacement](proxy-replacement.md) | Passing listeners to a new proxy, and the streams that cannot move |
| [undo-and-export](undo-and-export.md) | Undoing a change, and returning to etcd |
| [deployment-checks](deployment-checks.md) | One-time checks of the unit, the container and arm64 |

### Measurements

| Entry | Question |
|---|---|
| [first-release-figures](first-release-figures.md) | The measurements of `237f258`, with the floors of TCP and of the disk |
| [release-0.5](release-0.5.md) | Every run of release 0.5 on one machine, and which targets it meets |
| [figures-0.6](figures-0.6.md) | Every run of release 0.6 beside 0.5 on one machine, and which targets it meets |
| [release-comparison](release-comparison.md) | What is faster and slower than in the earlier releases |
| [comparison-with-0.4](comparison-with-0.4.md) | What the executor, the proxy's order and the queues gain together |
| [where-the-time-goes-one-machine](where-the-time-goes-one-machine.md) | The latency and the CPU time of `fleet` beside their limits, and what stands in the way |
| [baseline](baseline.md) | The first complete version, and what tuning gained |
| [endurance](endurance.md) | Counting bad seconds, and who injects the faults |
| [load-generator](load-generator.md) | An open-loop generator that checks every answer, and its own cost |
| [generator-cost](generator-cost.md) | What a request costs the load generator, and paired runs for a noisy host |
| [generator-checks](generator-checks.md) | The generator's stalls: its heap, and a checker thread that did not help |
| [lock-benchmark](lock-benchmark.md) | The workload of queued locks, and its checks |
| [topologies](topologies.md) | Proxies, TLS and a user per host in the benchmark; what limits each topology across a network |
| [overload-benchmark](overload-benchmark.md) | Workloads and tests with sessions, deadlines and retries |
| [single-operations](single-operations.md) | Each operation timed alone, beside etcd |
| [network-comparison](network-comparison.md) | Rates, overload and slow machines beside `5c152d4`, across a network |
| [separate-machines](separate-machines.md) | Full load, full broadcast, faults and a soak across a network |
| [where-the-time-goes](where-the-time-goes.md) | Each load between machines, beside the limit of their network |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of release 0.4 cost |
| [figures-before-0.5](figures-before-0.5.md) | The tables that the manual had for earlier releases |
| [cost-of-0.6-fixes](cost-of-0.6-fixes.md) | What the fixes of release 0.6 cost the locks, the queues and the fleet |

### Reviews and tests

| Entry | Question |
|---|---|
| [code-review](code-review.md) | What a first reader of the tree and the manual found |
| [audit](audit.md) | Recorded histories against each promise, and what the fault suite could not see |
| [lock-fault-record](lock-fault-record.md) | Checkers of the Coordination service, and their records under faults |
| [primitive-fault-record](primitive-fault-record.md) | The same for shares, groups, queues, barriers and counters |
| [power-loss-and-wall-clock-tests](power-loss-and-wall-clock-tests.md) | The fault suite lacked two faults |
| [test-reliability](test-reliability.md) | The tests that depended on the machine's speed |
| [unique-writes](unique-writes.md) | The search for a put that no request explained |
| [fault-record](fault-record.md) | A record of 30 minutes under faults |
| [audit-of-0.5](audit-of-0.5.md) | The promises of release 0.5 against records that share no code with the fault suite |

## Bug reports

### Bugs: consensus and storage

| Entry | Bug |
|---|---|
| [abandoned-leader](abandoned-leader.md) | A follower abandoned a leader that it could not replace |
| [canceled-write](canceled-write.md) | A write committed after its client's deadline |
| [data-loss-evidence](data-loss-evidence.md) | One start erased the evidence that a disk had lost data |
| [emptied-logs](emptied-logs.md) | With every log lost, an empty store served under the former cluster ID |
| [first-started-alone](first-started-alone.md) | A replica that had once run alone ignored a later `--cluster` |
| [foreign-wal](foreign-wal.md) | A replica answered from the `wal/` of a former cluster |
| [interrupted-wal-repair](interrupted-wal-repair.md) | A crash during a WAL repair discarded the damaged segments |
| [large-packets-dropped](large-packets-dropped.md) | A link that dropped large packets stopped the commits |
| [leader-zone-loop](leader-zone-loop.md) | A preferred member that could not win |
| [long-leader-stalls](long-leader-stalls.md) | A leader with long stalls was never replaced |
| [orphan-snapshot-files](orphan-snapshot-files.md) | Interrupted snapshot saves filled the disk |
| [pause-with-short-timeout](pause-with-short-timeout.md) | A pause of all replicas caused an election |
| [pinned-log-size](pinned-log-size.md) | A follower's death during a snapshot filled the leader's disk |
| [predecessor-disk](predecessor-disk.md) | A disk of the former cluster joined the new one |
| [promotion-retries](promotion-retries.md) | A promotion flooded the log while a voter's disk was stalled |
| [proposal-retransmission](proposal-retransmission.md) | A large proposal was sent five times |
| [remaining-ttl-after-election](remaining-ttl-after-election.md) | In lease mode, the remaining TTL rose after an election |
| [retired-founders](retired-founders.md) | Retired founders that returned empty together formed a second cluster |
| [retired-machines-form-cluster](retired-machines-form-cluster.md) | An erased member joined a cluster that retired machines of release 0.5 had formed |
| [reused-seed](reused-seed.md) | An erased replica could not rejoin once no seed was a member |
| [second-cluster](second-cluster.md) | Empty replicas formed a second cluster beside the real one |
| [seed-in-other-cluster](seed-in-other-cluster.md) | An erased replica could not rejoin because a former seed ran another cluster |
| [sighting-propagation](sighting-propagation.md) | One machine's sighting kept an unrelated cluster from forming |
| [slow-sync-elections](slow-sync-elections.md) | Elections with slow syncs preempted each other |
| [snapshot-log-time](snapshot-log-time.md) | A lease query overstated the TTL during the installation of a snapshot |
| [snapshot-without-inbound-connection](snapshot-without-inbound-connection.md) | A follower that accepts no connection got no snapshot |
| [spare-dies-between-steps](spare-dies-between-steps.md) | With three voters, a spare's death during its promotion ended the quorum |
| [split-vote-after-rejection](split-vote-after-rejection.md) | A voter that had rejected a PreVote split the next election |
| [stalled-follower-disk](stalled-follower-disk.md) | A follower with a stalled disk counted as healthy |
| [state-hash-gaps](state-hash-gaps.md) | The state hash omitted part of the state |
| [timed-out-write](timed-out-write.md) | A write that timed out committed later |
| [trusted-disk-taken-for-replaced](trusted-disk-taken-for-replaced.md) | A trusted disk took its own catch-up for a replacement |
| [two-processes-of-one-member](two-processes-of-one-member.md) | Two processes of one member |
| [undetectable-old-disks](undetectable-old-disks.md) | Old disks that no replica can detect |
| [unsaved-verification](unsaved-verification.md) | A rebuilt leader reported its verification before it had saved it |
| [wal-value-batches](wal-value-batches.md) | Bytes of a client's value were read as WAL batches |

### Bugs: requests and protocols

| Entry | Bug |
|---|---|
| [applied-write-rejected](applied-write-rejected.md) | An applied write was reported as rejected |
| [grpc-go-deadline](grpc-go-deadline.md) | With `--transport grpc-go`, one put was executed six times |
| [history-guard-stall](history-guard-stall.md) | One transaction stopped apply for 10 s and more |
| [json-enum-names](json-enum-names.md) | A misspelled enum name inverted a JSON compare |
| [json-int32](json-int32.md) | A large JSON claim or listing ended a proxy or a replica |
| [list-elements-before-decoding](list-elements-before-decoding.md) | Long lists were decoded before they were counted |
| [patroni-demotion](patroni-demotion.md) | One cut-off replica made Patroni demote its primary |
| [point-read-in-parts](point-read-in-parts.md) | A point read that was sent in parts mixed two versions |
| [protocol-details](protocol-details.md) | Small gaps in the protocol and its guards |
| [transaction-limits](transaction-limits.md) | Limits that were checked for each put of a transaction |

### Bugs: locks and elections

| Entry | Bug |
|---|---|
| [barrier-open-put](barrier-open-put.md) | Waiters missed a barrier that a put had opened |
| [barrier-reset](barrier-reset.md) | A late arrival opened a barrier early after a reset |
| [campaign-reverts-proclaim](campaign-reverts-proclaim.md) | An abandoned Campaign overwrote an acknowledged Proclaim |
| [canceled-lock-call](canceled-lock-call.md) | A `Lock` call whose cancellation crossed its success keeps the lock (open) |
| [commands-sent-twice](commands-sent-twice.md) | Which commands can be sent twice |
| [completion-proof](completion-proof.md) | A successor's completion was taken for a lost one |
| [completion-revision](completion-revision.md) | Complete returned the revision of the next claim |
| [confirmed-lock-deleted](confirmed-lock-deleted.md) | A restart deleted a lock that `Wait` or `Leader` had confirmed |
| [contender-status](contender-status.md) | A put changed who was in a lock's queue |
| [data-key-as-duplicate](data-key-as-duplicate.md) | Submit took deleted data for a duplicate |
| [dead-idle-workers](dead-idle-workers.md) | Dead idle workers used up an item's attempts |
| [dead-letter-replaces-key](dead-letter-replaces-key.md) | A dead letter replaced another key |
| [deleted-guard](deleted-guard.md) | A try-lock was granted beside a holder |
| [group-ends-in-parts](group-ends-in-parts.md) | A group of locks ended in parts |
| [job-output-and-exit-code](job-output-and-exit-code.md) | `queue work` completed a failed job, or stored a part of its output |
| [large-job-lost-in-failover](large-job-lost-in-failover.md) | A failover lost the response of a job above 8 KiB |
| [large-job-on-narrow-link](large-job-on-narrow-link.md) | A large job never crossed a narrow link |
| [largest-group-fence](largest-group-fence.md) | A conditional `put` failed under a lock of 128 names |
| [leader-names-waiter](leader-names-waiter.md) | Leader, Observe and lock --break took a waiter for the holder |
| [lock-adopts-data-key](lock-adopts-data-key.md) | Lock took over a data key, and granted a held lock |
| [lock-at-watch-limit](lock-at-watch-limit.md) | At the limit of watches, a holder missed its loss and a waiter blocked a free lock |
| [lock-call-of-killed-process](lock-call-of-killed-process.md) | A failed `Lock` call keeps a lock that was granted while its server was down (open) |
| [lock-calls-at-shutdown](lock-calls-at-shutdown.md) | A rolling restart failed `Lock` calls at once |
| [lock-descendants](lock-descendants.md) | The command of `lock` survived beside the next holder |
| [lock-erased-election-value](lock-erased-election-value.md) | `Lock` erased the election value of its lease |
| [lock-in-scripts](lock-in-scripts.md) | `quorate lock` misbehaved under `timeout`, a pager, Ctrl-C and an outage |
| [lock-job-control](lock-job-control.md) | Ctrl-Z or a password prompt hung `lock` |
| [lock-starts-after-loss](lock-starts-after-loss.md) | The command of `lock` started under the next holder |
| [lock-unseen-processes](lock-unseen-processes.md) | A process of `quorate lock` ran beside the next holder, and `lock` aborted at a task limit |
| [lock-watch-refusal](lock-watch-refusal.md) | A waiting `Lock` reported every refused watch as a missing permission |
| [lock-withdrawal](lock-withdrawal.md) | Failed Lock calls that left their key, and waiters that hung or lost their position |
| [lock-without-watch](lock-without-watch.md) | A holder whose watch waits behind writes misses that its lock is broken |
| [many-waiters-at-shutdown](many-waiters-at-shutdown.md) | A shutdown left the keys of thousands of waiters |
| [moved-holder-key](moved-holder-key.md) | A release left a key that the holder had made permanent |
| [moved-holder-listing](moved-holder-listing.md) | `quorate locks` named a waiter as the holder before `upgrade finalize` |
| [mutex-any-deadlock](mutex-any-deadlock.md) | etcd's `Mutex` and an `AcquireAny` call for one name waited for each other |
| [nested-lock-other-cluster](nested-lock-other-cluster.md) | A write to the cluster of an outer lock was refused as fenced |
| [observe-after-compaction](observe-after-compaction.md) | `Observe` failed at a failover after a compaction |
| [observed-waiter](observed-waiter.md) | `elect --observe` and `get_leader` named a waiter |
| [oversized-result](oversized-result.md) | One large result stopped every worker of its queue |
| [previous-observer](previous-observer.md) | Observers of release 0.4 report a waiting candidate as the leader |
| [proxies-with-one-name](proxies-with-one-name.md) | A failover failed a write after another proxy of the machine had started |
| [read-after-group-grant](read-after-group-grant.md) | A range preceded the grant that a timed-out put caused |
| [rebound-lease](rebound-lease.md) | `BindLease` had no effect on a lease whose ID was granted again |
| [recovery-command-mistakes](recovery-command-mistakes.md) | Three mistakes of the recovery tools |
| [release-at-exit-gaps](release-at-exit-gaps.md) | Release at exit missed waiters and a restarted proxy, and one process could take all bindings |
| [history-false-transfer](history-false-transfer.md) | The history showed a transfer for each `lock --release-at-exit` |
| [killed-successor](killed-successor.md) | A killed `lock --adopt --release-at-exit` received the lock |
| [renewals-through-grpc-proxy](renewals-through-grpc-proxy.md) | Two holders, and lost healthy locks, behind etcd's grpc-proxy |
| [repeated-enqueue](repeated-enqueue.md) | A repeated enqueue took its earlier guard for a grant |
| [repeated-signal-after-interrupt](repeated-signal-after-interrupt.md) | After a Ctrl-C, a doubled SIGTERM ended `lock` without a release |
| [rewritten-call-key](rewritten-call-key.md) | A restart or a member's removal deleted held locks |
| [second-holder-after-transfer](second-holder-after-transfer.md) | A lock had two holders after a transfer or beside a share |
| [second-worker-after-transfer](second-worker-after-transfer.md) | A lease got two workers in one queue |
| [signal-after-last-descendant](signal-after-last-descendant.md) | The guard signaled a reused group ID after its last descendant |
| [slow-client-write-order](slow-client-write-order.md) | A slow client's timed-out write overwrote a later one |
| [stale-wait-marker](stale-wait-marker.md) | A repeated enqueue kept its earlier wait marker |
| [tied-contenders](tied-contenders.md) | Two contenders of one transaction both held the lock |
| [timed-out-campaign](timed-out-campaign.md) | A `Campaign` that had timed out overwrote an acknowledged `Proclaim` |
| [transfer-fence](transfer-fence.md) | A former holder passed the fence after a transfer |
| [try-lock-before-marker-deletion](try-lock-before-marker-deletion.md) | A lock was granted beside a try-lock that preceded its last write |
| [verify-first-auth-hash](verify-first-auth-hash.md) | With auth, `archive verify` skipped the first hash of each auth version |
| [waiter-position](waiter-position.md) | A waiter lost its position after a compaction |
| [waiters-before-auth](waiters-before-auth.md) | After `auth enable`, a failover left an election without a leader |
| [watch-count-transaction](watch-count-transaction.md) | `quorate watch --count` stopped inside a transaction |
| [withdrawal-of-shared-key](withdrawal-of-shared-key.md) | A withdrawal deleted a key that another call of the lease used |
| [wrong-lock-responses](wrong-lock-responses.md) | Three wrong responses of lock calls |

### Bugs: watches

| Entry | Bug |
|---|---|
| [progress-before-start-revision](progress-before-start-revision.md) | A progress request was dropped on a follower that was behind |
| [silent-json-watchers](silent-json-watchers.md) | JSON watchers went silent |
| [truncated-watch](truncated-watch.md) | A restart ended `Watch` with "unexpected EOF" |
| [watch-creation-order](watch-creation-order.md) | Locks watched each other's keys through etcd's grpc-proxy |
| [watch-header-revision](watch-header-revision.md) | A watch's header passed undelivered events |
| [watch-limit-after-failover](watch-limit-after-failover.md) | A limit of watches was reported as changed permissions |
| [watches-behind-grpc-proxy](watches-behind-grpc-proxy.md) | Watches behind etcd's grpc-proxy stopped without an error |

### Bugs: proxies

| Entry | Bug |
|---|---|
| [answered-outcomes](answered-outcomes.md) | Answered outcomes filled the limit of stored outcomes |
| [command-without-epoch](command-without-epoch.md) | A timed-out `Proclaim` overwrote a later one |
| [idle-write-session](idle-write-session.md) | A failover failed the first writes of an idle proxy |
| [merged-list-starvation](merged-list-starvation.md) | A merged list never finished while identical ones timed out |
| [merged-list-paused-worker](merged-list-paused-worker.md) | One paused worker delayed another's list by 14 s |
| [shared-evaluation-turn](shared-evaluation-turn.md) | One client's queued reads delayed others' identical lists |
| [relisting](relisting.md) | Caches that listed again together never finished |
| [lost-write-responses](lost-write-responses.md) | A failover lost the responses of large transactions and of slow fetches |
| [compacted-bench-submission](compacted-bench-submission.md) | The generator reported an item that it had never added as orphaned |
| [ping-rounds](ping-rounds.md) | Distant TCP clients delayed other writers |
| [proxy-after-restore-and-replacements](proxy-after-restore-and-replacements.md) | Proxies refused a restored cluster for good |
| [proxy-cluster-change](proxy-cluster-change.md) | A proxy took its clients to another cluster |
| [proxy-earlier-replica-read](proxy-earlier-replica-read.md) | A large serializable read missed its own write on an earlier release |
| [proxy-exit-delay](proxy-exit-delay.md) | Watchers delayed a proxy's exit by 5 s |
| [proxy-failing-replica-reads](proxy-failing-replica-reads.md) | Removing a member failed large reads behind a proxy |
| [proxy-idle-feed](proxy-idle-feed.md) | A compaction during a failover ended an idle watch |
| [proxy-isolated-rack-renewals](proxy-isolated-rack-renewals.md) | Leases expired behind a rack proxy that was cut off |
| [proxy-large-delete](proxy-large-delete.md) | A large delete delayed a proxy's unrelated watches |
| [proxy-late-outage-errors](proxy-late-outage-errors.md) | With frozen replicas, reads failed after 14 s instead of 5 s |
| [proxy-refused-resumption](proxy-refused-resumption.md) | A refusal ended a large Range after a failover |
| [proxy-remembers-cluster](proxy-remembers-cluster.md) | A restarted proxy followed an empty cluster |
| [proxy-repeated-fetch](proxy-repeated-fetch.md) | A small proxy fetched a large event many times |
| [proxy-replacement-order](proxy-replacement-order.md) | Replacing a proxy reordered writes and failed large puts |
| [proxy-replacement-watches](proxy-replacement-watches.md) | Replacing a proxy ended watches as compacted |
| [proxy-restart-order](proxy-restart-order.md) | A write of a proxy's former process followed the calls of the next |
| [proxy-retained-outcome](proxy-retained-outcome.md) | A refused fetch kept its outcome retained |
| [proxy-session-rollback](proxy-session-rollback.md) | A proxy hung after trust-disk |
| [proxy-silent-connection](proxy-silent-connection.md) | A silent data connection stalled a proxy for 15 s |
| [proxy-slow-feed](proxy-slow-feed.md) | A small rack proxy never delivered a large value on a narrow link |
| [proxy-start-during-drain](proxy-start-during-drain.md) | A proxy that started while another drained could not be replaced |
| [read-after-timed-out-write](read-after-timed-out-write.md) | A timed-out write took effect after a read had shown it absent |
| [reads-without-quorum](reads-without-quorum.md) | A proxy refused serializable reads without a quorum |
| [starting-proxy-cluster-check](starting-proxy-cluster-check.md) | A starting proxy served calls that name another cluster |
| [stubs-taken-for-grpc-proxy](stubs-taken-for-grpc-proxy.md) | grpc-go's stubs got the header revision 2^63 - 2 |
| [write-order](write-order.md) | A timed-out write overwrote a later one |

### Bugs: overload and memory

| Entry | Bug |
|---|---|
| [apply-copy-bound](apply-copy-bound.md) | Small requests made apply copy large values until all replicas died |
| [busy-client-throttled](busy-client-throttled.md) | The byte window throttled a busy client on an idle link |
| [catch-up-collapse](catch-up-collapse.md) | A backlog of watch events kept itself alive |
| [chunked-lock-holds-budget](chunked-lock-holds-budget.md) | A waiting JSON `Lock` held the memory of the largest body |
| [closed-call-window](closed-call-window.md) | A stream limit of 0 blocked clients after an overload |
| [compressed-requests](compressed-requests.md) | Compressed requests escaped every limit on input |
| [cpu-quota](cpu-quota.md) | A replica ignored its CPU quota |
| [direct-clients-on-full-link](direct-clients-on-full-link.md) | Direct clients lost their leases on a full link |
| [dual-alpn-memory](dual-alpn-memory.md) | Connections that offered both `h2` and `http/1.1` had no memory limits |
| [full-quota-stops-workers](full-quota-stops-workers.md) | A full quota kept workers from emptying a queue |
| [grpc-go-stream-memory](grpc-go-stream-memory.md) | With `--transport grpc-go`, streams without credentials killed a replica |
| [handshake-burst](handshake-burst.md) | TLS handshakes starved consensus |
| [handshake-collapse](handshake-collapse.md) | JSON clients stayed in a cycle of timeouts and handshakes |
| [json-watchers-hold-budget](json-watchers-hold-budget.md) | Stalled JSON watchers held the output budget |
| [large-reads-starve-streams](large-reads-starve-streams.md) | Large reads starved `Observe`, and left events less than their share |
| [large-reads-starve-writes](large-reads-starve-writes.md) | Large reads starved a proxy's writes |
| [link-congestion](link-congestion.md) | Small calls on a full link cost direct clients their leases; which evidence proves a congestion |
| [lock-burst](lock-burst.md) | A burst of Lock calls stopped the cluster |
| [memory-of-valid-requests](memory-of-valid-requests.md) | Valid requests took a process past its memory limit |
| [mid-size-json-response](mid-size-json-response.md) | A small replica dropped JSON responses of 4 to 8 MiB |
| [prefault-past-reservation](prefault-past-reservation.md) | Plain writes crashed replicas when the heap outgrew its reservation |
| [queue-item-reservation](queue-item-reservation.md) | Claims doubled a queue's data |
| [medium-read-burst](medium-read-burst.md) | An idle replica dropped the responses of a burst of medium reads |
| [outage-uses-attempts](outage-uses-attempts.md) | An outage made a healthy item a dead letter |
| [json-stream-garbage](json-stream-garbage.md) | Unread JSON streams made several times their size in garbage |
| [slow-burst-refused](slow-burst-refused.md) | A proxy refused a burst of large puts that arrived slowly |
| [quota-exemption-bounds](quota-exemption-bounds.md) | Concurrent moves, waiting workers and bursts of claims passed a full quota without bound |
| [quota-spare-processors](quota-spare-processors.md) | Under a CPU quota, one computation delayed all calls |
| [raised-latency-stalls-calls](raised-latency-stalls-calls.md) | A lasting rise of the round trip almost stopped a connection that renews leases |
| [repeated-renewals](repeated-renewals.md) | A stall multiplied the renewals of etcd's Go client |
| [connection-budget](connection-budget.md) | Late answers made the packages' clients open more connections |
| [reconnect-storms](reconnect-storms.md) | Saturated pollers starved the handshakes of reconnecting clients |
| [reconnection-behind-writes](reconnection-behind-writes.md) | Clients that reconnect to a proxy with a full uplink lose their sessions |
| [reopening-keeps-state](reopening-keeps-state.md) | A follower that reopened for a snapshot kept both states |
| [restart-memory](restart-memory.md) | A start exceeded a memory limit of 128 MiB |
| [separate-read-window](separate-read-window.md) | Large reads bypassed a proxy's flow control |
| [small-memory-limit](small-memory-limit.md) | A full replica with the most watches exceeded a limit of 128 MiB |
| [starved-proxy](starved-proxy.md) | Hosts that moved to a starved rack proxy, and the generator's part in the loop |
| [stream-limit-breaks-grpcio](stream-limit-breaks-grpcio.md) | A lower stream limit made Python clients spin or hang |
| [streamed-tables](streamed-tables.md) | A snapshot or backup of a long queue killed the replica |
| [rebuild-during-replay](rebuild-during-replay.md) | A follower that was rebuilt during its replay held two states |
| [throttled-proxy](throttled-proxy.md) | A throttled rack proxy answers too late |
| [uncounted-tables](uncounted-tables.md) | The quota omitted the tables of locks, and maps kept their largest size |
| [watch-events-delay-responses](watch-events-delay-responses.md) | Responses waited behind watch events on a narrow link |

### Bugs: security and auth

| Entry | Bug |
|---|---|
| [audit-log-level](audit-log-level.md) | `--log-level warn` hid the audit lines of successful actions |
| [audit-of-large-deletes](audit-of-large-deletes.md) | Large deletes were missing from the audit log |
| [certificate-in-use](certificate-in-use.md) | `status` called a certificate healthy until it expired |
| [import-duplicate-permissions](import-duplicate-permissions.md) | A revocation left an imported permission in place |
| [leaked-signing-key](leaked-signing-key.md) | A leaked signing key survived `revoke tokens` |
| [listing-page-token](listing-page-token.md) | Page tokens revealed the keys of unreadable locks |
| [login-starvation](login-starvation.md) | One password guesser behind a proxy blocked the logins of other hosts |
| [anonymous-rollback-claim](anonymous-rollback-claim.md) | A caller without credentials degrades the health verdict (open) |
| [unreported-rollback](unreported-rollback.md) | With auth, a real rollback left `status` healthy |
| [lease-owner](lease-owner.md) | Any user could end a lease without keys |
| [password-proof](password-proof.md) | A restart ended the sessions of password users |
| [password-proof-lockout](password-proof-lockout.md) | One wrong password made all logins of its user wait for bcrypt |
| [session-shares](session-shares.md) | One or two users took all write sessions |
| [peer-user-check](peer-user-check.md) | The user check of a plaintext peer port failed open |
| [proxy-revocation-list](proxy-revocation-list.md) | A proxy served revoked certificates |
| [receipt-after-rotation](receipt-after-rotation.md) | After `revoke tokens`, a proxy left the key of a failed waiter |
| [remote-access-after-auth-disable](remote-access-after-auth-disable.md) | Open connections of other machines had full access after `auth disable` |
| [requests-without-credentials](requests-without-credentials.md) | Requests without credentials killed a replica or a proxy |
| [revocation-without-effect](revocation-without-effect.md) | `revoke certificate` reported revocations that barred nothing |
| [revoked-cleanup-token](revoked-cleanup-token.md) | `revoke tokens` stopped a replica's withdrawals |
| [revoked-proxy-connection](revoked-proxy-connection.md) | Revoking a proxy's replaced certificate failed its workers |
| [role-change-pacing](role-change-pacing.md) | Changes of a widely held role made other clients time out |
| [stale-credentials](stale-credentials.md) | A replica that was behind accepted revoked certificates and expired tokens |
| [stored-response-owner](stored-response-owner.md) | A stored response was repeated without credentials |
| [tokens-from-before-upgrade](tokens-from-before-upgrade.md) | A token from before an upgrade survived its certificate's revocation |
| [watch-token-proof](watch-token-proof.md) | A proxy's change of upstream ended watches with an expired token |

### Bugs: client packages

| Entry | Bug |
|---|---|
| [asyncio-absorbed-cancellation](asyncio-absorbed-cancellation.md) | An asyncio block worked on after an absorbed cancellation |
| [asyncio-child-tasks](asyncio-child-tasks.md) | An asyncio block's child task worked on without its lock |
| [asyncio-executor-steps](asyncio-executor-steps.md) | An asyncio block released its lock while its step ran in a thread |
| [asyncio-guard-during-close](asyncio-guard-during-close.md) | `guard_work` started new blocks while a close was stopping the others |
| [asyncio-transfer-beside-sibling](asyncio-transfer-beside-sibling.md) | The siblings of a transferring task worked on beside the successor |
| [cache-lag](cache-lag.md) | A cache was "current" while 20 s behind |
| [client-small-fixes](client-small-fixes.md) | Small bugs of the clients |
| [command-with-epoch](command-with-epoch.md) | A timed-out completion overwrote a later write |
| [completion-overlapping-writes](completion-overlapping-writes.md) | A lost completion with a put in its deleted range stayed unknown |
| [denied-result](denied-result.md) | An item whose result is denied stops every worker: a reverted fix |
| [early-revocation](early-revocation.md) | Two holders worked at once after a fault of 7 to 9 s |
| [etcd-restore](etcd-restore.md) | A cache kept lost values after a restore of etcd |
| [expected-cluster](expected-cluster.md) | Another cluster executed a client's write |
| [false-completion](false-completion.md) | A completion reported success without its writes |
| [incomplete-list](incomplete-list.md) | `get --prefix` did not say that its list was incomplete |
| [get-stream-retry](get-stream-retry.md) | Go's GetStream had no failover and no new login |
| [go-context-under-mutex](go-context-under-mutex.md) | The Go client deadlocked under a lock's context |
| [go-many-locks](go-many-locks.md) | A Go client lost locks at the limit of open calls |
| [handler-spin-after-restore](handler-spin-after-restore.md) | A Go handler spun for ever after a restore |
| [hanging-job-under-deadline](hanging-job-under-deadline.md) | A hanging job under a worker's deadline never became a dead letter |
| [host-name-addresses](host-name-addresses.md) | A name with three addresses gave no failover |
| [idle-producer-submission](idle-producer-submission.md) | An idle producer's submission failed at a failover |
| [lease-reuse](lease-reuse.md) | The Go package reused the lease of a lost lock |
| [lost-lock-applied-write](lost-lock-applied-write.md) | The clients reported applied writes as rejected |
| [mass-cancellation](mass-cancellation.md) | Canceling 50,000 calls ended a Go client's other locks |
| [moved-group-member](moved-group-member.md) | A holder was not told that a key of its group had left its lease |
| [moved-members](moved-members.md) | Direct clients lost their locks once all their endpoints had been replaced |
| [idle-client-members](idle-client-members.md) | An idle client stopped learning members once its replica had restarted |
| [narrow-link-restarts](narrow-link-restarts.md) | Large reads restarted for ever on a narrow link |
| [package-barrier-reset](package-barrier-reset.md) | The packages' barrier calls did not follow a reset |
| [package-fence-after-transfer](package-fence-after-transfer.md) | The packages' former holder wrote after a transfer |
| [python-adopted-lock](python-adopted-lock.md) | Python's adopted lock outlasted its session, and had a false name |
| [python-background-close](python-background-close.md) | A block worked on after `create_task(client.close())` |
| [python-canceled-worker](python-canceled-worker.md) | Canceling a Python worker used an attempt |
| [python-change-order](python-change-order.md) | Python's Change listed one key as written and deleted |
| [python-close-beside-holder](python-close-beside-holder.md) | Closing a Python client released a lock under another task |
| [python-enum-name](python-enum-name.md) | A Python lock that an Enum member named had two holders |
| [python-finalizer-deadlock](python-finalizer-deadlock.md) | A finalizer or a signal handler deadlocked the Python package |
| [python-iterator-close](python-iterator-close.md) | Closing an asyncio job iterator released a job under its block |
| [python-iterator-end](python-iterator-end.md) | Python's job iterator ended silently |
| [python-large-list](python-large-list.md) | A large list stopped a Python client's renewals |
| [python-lost-release](python-lost-release.md) | Python doubted a lock that was held until its release |
| [python-many-locks](python-many-locks.md) | A Python client lost most of its 500 locks |
| [python-nested-guards](python-nested-guards.md) | Nested guards did not outlast a suspension |
| [python-poller-start](python-poller-start.md) | One failed thread start made a Python process unusable |
| [python-proclaim-failover](python-proclaim-failover.md) | A failover failed Python's proclaim_value |
| [python-release-beside-guard](python-release-beside-guard.md) | After a break, Python released a lock during the cleanup of another task's `guard_work` |
| [python-shared-leader](python-shared-leader.md) | Python's get_leader named a shared holder |
| [python-stream-after-goaway](python-stream-after-goaway.md) | A rolling restart hung a Python stream for ever |
| [python-thread-limit](python-thread-limit.md) | A Python holder missed a break after a shortage of threads |
| [python-transfer-beside-blocks](python-transfer-beside-blocks.md) | An asyncio transfer left other blocks working beside the successor |
| [python-transfer-in-task](python-transfer-in-task.md) | A Python transfer canceled its own caller |
| [python-withdrawn-permission](python-withdrawn-permission.md) | Withdrawing the permission for some locks cost a Python client others |
| [recheck-after-replaced-guard](recheck-after-replaced-guard.md) | The Go package waited 20 s for a free lock |
| [refused-lease-ends-lock](refused-lease-ends-lock.md) | A refused lease ended a healthy Go lock |
| [rejected-completion](rejected-completion.md) | Rejected completions moved a whole queue to the dead letters |
| [repeated-transfer](repeated-transfer.md) | A transfer was executed twice |
| [repeated-proclaim](repeated-proclaim.md) | Go's Proclaim was executed twice |
| [revoked-list-reset](revoked-list-reset.md) | A list that lost its permission ended with `Internal` |
| [second-client-context](second-client-context.md) | A second Go client failed under the first one's lock |
| [shared-barrier-watch](shared-barrier-watch.md) | A shared barrier watch hid an opening |
| [shutdown-uses-attempts](shutdown-uses-attempts.md) | A worker's shutdown used up attempts and dropped finished jobs |
| [unnoticed-lock-loss](unnoticed-lock-loss.md) | A lost lock went unnoticed |

### Bugs: operator commands and upgrades

| Entry | Bug |
|---|---|
| [archive-access](archive-access.md) | The shipped deployments could not use their archive |
| [archive-long-listing](archive-long-listing.md) | An intact archive could not be restored or continued |
| [archive-lost-states](archive-lost-states.md) | The archive lost states after ordinary faults |
| [archive-forked-log](archive-forked-log.md) | A lost segment forked the log of two archivers |
| [archive-damaged-objects](archive-damaged-objects.md) | A damaged object left the lag metric at one second |
| [imported-guard](imported-guard.md) | An imported guard blocked the lock of its parent |
| [repeated-restore-tokens](repeated-restore-tokens.md) | A second restore repeated fencing tokens |
| [restore-later-holder](restore-later-holder.md) | A restore to a time granted a lock while a later holder ran |
| [archive-progress-timeouts](archive-progress-timeouts.md) | The archiver and the standby hung, and a full store was never freed |
| [archive-time-bounds](archive-time-bounds.md) | Restores to a time, and promotions, lacked writes that they reported |
| [archiver-clock-jump](archiver-clock-jump.md) | One jump of the archiver's clock had lasting effects |
| [backup-interrupted-transfer](backup-interrupted-transfer.md) | A backup failed when its replica ended during the transfer |
| [command-wrong-answers](command-wrong-answers.md) | Three wrong answers of the command line |
| [contender-index](contender-index.md) | `upgrade finalize` and `member remove` stalled a cluster with many leased keys |
| [export-unguarded-holder](export-unguarded-holder.md) | After an export, etcd granted a held lock to a try-lock |
| [finalize-promise](finalize-promise.md) | A failed `upgrade finalize` had already ended the rollback |
| [finalize-through-earlier-release](finalize-through-earlier-release.md) | A refused `upgrade finalize` raised the cluster version |
| [finalize-to-version-6](finalize-to-version-6.md) | Two mistakes of `upgrade finalize` that a sixth version exposed |
| [import-lagging-member](import-lagging-member.md) | `import` lacked a lease if a member of etcd was cut off |
| [import-late-write](import-late-write.md) | An import succeeded although etcd changed while it ran |
| [import-leaseless-holder](import-leaseless-holder.md) | An import dropped a holder without a lease |
| [import-moved-contender](import-moved-contender.md) | `import` dropped a contender whose lease changed in etcd |
| [import-revision](import-revision.md) | An import at etcd's own revision hid that revision's change |
| [items-restored-as-data](items-restored-as-data.md) | Items came back as plain keys, and never ran |
| [lease-expiry-alert](lease-expiry-alert.md) | A restart fired the alert for mass lease expiry |
| [member-update-dead-addresses](member-update-dead-addresses.md) | `member update` accepted dead addresses for every voter |
| [multiline-cluster](multiline-cluster.md) | A line break in `--cluster` started separate clusters |
| [nameless-learner](nameless-learner.md) | Repeated member commands did not recognize their own learner |
| [operator-command-failures](operator-command-failures.md) | Documented operations that failed as written |
| [promotion-beside-growing-archive](promotion-beside-growing-archive.md) | A standby was promoted while its archive grew |
| [removed-member-directory](removed-member-directory.md) | A restore accepted the directory of a removed member |
| [replace-after-removal](replace-after-removal.md) | `member replace` did not mention that the replacement was still a learner |
| [replace-beside-spare](replace-beside-spare.md) | A spare and `member replace` both replaced one voter |
| [restore-delay-overlap](restore-delay-overlap.md) | The restore delay ended before a holder's TTL |
| [restore-deletes-data](restore-deletes-data.md) | A restore deleted data that counted as contenders |
| [restore-later-revocations](restore-later-revocations.md) | A restore to an earlier time accepted revoked certificates again |
| [restore-memory](restore-memory.md) | A restore held all leased data twice |
| [restore-revision](restore-revision.md) | A second restore lowered the revision |
| [restore-to-submission](restore-to-submission.md) | A restore to a revision turned an unclaimed item into a dead letter |
| [restore-watch-boundary](restore-watch-boundary.md) | A watcher missed a restore with the lowest valid `--revision` |
| [restored-member-list](restored-member-list.md) | A restore left etcd's Go clients without an endpoint |
| [standby-other-file](standby-other-file.md) | A stray file turned the standby's site into an empty cluster |
| [standby-two-states](standby-two-states.md) | A standby that loads a newer base holds two states: a reverted fix |
| [survivor-revision](survivor-revision.md) | The manual's rule chose the survivor with the shorter log |
| [trust-socket-order](trust-socket-order.md) | `trust-disk` found no socket on a replica that answered |
| [undo-deletes-dead-letters](undo-deletes-dead-letters.md) | `undo` deleted dead letters without restoring their items |
| [restore-includes-next-write](restore-includes-next-write.md) | A restore to a revision had the write of the next one |
| [standby-repaired-base](standby-repaired-base.md) | A standby never read a repaired base again |
| [concurrent-removals](concurrent-removals.md) | Two concurrent removals left one replica |
| [archiver-auth-enable](archiver-auth-enable.md) | `auth enable` ended an archiver that had a password |
| [successor-after-restore](successor-after-restore.md) | `lock --adopt` exited after a restore |
| [racks-of-lost-site](racks-of-lost-site.md) | A host proxy stayed with the rack proxies of a lost site |
| [undo-large-value](undo-large-value.md) | One imported value above 4 MiB stopped `undo` |
| [undo-later-changes](undo-later-changes.md) | `undo` restored deleted keys, or lost the values that it was to restore |
| [undo-past-database-quota](undo-past-database-quota.md) | `undo` could not take back the change that exceeded `--quota` |
| [undo-under-quota](undo-under-quota.md) | `undo` stopped under a quota that both states fit |
| [unusable-restore-sources](unusable-restore-sources.md) | A restore or an import accepted state that was known to be wrong |
| [verification-under-first-release](verification-under-first-release.md) | An upgraded replica stayed unverified under the first release |

### Bugs: tests and tools

| Entry | Bug |
|---|---|
| [burst-test-quota](burst-test-quota.md) | The test of direct clients under a burst failed on slow machines |
| [erased-under-live-leader](erased-under-live-leader.md) | A test that raced with the surviving leader |
| [full-scale-reports](full-scale-reports.md) | Refusals and a slow start that smaller runs did not show |
| [ignored-sighup-test](ignored-sighup-test.md) | A test of `lock` failed when SIGHUP was ignored |
| [log-repair-test](log-repair-test.md) | A test damaged a value that the WAL did not hold yet |
| [orphaned-lock-trace](orphaned-lock-trace.md) | The failed check `orphaned_lock` was a stall, not a lost grant |
| [python-test-ports](python-test-ports.md) | Two servers of a Python test could get the same port |
| [stalled-echo](stalled-echo.md) | `quorate-bench` reported a slow run as meeting its objective |
| [starved-load-generator](starved-load-generator.md) | Two tests of narrow links fail if their own process is starved |
| [full-proxy-link](full-proxy-link.md) | Open: writes fail on a full, lossy link between proxies |
| [burst-on-slower-path](burst-on-slower-path.md) | Open: a burst is refused just after the round trip has risen |
| [resumed-writes](resumed-writes.md) | A paused worker's puts of up to 256 KiB bypassed the window when it resumed |
| [unseen-expiry-trace](unseen-expiry-trace.md) | The generator missed the expiry of lost hosts' leases |
