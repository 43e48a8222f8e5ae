# An exhaustive search, and what the tests left out

## Problem

1.5 million seeds passed while three short schedules gave a split cluster, a stale read and a deadlock. Each lay in something
that the tests excluded.

| Exclusion | Outcome |
|---|---|
| Lost disks that make up an earlier membership | Removed, except without any contact with a current member |
| Runs began with 1, 3 or 5 voters and changed little | They begin with 1 to 5, and a tenth shrink and regrow first |
| Liveness was required only with every member running, after constant load | Workers can stop early, and a fifth of the runs restart only a majority of an idle cluster |
| The storage stage never stepped consensus, and no replica was paced | Each process switches between the schedules |
| Usual delays of at most 5% of the election timeout, and syncs of 10% | Up to 45% and 100% |
| Late expiry was checked only after the faults, or for writes under 100 ms | Both suites count slow commits |
| Transfers were seconds apart | Every 20 to 50 ms, in schedules and with real processes |
| One cluster version | Both, and the switch at a random time |
| A majority of lost or never-written disks; a witness restored with its disk; clocks beyond their limits | Kept: the replicas' inputs equal those of a run in which they must act otherwise |
| Slow syncs and reordering end with the faults | Kept: with the smallest window the load exceeds the capacity, so no deadline holds |
| Log time is not checked during a stall of apply | New, and by design; three schedules bound it |
| The fault suite's power loss keeps unsynced writes, its clocks do not jump, and it has five hosts | Kept; the simulator covers them, and an end-to-end test the earlier membership |
| The fault suite skips late expiry for a lease with a renewal of unknown outcome | Kept: that renewal may commit at any time |

## The search

| Option | Why not |
|---|---|
| One step per message, timer and sync | An election alone is a dozen steps, and the known bugs need several such phases |
| A model in another language | The bugs were in special cases of the code, which a model would omit |
| **One step is an event, a connected subset, and the number of exchanges before the rest is lost** | Chosen |

It starts from six histories instead of an empty cluster, which saves another five or more steps. It cannot delay a message
past a later step; the simulator does that.

The default depth takes about 10 CPU-seconds, and finds all three bugs when their fixes are reverted. Each further step costs 30 to 50 times as much.

Its first liveness violation was its own: a copied node shared its outgoing message buffer with the original.

The log time checker was wrong at first too. It demanded log time for the downtime of a single replica that rebooted every 60 ms,
which the guarantees forbid charging. It now counts only time in which the leader's process ran.
