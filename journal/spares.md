# Spares

## Problem

A dead voter stayed a member until someone ran `member replace`, and the cluster tolerated one failure less until then.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where the decision runs | In `raft.Node`, so the simulator and the search run it | A goroutine that calls `ChangeMembership`: neither runs it |
| How a learner becomes a spare | `serve --spare`. The replica publishes its delay and zone in the membership, so every leader has the same delay and knows a dead voter's zone | An option of `member add`: etcd's request has no field for it. A delay on each voter: it would change with the leader |
| What counts as dead | No probe and no response during this leader's own running time | The probes' silence across terms: a member that was cut off and then wins would find all others long dead. The price is that each election restarts the delay |
| What counts as a stable spare | Uninterrupted probes of one process for the delay, and `isHealthy` now | `isHealthy` throughout: a burst of writes makes it false for a moment |
| A leader change in the middle | The first change records the second in the membership | Inferring it from an even number of voters: an operator may intend that number |
| Order | Promote, then remove, like `member replace`. From an even number, remove first, because a promotion to an odd number needs every voter | Always removing first: five voters with two dead could then never promote |
| The voter returns between the steps | It is still removed | Cancelling: the spare would have to be demoted, which no change does |

Each step waits until a majority of the new voters has saved a fresh entry, as an operator's change does. The removal of any voter ends a replacement:
if an operator removes another one between the steps, a second removal would shrink the cluster below the disk losses that it tolerated.

From three voters, the cluster has four between the steps and needs the spare. If the spare dies in those few round trips, the cluster waits for it or for the dead voter.
`member replace` has the same window. Release 0.6 [removes first](spare-dies-between-steps.md).

## What the checks found

The search's first liveness violation was its own. It tried the candidates in turn on one state, and a voter's postponement for the first candidate never expires there.

The random seeds with spares draw no removals by an operator, because their fault model cannot count removals that nobody requested. The search combines the two.

4,700 such seeds gave no safety violation, and three of liveness. Each fails at the same instant with the leader's replacement code removed.
The causes below are read from the traces, and resemble the [earlier misses](simulator.md#liveness-reports-beyond-the-first-2000-seeds).

| Seed | Trace |
|---|---|
| 1000000000805 | A backlog drains through the smallest window, with reordering and syncs of up to 200 ms |
| 1000500000670 | The leader was a slow machine, and its appends still do not arrive 30 s after the faults |
| 1000000003369 | A member with an erased disk wins an election, and loses power while its disk is still marked as empty. The fault model counts it as recovered and erases a second of three disks, so the cluster waits for the operator |

The search with four voters already failed at `-search-depth 3` without a spare, for the same postponement. Its availability check now lets that expire.
