# A slow leader

## Problem

In `5c152d4` a leader with 50 ms of delay, 3% of loss, a narrow link or a CPU quota kept leading, because heartbeats still arrived. A frozen one cost 1.1-1.5 s.
A planned change costs 15 ms.

*Namespaces* below means five replicas and a load machine in network namespaces of one busy machine, joined by a TUN relay with a round trip of 2 ms (the kernel had no netem),
with `tbf`, mutual TLS and auth, not as root, aggregated. *Between machines* means five VMs of 8 vCPUs with 0.2-1.3 cores of steal. Figures are single runs unless stated.

## Who decides

| Design | Verdict |
|---|---|
| A slow leader transfers, and the followers replace only a silent one | Two mechanisms. A transfer first drains the leader's queue, which on a narrow link takes seconds. Not built |
| A follower that suspects stops following | One follower's view would stop its own reads. Not built |
| A follower that suspects campaigns while it follows | The logs keep growing, so each pre-vote is behind when it arrives. Not built |
| **Suspicions travel in probes. On a majority, all stop following and elect** | Chosen. It needs nothing from the leader. The only automatic transfer is to the preferred zone |

Safety needs one rule: a response advertises the promise that was made for the latest append, not the one that would be made now. The search finds a stale read if a suspecting voter
advertises a promise, or forgets one. Everything else looks like lost messages to Raft.

## What is measured

| Signal | Why round trips alone miss it |
|---|---|
| Retransmissions, from `TCP_INFO`, less duplicates | The next probe reveals a lost one. Nearly all retransmissions without a fault were duplicates |
| The share of time in which the consensus loop was due and did not run | Between machines, a leader with 4 ms of every 20 had locks of 140-300 ms and was not replaced. A probe waits 6 ms on average |
| How far appends trail probes | A fair queue lets probes pass a saturated link |

In the simulator, removing any one of them leaves its fault in place. Each is a mutation.

| Fault of the leader; namespaces, `fleet --scale 0.03 --rate 3` | Replaced after | `5c152d4` |
|---|---|---|
| 50 ms of delay | 1.1-1.2 s | Not in 6 s; lock p99 125 ms |
| 3% of loss | 1.4-2.2 s | Not in 6 s; up to 640 ms |
| 2 Mbit/s, with a queue of 50 ms or 3 s | 0.3-1.5 s | Not in 6 s; up to 5.6 s |
| 5% of a core | 0.3-1.5 s; once not at all, see below | Not in 6 s; up to 1.2 s |

Those are four runs of successive versions. In the last, the lock p99 was back to normal within 3 s each time, and nothing was refused. The earlier ones had 50,000-180,000 refusals, and `5c152d4` 187,000.
Between machines at rate 3, delay, loss, a CPU quota and 100 Mbit/s took 1.2, 2.3, 1.9 and 1.2 s. The narrow link cost 480,000 refusals there; the proxies stayed with the former leader for 1.5 s.

| Gap of a follower's client, 20 trials, TLS and auth, scale 0.01, as root | p50 | p90 | Longest | p90 in the manual of `5c152d4` |
|---|---|---|---|---|
| Frozen | 209 ms | 250 | 272 | 1,146 |
| Cut off | 236 | 284 | 307 | 1,295 |

Both clusters ran at once. Ten trials of an earlier version, one cluster at a time, had a p90 of 207 and 265 ms, and one gap of 507.

## False alarms

The first threshold was a mean delay of twice the majority's plus 16 ms. Every later step came from a change without a fault.

| Observation | Remedy | Afterwards |
|---|---|---|
| Simulator, a quota on every machine: followers that are throttled in phase see no delay between them | Own stalls count as delay | None in 20 timings |
| Five replicas, the generator and four spinning processes on two cores: a change in 3 of 3 runs of 40 s. The leader's delay was 37-58 ms and a follower's 16-25 | A follower's own stalls raise both thresholds | None in 3 runs of 40 s and 3 of 90 s |
| Between machines at rates 7 and 10: about one change a minute of load, often 1-2 s after the load began, at delays of 30-77 ms | The round trip time falls at once to a lower sample; the largest signal counts, not the sum; 25 ms; no count during a surge of writes | None in one short run each at rates 3, 10 and 14, with up to 1.7 cores of steal on the leader. 30 minutes were not run |
| Simulator: a pause of all processes beyond the election timeout caused an election | A process extends its timeouts by its own pause | None |

Wrong guess: that every change should lengthen the successor's probation. Four real faults, 10 s apart, then kept the fifth slow leader in office. Only a successor that is slow too does so now.

A second one: that short stalls predict the next leader's. After several slow leaders, a freeze took 580-790 ms. The tolerance now ends once the stalled member is slow as a follower too,
or its successor has passed its probation. The same sequence then gave 175 and 202 ms.

These remedies had two costs, which were later reduced. The second change was tested in the simulator only.

| Cost | Change | Test |
|---|---|---|
| A leader that was stalled for under 45% of the time stayed | 20% suffices if it lasts for 5 s, and a majority is within 3 ms and stalls for under 4%. A leader that alone has that much steal or load now costs an election | `TestLeaderThatStallsAQuarterOfTheTimeIsReplaced`, `TestSlightlyBusyMachineKeepsLeaderWithSustainedStalls` |
| A leader whose own fault began within 3 s of replacing a slow one stayed for 96 s | Overload leaves a former leader. If that one is still slow after 5 s, the probation ends | `TestSlowSuccessorOfSlowLeaderIsReplaced` |

The first was compared with `0f4185e` on three real replicas, each on its own core, under the closed loop of `quorate-bench` for 30 or 40 s. One run each:

| Load | CPU quota of each replica | Elections with `0f4185e` | With the change |
|---|---|---|---|
| `get` or `bulk` on the leader, `put` on all | None | 0 | 0 |
| `put` on all | 0.25 or 0.6 | 0 | 0 |
| `bulk` on all | 0.5 | 0 | 0 |
| `get` on the leader | 0.7 | 0 | 1 |
| `put` on the leader | 0.25 | 1 | 1 |

So a leader that only saturates its core stays. One that exhausts a quota of 0.7 cores while the followers idle is replaced once.

A failed probation now doubles the next one instead of itself. `TestOverloadMovesLeadershipOnlyOnce` therefore has its original pause of 3 s again, and two other scenarios run in their original form too.

## Cost without a fault

The same commit without and with probes and overtaking, three alternating runs each. Five replicas on loopback, direct, with TLS and auth, on a machine with much steal.

| | Without | With |
|---|---|---|
| Read p99 at 516,000 requests/s, ms | 29, 5.3, 21 | 9.7, 7.0, 7.0 |
| Small puts, thousands a second | 184, 250, 228 | 171, 218, 266 |
| Puts of 64 KiB a second | 3,210, 4,790, 4,870 | 5,490, 4,200, 4,350 |
| An idle replica 8-16 s after its start, in namespaces, % of a core | 6.6, 7.5, 8.3 | 8.3, 8.4, 9.2 |

Only the last difference is outside the noise. A replica sends and receives 100 probes a second.

## Elections

With random delays, two of four candidates often start within a round trip of each other. They now take turns in an order that all compute.
A turn of 10 ms was shorter than a sync on a shared disk, and one failover took three terms and 555 ms. So a voter that grants a pre-vote postpones its own campaign, once per term.

## The second election

Once, between machines, a new leader [heard nothing from two followers](network-latency.md#at-the-full-size) for a second, and resigned. Twelve kills of `5c152d4` in namespaces with the same MTU did not repeat it.
They showed what precedes it: after an election each follower sends its waiting proposals on a connection that has carried only short messages, whose receive buffer holds two such packets.
Receivers ran out of window in all six clusters, and overran their buffers (`PruneCalled`) in three. That a dropped packet then took a whole second is inferred from the retransmission counters of that run.

It became an election because acknowledgements waited behind the proposals. They now move to the second connection after 25 ms without progress. In the simulator, a stall of 2 s on two followers then
changes no leader, and the other replicas' writes take under 60 ms.

[A receive buffer of 1 MiB](experiments/peer-receive-buffer.patch) gained nothing: elections took 91-235 ms against 69-555, and the buffer was still overrun in one of four clusters.

## A returning replica

Between machines, reads took 600-800 ms for 5 s, about 12 s after a replica returned. Namespaces repeat it if the path to that replica has 1.4 times the log's rate.
From 17 s after its return, proxies of `5c152d4` moved to it three times and left it 0.5-0.8 s later. It was idle, so the rebalancer chose it as soon as its lag was within the timeout of a first probe.
The reads then waited until the failure detector gave up. With routing by latency, one proxy moved there, once, after it had caught up.

## A change of leader under load

Between machines at rate 7, a cut-off leader left a gap of 694 ms. By the logs, corrected for the clocks' offsets, its successor was elected about 222 ms after the cut, and the election took 21 ms.
A trace of the proxies in namespaces found a further wait. They learned of the new leader at once, but sent their unanswered writes again only after another replica had answered three more probes.
After such a silence those are up to 40 ms apart, and they wait behind the requests of the outage. A later term with another leader is now enough.

| Namespaces on a busy machine; four rack proxies, three cuts per build | Before | After |
|---|---|---|
| From the election until the writes are sent again, ms | 123-146 | 7-22 |
| From the election until the first is acknowledged | 156-181 | 39-101 |

The elections there came 206 to 447 ms after the cut. The likely cause is that the followers' own stalls raise their threshold, which was kept because it prevents [false alarms](#false-alarms).

**The change without a fault** in another such run was justified. That leader had 1.2 to 1.8 cores of steal and was stalled for 57% of the time. Locks took 0.4 to 1 s before the change, and under 40 ms from the second full second after it.

**Locks of 900 ms** came 1.3 s after a cut-off replica had returned, although its catch-up had begun at once and lasted for several more seconds. They are not explained. The leader's metrics show one collector pause of 135 ms,
and the period of its collections fits that moment. But in namespaces a pause of 140 ms left gaps of only 159 to 172 ms. Only one proxy's log was kept.



A follower 520 ms away served no read for 30 s after missing 150 MiB. Wrong guess: that its snapshot was involved, since zeros should compress to nothing. Large commands are not compressed,
and catch-up from the WAL sent 2 MiB per round trip.

| Namespaces, three runs each | First read after |
|---|---|
| `5c152d4` | Over 15 s, at 3.5 MiB/s |
| A window that grows with the distance, and compression for a peer that is found slow | 14.6, 12.7, 13.4 s |
| **Compression from the first sample on** | 6.6, 6.4, 6.6 s |

The first 3 MiB, uncompressed, had taken 8 s of TCP's slow start. The window alone was not measured: the send buffer of 4 MiB allows no less than 19 s.
