# The leader answers a proxy's reads while the proxy asks the voters

**Problem.** A read through a proxy took two round trips in sequence: to its replica, and that replica's [barrier](follower-round-trips.md).
Behind 2.8 ms that is 5.6 ms, against a target of 5 for the whole read.

## Options

`d` is the one-way delay. The read begins at time 0, and must see every commit that anybody could have seen by then.

| Option | Trips | Serving replicas | Why, or why not |
|---|---|---|---|
| **The leader answers at once, and the proxy asks other voters for their term** | 1 | The leader | Built. It is used while the leader could serve all reads |
| A read quorum: a follower answers with its applied index, and the proxy compares that with a majority's | 1, or 3 after a mismatch | All | At time `d` the follower knows the commits up to time 0, and the majority reports those up to `d`. So it fails after any commit within `d`, and the fleet commits in every such interval. Not built |
| The proxy has the leader and voters send their confirmations to the serving follower | 1.5 | All | 4.2 ms of network leave 0.8 ms for the rest, which takes over 1.5. Followers could no longer share one request among all proxies. Not built; it is the next step for loads above the leader's capacity |
| A follower answers for keys that its uncommitted entries do not change | 1 | All | Entries are compressed, and expiry, grants and permissions change keys that no entry names. The header's revision would also precede acknowledged writes. Not built |

The last three were rejected by this arithmetic, not by a prototype.

## Protocol

1. The proxy marks a message of reads as speculative, and asks as many other voters as a majority needs for their incarnation and term.
2. The leader takes its `ReadQuorum`: its term, and the incarnations of the verified processes that it counts as voters. It waits until its commit index is applied, and answers. Each response, also an error, carries the quorum.
   It takes a barrier as before while its latest membership entry is uncommitted, which includes the first entry of its term, and in lease mode.
3. The proxy holds a response until enough of those incarnations have reported that term, in answer to queries that it sent after the read arrived.
4. If that takes half a latency longer, it asks the leader for a barrier. The same process and term afterwards confirm the response, and anything else makes the proxy repeat the read.
   Messages then take barriers, and each barrier query races with the voters. Speculation resumes once they win.

A held response counts as unanswered, so hedging and failover treat it like any other. Neither query nor read takes a consensus step: that stage publishes the term, the quorum and the commit index before it sends anything.

## Safety

Let the read begin at `t0`. At `t1 >= t0` the leader `L` of term `T` has the commit index `c`, and its latest membership `C` is committed. The response reflects at least `c`.

**If no leader of a term above `T` was elected before `t0`, the response is current.** Entries of `T` are committed only by `L`, which publishes its commit index before any message or apply reveals it.
Entries of earlier terms that ever commit precede the first entry of `T`, which is at most `c`.

**The reports exclude such a leader.** Take the first one that was elected.

- Its log has `C`, because `C` is committed. It has no later membership: `L` had appended none by `t1`, and no other later leader existed. So it won a majority of `C`, or all of `C`.
- `L` and the reporting voters are a majority of `C` too, so some member is in both. One process of that member voted above `T` before `t0`, and one was verified and in `T` at or after `t0`.
- They are not the same process, because a term never falls, and is published before a vote leaves.
- So `L` counts one process of a member while another has voted. That is the case which [verification](two-processes-of-one-member.md) excludes for the leader's own rounds, and the quorum holds exactly the processes that such a round would count.
  A process with a lost or old disk is unverified, and `L` cannot verify it without a commit. One with a stale witness has a new incarnation, which `L` counts only after it has been told of the later verification.
  If `L` verified a replacement, it had stopped counting the former process.

A barrier that `L` began after `t0` and completed by the end of `T` proves the same, by the existing argument.

| Case | What holds |
|---|---|
| Clocks, pauses, delayed answers | No time is compared. An answer covers only the requests that preceded its query |
| A restore, or another cluster at the same address | Incarnations are random, so none of its processes is in the quorum |
| A learner, a removed member, two connections to one voter | The quorum lists each voter's process once, and nothing else |
| Replicas of 0.4 | They state no capacity and no vote in their status, so they get neither marker nor query |
| Proxies of 0.4, and host proxies | They mark no message. A rack proxy passes on only confirmed responses |

Wrong guess: that the proxy could count member IDs, as the design's draft did. A follower's query carries the verification that revokes a stale witness, and a proxy has none (`TestStaleWitnessConfirmsNoSpeculativeRead`).

## Which reads go to the leader

Ten times the fleet needs all five replicas, so `route/leader_reads.go` moves a proxy's batched reads only if all of these hold. Watches and large reads stay on the active upstream.

| Condition | Reason |
|---|---|
| The proxy has 2,000 reads a second | Each message causes up to two queries, which only batches repay |
| The replicas are 1 ms apart, without queues | Below that the barrier is cheap. The estimate needs seconds to rise, so that load on loopback does not look like distance |
| The load of the whole cluster is below 75% of 150,000 reads a second for each core of the leader | The sum hardly changes when proxies move. The leader's own load would make all of them come and go together |
| The leader's probes, less one round trip, are faster than those of the active upstream | It covers a distant leader, and one whose network is saturated |
| The leader is in the proxy's `--zone`, and enough voters are connected | A busy proxy has three connections, which suffice for five voters |

Wrong guess: that every move away needs a pause of 5 to 15 s. A lull between two phases of the benchmark then cost the gain in about one run of three. Only load and latency, which the move affects, now cause it.

## Figures

[round-trips.sh](experiments/proxy-cpu/round-trips.sh) on an idle 32-core VM: 2.8 ms of round trip, mutual TLS and auth, three alternating runs of 3 s against `d507a100`. Latencies are in ms, as p50 / p99, and CPU times in µs per request.
The fleet's writes run throughout. Two deployed runs, one of each build, did not finish in time, as [before](proxy-cpu.md#latency-of-the-deployed-fleet).

| Row | Build | Read | Write | Replicas | Rack proxy |
|---|---|---|---|---|---|
| Aggregated, rate 3, three replicas; target 5 / 10 | Before | 8.6 / 11.2, 8.5 / 12.8, 8.6 / 11.3 | 8.5-8.6 / 11.1-11.3 | 23-26 | 32-37 |
| | **After** | 4.5 / 8.0, 4.6 / 8.3, 4.5 / 8.4 | 8.1-8.3 / 9.9-10.9 | 27-31 | 41-47 |
| The same, five replicas | Before | 8.8 / 11.8, 8.6 / 11.3, 8.7 / 11.2 | 8.6-8.8 / 11.2-11.4 | 46-56 | 36-38 |
| | **After** | 4.7 / 8.6, 4.6 / 8.5, 4.5 / 8.2 | 8.3-8.5 / 10.1-11.0 | 49-54 | 42-50 |
| Rate 10, five replicas | Before | 13.1 / 31, 14.6 / 33, 15.1 / 31 | 11.9-13.4 / 28-31 | 15 | 18-19 |
| | **After** | 13.1 / 38, 13.6 / 32, 10.6 / 27 | 13.4-15.6 / 28-38 | 14-15 | 20-21 |
| Deployed, two racks of 30 hosts; target 7.5 | Before | 11.6 / 13.7, 11.5 / 13.6 | 10.5-10.6 / 12.6-13.0 | 152-200 | 75-77 |
| | **After** | 7.6 / 9.0, 7.5 / 10.4 | 10.4-10.6 / 12.5-12.9 | 146-159 | 92-98 |

- The aggregated target is met. The deployed one is reached in one run of two.
- **A rack proxy takes about a quarter more CPU time.** Half the latency makes it send twice the messages, and each has its queries.
- **At rate 10 there is no clear gain, and writes take 2 ms longer.** That rack proxy uses 2.1 to 2.4 of its 3 cores, which is the probable cause. It was not traced.
- The aggregated p99 is near a write's latency. That fits the reads of hot keys, which [wait for a write](read-order.md) of their proxy.
- Eight messages per latency instead of four gave 4.2-4.3 / 7.6-8.1 aggregated, and 7.1 / 8.3-8.4 deployed. The replicas then took 41 to 48 µs in the first row, and the rack proxy 113 in the last. It was not kept.
- The leader's capacity of 150,000 reads a second for each core is an estimate from [3.8 µs per request](network-latency.md#at-the-full-size) at ten times the fleet. No run had more than two racks, or separate machines.

## Tests

| Test | Covers |
|---|---|
| `TestExhaustiveSearch` | In each state, all processes report, also replaced ones. A confirmed quorum must have no later leader and no later commit |
| test/sim, seeds from 75,000,000 | Real replicas under all faults. Reads go to each process that takes itself for the leader, and queries pass every partition |
| test/proxysim, `-run Speculative` | Real proxies with a deposed leader, frozen voters, restores and replicas of 0.4 |
| `TestDeposedLeaderAnswersSpeculativeReads` | Real processes behind a delay. It is skipped on a machine that is too busy for the read rate |
| `go run ./test/mutation -run 'speculative read'` | Eleven deliberate bugs, of which the search catches three and the simulators three |

Eight scenarios of test/fault passed with `-delay 1ms` and a `busyReadRate` of 10, so that the recorded reads were speculative: isolation, splits, one-way partitions, a frozen leader, membership changes, lost disks, constant transfers and random faults.

Four further runs had 107 random faults, 79 of which began during speculative reads, and no violation. One had the real `busyReadRate`, one had auth, and two had replicas of 0.4.
With half of the replicas on 0.4, the proxy never speculated.

A plain partition does not test the confirmation: a build without it passed, because the proxy leaves the leader within about 40 ms of the election.
That build failed three of three runs once the proxy was paused during the election, but only one of five beside two other clusters on four cores.

A simulated step is atomic, so it was long assumed that no test can show that the consensus stage publishes before it sends. `TestTermAndCommitIndexArePublishedBeforeMessagesLeave` does, by looking from inside the transport.
