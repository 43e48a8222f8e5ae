# Fault suite and audit

The simulator does not run the RPC layer, the peer transport, the watch dispatcher, the proxy or a kernel. The fault suite
runs all of them, and sees only what clients see. Its author had written none of the server.

## Design

- **One reference history, not trusted.** A watcher that changes endpoint every second records all changes. It is checked
  against acknowledged writes, each key's version counter, every other watcher, and every endpoint's final state.
- **Unknown outcomes are resolved first.** Values are unique, so a write that timed out is either among the changes or is
  left out of Porcupine's input. If a read saw a write that was left out, no linearization exists.
- **Wrong guess: that makes the search linear.** Four of the first 40 runs hung in Porcupine. Dozens of reads wait together for a
  paused or cut-off replica and then return the same value, and Porcupine tries their subsets. Only the read of a state that
  ends first and the one that starts last constrain anything; with the others dropped, the check of a scenario takes under a second.
- **No speed assertions.** Lateness of expiry counts only time in which writes commit within 100 ms. The cost is sensitivity:
  see the mutations below.
- **Clients reach both sides of a partition**, since only they can observe a stale answer. The paused leader is also cut off
  before it resumes; otherwise its successor's messages can arrive before it handles the waiting reads.
- **Each replica's monotonic clocks have their own origin** (a time namespace). On one machine, a comparison of two replicas'
  readings would otherwise work by accident.
- **No fake wall clock, [at first](power-loss-and-wall-clock-tests.md).** The server reads none, so there is nothing to fake, and a lint rule keeps it so. A ten-minute random run
  on a disposable VM had 60 real jumps of +5, -9 and +4 hours in its first seven minutes, with no violation in that time.

## Bugs found

| Symptom | Cause | Fix |
|---|---|---|
| With three follower disks stalled, a 12 s lease expired after 0.6 s in which it could be renewed | The followers still answered heartbeats, so the leader advanced log time although no renewal could commit | Log time stays within half an election timeout of the committed entry's |
| A random run had no service for 14 s, and lost a live lease through the first bug | The quorum needed a follower that was saving a received snapshot. That save was paced, at 8 MiB/s or over 20 s, to protect WAL writes that were all waiting for it | It is not paced. Rebuilding a replica with 1 GB, beside four others on one disk, took 21 s instead of 47 s (one run each, and the threading changed between them) |
| Two scenarios with 1 MiB values crashed a replica, minutes after the peer sockets moved to the consensus thread | The goroutine that drains a backed-up queue could empty it between a write and its flush, and the flush indexed an empty buffer | The flush returns if the queue is empty |
| After 49 minutes of random faults and a power loss on all replicas, the cluster waited for ever | A replica had lost its identity file. Its peers were still loading and reported the membership with which they had joined, so it adopted the ID of a removed member at its address. The unanimous election needed its real ID | Ignoring loading peers left the case in which all that answer have missed the change. The membership must now be [known to be current](cluster-identity.md#discovery) |
| One write in an hour was executed twice, 35 ms after a replica resumed from a 4 s pause | A poller samples the clock once per iteration. Paused in between, it gave a new request a deadline that had already passed, proposed the write and answered `DeadlineExceeded`. etcd's Go client repeats any call after that code while its own deadline lasts | The deadline counts from a clock reading after the request arrived. The history was not kept, so the cause was inferred; a test of 40 short pauses then repeated a write in three of four runs, and in none of 16 with the fix |

The first came from reading `stampLogTime`, and the stalled-majority test passed until it checked the lease directly: the
workload's clients resend renewals, and those were appended in time. The exit of a diverged replica had no test; it has one now.

## Failures that were not bugs

- **Thousands of stale reads and two lock holders, once.** The proxy of that run had exited with `address already in use`: two tests had drawn the same
  random loopback subnet, so the clients used another cluster's proxy. With 40 clusters that has a chance of 1% per run. A cluster now reserves its subnet.
- **A late expiry behind the proxy.** A 5 s lease lasted 9.4 s. The proxy's replica was cut off with a renewal in flight, the proxy
  repeated it elsewhere, and the first copy committed when the link returned. A proposal cannot be recalled, so this is now a
  documented limit. The checker allows proxied leases one more TTL, and is unchanged for the others.
- **A saturated load generator.** One shard at scale 0.1 fell up to 18 s behind. It lost 184 leases, and reported six late expiries.
  The recording clients of the same run lost none and saw none. See the next section.

## Leases that the generator lost

The generator ran renewals and arrivals in one order of scheduled times, so a backlog of reads delayed every renewal by as much.
For each lost lease it now reports when the next renewal was due and when it was sent. `leases_unrenewed` counts those that it did not send within the TTL.
Both counts fail a test. Random faults with one shard, overloaded on purpose, on an 8-core VM:

| Order | Run | Leases lost | Not renewed within the TTL |
|---|---|---|---|
| By scheduled time | 5 minutes at scale 0.2 | 3,130 | 3,130 |
| | 12 minutes at scale 0.08, four clusters | 806; 3,629; 7; 42 | 806; 3,591; 7; 42 |
| | 9 minutes at scale 0.1, four clusters | 126; 202; 96; 111 | 126; 202; 93; 111 |
| **Timers before overdue arrivals** | 5 minutes at scale 0.2, the same seed | 0 | 0 |

The three exceptions at scale 0.1 were renewed 9.7-9.9 s into a TTL of 10 s. The times of the other 38 were not kept; that generator was 76 s behind.
The original runs kept no such record either, so their 184 and 2 losses are explained by reproduction only.

**The six late expiries did not recur** in these runs. Reading the check found an error that could produce them: it discounted outages from the abandonment
of a lease, although the TTL runs from the last renewal. These are at most 3 s apart, within the tolerance of 5 s, unless the generator lags. It now counts from the renewal.

## Long runs

All ran on 8-core VMs, with one cluster per read mode at once unless noted, and `fleet` at scale 0.05.

| Commit | Run | Result |
|---|---|---|
| `112f887` | One hour: 581 faults, 117 million fleet requests, 1.9 million recorded reads and writes, 8.9 million deliveries | No violation, no lease lost |
| `3ed45ad` | One hour, another seed | Both clusters stopped at the identity bug after 49 minutes, so their histories were not checked |
| `65913d2` | 40 minutes, 705 faults | No violation. It failed all the same: the fleet lost two leases while its generator was 8 s behind, on a host that stole about 14% of the CPU |
| `629298b` | 10 minutes, read-index, 1 GB of keys, scale 0.1, 64 faults | No violation, no lease lost |
| `65913d2` | 6 minutes over TLS at scale 0.03, with the pacing thresholds lowered so that the loops were paced; then every scenario under the race detector | No violation, no race |
| `f455ba1` | One hour: 981 faults, 109 million fleet requests, 1.6 million recorded reads and writes, 9.1 million deliveries | No violation, no lease lost |
| `f455ba1` | 10 minutes, read-index, 1 GB of keys, one shard at scale 0.1, 67 faults | No violation, no lease lost |
| `8691f56` | 40 minutes, 817 faults; before it, every scenario | No violation, no lease lost |
| `f1e8f75` | 10 minutes, lease mode, 1 GB of keys, one shard at scale 0.1, 62 faults | No violation, no lease lost |
| `cc8db30` | 8 minutes over TLS at scale 0.03, 207 faults; before it, every scenario | No violation, no lease lost |
| `cc8db30` | One hour: 921 faults, 107 million fleet requests | **One write executed twice** in lease mode: the deadline bug above. No lease lost. No hour has run since its fix |

## Failover

The longest gap between the acknowledged writes of one client of a follower, when the leader fails: p90 of 20 trials in
milliseconds, with the maximum in brackets. Five replicas, a proxy and `fleet` at scale 0.1 (34,000 requests/s, 200 MB) shared
one 8-core AMD EPYC VM, with a 1 s election timeout. The command is in [the manual](../docs/fault-suite.md). No lease was lost in any trial.

| Fault | Target | Read-index, `112f887` | Read-index, `b5fbcb4` | Lease, `112f887` | Lease, `b5fbcb4` |
|---|---|---|---|---|---|
| Shutdown | 50 | 36 (41) | 42 (56) | 49 (82) | **92** (104) |
| Kill | 300, read-index only | 58 (93) | 79 (90) | 1,119 (1,238) | 1,268 (1,632) |
| Freeze | 1,500 | 1,203 (1,226) | 1,215 (1,266) | 1,200 (1,241) | 1,308 (1,419) |
| Cut-off | 1,500 | 1,250 (1,320) | 1,266 (1,309) | 1,203 (2,378) | 1,302 (1,376) |

The miss follows the host, not the read mode. Three more shutdown runs on `629298b` gave 104 in lease mode with 22% of the
CPU stolen, 33 in read-index mode with 2%, and 28 in lease mode with 1%. After a kill, lease mode must wait until the followers' promises expire.

`9a23e63` on two VMs, which lost 2-3% and 0.1% of their CPU:

| Fault | Read-index | Lease |
|---|---|---|
| Shutdown | 30 (31); 23 (31) | 30 (44); 20 (23) |
| Kill | 80 (174); 50 (54) | 1,109 (1,124); 1,081 (1,089) |
| Freeze | 1,210 (1,230); 1,195 (1,296) | 1,175 (1,277); 1,133 (1,207) |
| Cut-off | 1,248 (1,260); 1,242 (1,295) | 1,266 (1,301); 1,218 (1,300) |

## Mutations

| Deliberate bug | Scenario | Result |
|---|---|---|
| The leader lease never ends | `LeaderFrozenFor12Seconds` | Not caught: the leader also resigns for lack of a quorum before it serves reads |
| The same, and the leader never resigns | The same | `linearizability`, `revisions`, `minority-refusal` |
| Every restarted disk is trusted | `LostDiskFormsNoQuorumWithLaggingReplicas` | A replica panics on a conflict with a committed entry |
| Log time runs 20% fast | `OneWayPartitions` | `early-expiry`, `lock-exclusion`, and the fleet's checks |
| Log time runs at a third of real time | `OneWayPartitions` | `late-expiry` alone on a machine; not caught with nine clusters on 8 cores |
| The Lock service does not wait | `KillAnyTwo` | `lock-exclusion`, `fencing` |
| A cut-off replica keeps its keepalive streams | `StreamsOnCutOffReplicaEnd` | The stock client loses its lease |
| A long catch-up skips a revision | `KillAnyTwo`, `RandomFaults` | Missed at first, because no watcher lagged by more than one scan. With lagging and replaying watchers, `watch-completeness` in one of three short runs |

## Review of other test changes

`Process.Pause` now waits until the process has stopped, which only removes a race. `TestFleetSurvivesLossOfLeader` accepts an
acquisition in any second from the fourth on, not only in the last: it still shows the recovery, but no longer that it lasts.

## Review of the simulator's harness

Three changes were made to it after failures. None removes a safety check from a state that is still generated.

- The injector avoids a majority of empty disks. That state waits for the operator by design, and `test/e2e` covers it.
- Slow syncs and reordering end with the other faults. Liveness is therefore shown only for ordered links and syncs below 2% of the election timeout.
- The minority checker uses the smallest voter count that any proposed removal could produce. That is sound, but weaker for the rest of a seed that proposed one.
