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

FIGURES

## Tests

| Test | Covers |
|---|---|
| `TestExhaustiveSearch` | In each state, all processes report, also replaced ones. A confirmed quorum must have no later leader and no later commit |
| test/sim, seeds from 75,000,000 | Real replicas under all faults. Reads go to each process that takes itself for the leader, and queries pass every partition |
| test/proxysim, `-run Speculative` | Real proxies with a deposed leader, frozen voters, restores and replicas of 0.4 |
| `go run ./test/mutation -run 'speculative read'` | Eleven deliberate bugs, of which the search catches three and the simulators three |

No test can show that the consensus stage publishes before it sends, because a simulated step is atomic.
