# The core that consensus, apply and storage share

## Where the time goes

`quorate-bench run-local --topology direct -- fleet --client batch --rate 5` with 2 GB, on `c677ac27` with [a trace](experiments/write-path/trace.patch). The machine had 32 virtual
cores of AMD EPYC: five replicas on 15, with TLS and auth, and the generator on 16. Latencies are in ms, as p50 / p99. The limits are those of [the earlier table](where-the-time-goes-one-machine.md#the-table).

| Run of 38 s | Steal 0.05 | Steal 1.9 | Limit |
|---|---|---|---|
| Read | 4.1 / 23 | 7.6 / 35 | 0.16 / 1.8 |
| Write | 4.8 / 19 | 10.4 / 31 | 0.5 / 3.3 |
| A barrier's mean wait: for its request; the confirmation; apply; its poller | 0.27; 0.69; 0.33; 0.54 | 0.49; 1.27; 0.94; 1.22 | |
| Reads above 5 ms | 32% | 78% | 1% |
| Of those: beside a poller's iteration above 2 ms | 8.2 | 5.9 | |
| A consensus cycle above 2 ms, of their replica or another | 12.9 | 41.5 | |
| A step of their replica's apply above 1.5 ms | 7.7 | 19.9 | |
| A collection | About 1 | About 2 | |
| Writes above 10 ms: beside a collection; a sync above 4 ms; neither | 0.8%; 1.9%; 4.1% | 1.9%; 38%; 14% | 1% |
| Time in which the leader's apply had the service core for itself | 8% | 61% | |

A read counts for the first of these that coincides with it: a collection, the generator, the leader's consensus, apply, its own consensus, a poller.
So the table shows what is slow at the same time, and not a single cause. More than half of the median read is outside the barrier, in the pollers and the generator.

| Cores per replica, from a profile of 3 s | All | User code | Sends | Receives and polls | TLS | Disk | Other |
|---|---|---|---|---|---|---|---|
| Two pollers | 1.60 | 1.08 | 0.24 | 0.08 | 0.12 | | 0.08 |
| Apply | 0.39 | 0.35 | | | | | 0.04 |
| Consensus | 0.26 | 0.08 | 0.08 | 0.04 | 0.02 | | 0.04 |
| Storage | 0.10 | 0.02 | 0.01 | | | 0.07 | |

## Problem

Apply got the service core for itself once its steps took 70% of a window of 200 ms, and kept it down to 35%. The steps' time includes that of the loops that preempt them, so one slow window
was enough to enter, and apply's own 39% was enough to stay. Consensus and storage then shared the pollers' cores, which were 80% busy already.

## Variants

They alternated every 200 ms within one run. Each cell has the share of reads above 5 ms, the mean wait for apply in µs, and the replicas' cores. Slices with a collection are left out.

| Variant | Rate 5, steal 0.33 | Rate 5, steal 0.25 | Rate 7, steal 0.24 |
|---|---|---|---|
| The placement as it was | 28%; 208; 12.5 | 27%; 298; 12.5 | 90%; 638; 12.1 |
| **Apply never takes the core** | 18%; 218; 13.0 | 21%; 308; 12.9 | 72%; 1,272; 13.7 |
| A cycle of 240 µs, as it was | 22%; 285; 13.1 | 22%; 363; 13.1 | 89%; 1,205; 12.8 |
| 360, with spaced read requests | 20%; 238; 13.0 | 26%; 366; 12.8 | 82%; 1,020; 13.1 |
| 480 | 26%; 212; 12.5 | 27%; 279; 12.5 | 84%; 795; 12.7 |
| **600** | 20%; 112; 12.5 | 20%; 201; 12.3 | 78%; 727; 12.8 |
| WAL writes without spacing, in two equal variants | 22 and 23%; 270; 13.0 | 24 and 26%; 381; 12.9 | 84 and 85%; 994; 12.9 |
| 1 ms apart | 24%; 182; 12.6 | 24%; 252; 12.5 | 86%; 948; 12.9 |
| **1.6 ms apart** | 20%; 153; 12.5 | 20%; 217; 12.5 | 75%; 716; 12.8 |

The placement is the clear gain. The longer cycle and the spacing each save about half a core of 13 and halve the wait for apply, while their effect on the slow reads is near the noise at rate 5.
The spacing costs a write 0.4 ms on average.

## Decision

A replica with one service core and at least 1,000 read barriers a second lengthens its cycle toward 600 µs, and spaces its WAL writes by up to 1.5 ms, as that core's load rises from 50 to 70%.
Apply gets the core only above 90%, and only if the pollers' cores would then be less busy than it is.

Batching clients look closed-loop, so the existing test for an open-loop load does not cover them. A longer cycle can cost closed-loop writers throughput. That is why the rule needs reads, and why it is
proportional: it ends before the core is half idle. Without reads, and with several service cores, nothing has changed.
