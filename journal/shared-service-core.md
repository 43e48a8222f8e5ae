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

The rule itself has no alternating comparison at full size. The one attempt met 8 to 9.6 cores of steal, with read medians of 20 to 40 ms in every variant. It showed only that apply had the core for 1 to 3% of the time at rate 5.
On one replica, `put`, `txn`, `queued-locks` and `work-queue` made at most 480 barriers a second, so the rule does not affect them. Closed-loop readers beside closed-loop writers were not measured.

## Apply

`BenchmarkWriteMix/fleet`, in ns per command. The builds of a row shared one core, on three cores at once, which leaves about 1% of noise.

| Change, alone | Before | After |
|---|---|---|
| All fixes since `5fa978d6` | 636, 635, 633 | 652, 650, 651 |
| **The tables' size is published once per run of commands,** and not after each | 652, 650, 651 | 644, 637, 638 |
| **`hasReadResult` declares its reader before the loop** | 645, 640, 643 | 623, 619, 626 |
| **`findPath` and `unpackKind` build no temporary struct** | 623, 619, 626 | 615, 607, 610 |

So apply is now about 4% faster than in 0.5. The guess that metering each put was the fixes' cost was wrong: `meterPut` is not among the 75 costliest functions.
The last two rows were stalls of a 16-byte load that follows narrower stores. Go copies the variable of `for reader := NewReader(data); reader.Next(); {` in each iteration.
Atomic stores are another 10%, and prefetches 5%. No other line has 2%.

A trace of every step of apply above its proportional time, in two runs of one replica at rate 5 with snapshots, found none at a capture. Long steps came at the end of each run, and in one also at about the time of a collection.
The runs had a history of 384 MiB, and it was not checked how many compactions they included.

## What failed

Five replicas of one core each, with a cycle of 600 µs and 65,000 or 87,000 writes a second, on a shared Intel machine. The variants alternated every 200 ms.

| Variant | Result |
|---|---|
| [A follower forwards commands only with a response](experiments/write-path/forward-with-responses.patch) | 0.07 and 0.11 of 1.8 cores less while two other variants alternated too. Alone: 2.18, 2.33, 2.60 against 2.23, 2.32, 2.59 cores, so that gain was chance |
| No term queries | 0.17 cores less, and reads 0.55 ms slower |
| A follower reports a sync only in its next step | 0.07 cores less, and writes 0.65 ms slower |
| Apply yields its core every 150 µs; a cycle of 900 µs | Run only under the steal above, so unknown |

## What stands in the way

- **Rate 10.** Apply takes 1.8 µs per write on the AMD machine, so 0.78 of its core, and consensus and storage about 0.2 with the longest cycle. That leaves nothing with which to catch up.
  Its profile is flat, and [a decoding thread](apply-time.md#after-bursts) has failed before.
- **The shared disk.** Syncs above 4 ms took 0.8 to 14% of the time in runs with under 2 cores of steal, on all replicas at once. A run whose share is high misses the objective for writes.
  In the runs with steal, their starts were no more frequent beside the removal of a file, a snapshot's sync or the zero fill than at other times. A quiet host was not traced for that.
