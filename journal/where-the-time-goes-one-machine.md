# Where the time goes on one machine

`quorate-bench run-local --topology direct -- fleet` with 2 GB of records. The machines are virtual, with 32 cores of AMD's family 25:
five replicas on 15 cores, with TLS and auth and without the privilege to raise a priority, and the generator on 16. Latencies are in ms, as p50 / p99.
*Steal* is the cores that the hypervisor withheld. **No run of the first table at scale 1 had less than 2.1, and all missed the objective.** [Quiet hosts](#on-quiet-hosts) followed later.

## The table

The first figures are of `d507a100`. The shares are from `perf record -a -g` over 3 s of those runs, sorted by stack.

| | Scale 1: 344,000 requests/s | `--client batch --rate 10`: 3,440,000 |
|---|---|---|
| Run; steal | 25 s; 2.9 | 10 s; 0.4 |
| Read; its limit | 4.1 / 30; 0.16 / 1.8 | 39 / 395; the same |
| Write; its limit | 6.1 / 28; 0.5 / 3.3 | 27 / 344; the same |
| To a watcher | 17 / 58 | 110 / 455 |
| The generator's send lag, which all latencies include | 0.03 / 4.0 | 2.5 / 291 |
| Replicas' CPU per request; its limit | 36.1 µs; 18.4 | 3.8 µs; 1.6 |
| **Replicas:** computing, with TLS | 38% | 70% |
| Sending and receiving, in the kernel | 40% | 6% |
| Disk, as CPU time | 3% | 2% |
| Other kernel time: polls, wake-ups, interrupts | 8% | 8% |
| Waiting, for the next poll or consensus cycle | 10% | 14% |
| **Generator:** computing, with TLS | 48% | 91% |
| Sending and receiving, in the kernel | 32% | 4% |
| Waiting for a request to be due, mostly in polls | 20% | 5% |
| Why the slowest were slowest | A loop lost its core, and then had a backlog | Saturated shards of the generator, and saturated pollers |
| **After the changes below,** with traces: run; steal | 15 s of a run; 2.3 | 8 s with 200 MB; 0.7 |
| Read; CPU per request | 3.7 / 24; 36.5 µs | 29 / 442; 3.9 µs. Each share is within 2 points |

**The limits.** A TCP echo with the same connections and rate takes 0.08 / 0.9 ms and 18.4 µs ([replica-cpu](replica-cpu.md)). A read on a follower needs two round trips, and a write three
and a sync of 0.23 / 0.6 ms. The limit at rate 10 adds the lowest measured costs: 1.0 µs for each of 3 million batched reads, 0.5 for each of 2.9 million deliveries, and 0.55 to apply each of 400,000 writes five times.

## The slowest reads

[A traced build](experiments/replica-cpu/slow-reads.patch) records the reads above 5 ms, and each iteration of a loop above 3 ms with its thread's CPU and run-queue time, on one clock.
A read counts for the first of these that coincides with it, with collections first. Each column is one run, with the variants below alternating.

| Share of the slow reads | Scale 1, steal 2.2 | Rate 5, steal 1.1 | Rate 10, steal 0.7 |
|---|---|---|---|
| Slow reads among all | 29% | 41% | Nearly all |
| A replica's loop was neither running nor in a run queue, so the hypervisor had its core | 41% | 20% | 3% |
| A loop computed for over 3 ms: a backlog, also that after a stall | 36% | 36% | 69% |
| A loop waited for another thread | 10% | 16% | 18% |
| A shard of the generator stalled | 6% | Under 2% | Hidden by the above |
| A collection, of 25 to 110 ms, on any replica | 2% | 3% | 9% |
| Other, with the global put and slow syncs | 5% | 25%; long steps of apply are 8 of these | 1% |

At scale 1 the median read spends 1.3 ms until its barrier is confirmed, none waiting for apply, 0.2 until its poller runs it, and 0.6 until its response is written.

**The disk does not delay reads.** A read waits for the commit index, and a follower applies a committed entry before it has saved it. A sync above 5 ms was the only recorded cause of under 2% of the slow reads in every run on 32 cores.

## Changes

Variants alternated every second or less within one run, so that each met the same steal.

| Change | Before | After |
|---|---|---|
| **Read responses are spread over 600 µs instead of four iterations.** A poller that was behind held them for four long iterations. Wait for the socket write, in two runs | 1.01 / 7.8; 0.88 / 9.6 | 0.70 / 4.1; 0.64 / 5.2 |
| The whole read; CPU per request | 3.75 / 18.4 and 3.83 / 26.3; 37.7 and 36.5 µs | 3.67 / 16.4 and 3.66 / 23.7; the same |
| That wait's p99 with one poller and its share of the load, without steal, in five runs. There the CPU rose by 0.6 to 1.8 µs | 3.4, 1.9, 2.1, 1.5, 1.6 | 1.9, 1.4, 1.5, 1.1, 1.3 |
| **History scans reuse their state.** Their share of one replica's allocation, at 0.4 of the rate | 30% | Not in the profile |
| **The generator's random sources no longer share cache lines.** Their cores at rate 10. The latency did not change | 0.67 | Under 0.17 |

## What failed

| Variant | Result |
|---|---|
| [A thread at idle priority on each core](experiments/replica-cpu/idle-polling.patch), so that no virtual core halts | Half of the replicas' steal is the delay of wake-ups: it fell from 1.4 to 0.8 at scale 1, and from 1.2 to 0.2 at rate 5. The read went from 3.7 / 24 to 3.2 / 27, and from 5.2 / 20 to 4.0 / 36. At scale 1 the generator's steal rose by as much. A run of 60 s had 3.3 / 28 at 41.6 µs. Not kept |
| Pollers and the writer loop that yield instead of sleeping | 2.7 / 27 at 41.7 µs |
| The writer loop only from iterations of 450 or 800 µs | 0.5 and 1.3 µs less, for 0.4 and 0.7 ms more at the median |
| Pollers every 300 µs; watch writes delayed by 18 ms instead of 12 | 0.3 and 0.6 µs less, within the noise |
| A follower requests its read index 300 µs after the leader's message, just before the next cycle | 0.03 to 0.07 ms less until the confirmation |
| A cycle of 400 µs with spaced read requests for batching clients, at rate 5 | 5.3 / 25 against 6.3 / 37 with more steal, and then 5.2 / 25 against 5.2 / 20 |
| Profile-guided optimization; the program on huge pages | 0 to 5% and nothing, with one replica on one core. The first adds 45 s to a build |

Two guesses were wrong. Collections make the worst seconds, but only 0.4 to 0.5% of all reads at scale 1 with a steal of 2 were slow during one. They cannot be removed: most of the remaining allocation is the log and the history.
And with one poller and no steal, under 1% of the reads after a global put were slow, once the generator had two shards for them.

## What stands in the way

- **Scale 1.** A read passes through four or five virtual cores, and the replicas use 12.5 of 15. So 1.4 cores of steal on them leave nothing with which to catch up. In the quietest seconds the p99 was 4 to 5 ms.
- **28 µs.** The kernel's sends and receives take 17.5 µs and TLS 3.2, and no function of the rest has over 3% of the profile. With 10.5 cores of steal, a median of 40 ms gave the largest batches, and a request still took 28.4 µs.
  A TLS record layer of our own would save about 2.5 by the profile, and would replace reviewed cryptographic code.
- **Rate 5.** Apply, consensus and storage use 70% of the core that they share, and the pollers 80% of theirs. Each replica collects every 20 s, and 0.9 to 1.8% of all reads were slow during a collection.
- **Rate 10.** The replicas use 13 cores, and the generator computes on 14.5. A backlog evicts the generator's pending requests from the cache, so a shard that is behind stays behind. Both need to become about a third cheaper.
- **1.5 cores at scale 0.02** was not attempted. [replica-cpu](replica-cpu.md#light-load-and-queued-locks) has the reason.

## Runs of 60 s after all changes

| Machine | Build | Steal | Read | µs per request |
|---|---|---|---|---|
| One | `44c34d46` | 0.8; 1.2; 1.1 | 2.2 / 12; 2.1 / 26; 2.3 / 17 | 35-36 |
| Another, alternating | `84c628c9` | 1.4; 7.6; 4.9 | 2.6 / 16; 16 / 104; 8.5 / 60 | 31-37 |
| | Release 0.4 | 8.2; 2.5; 7.3 | 22 / 1,057; 4.6 / 101; 20 / 128 | 33-38 |

All missed the objective. On the second machine, in the runs with under a core of steal, the new build served 208,000 and 231,000 puts a second (0.4: 210,000), 901,000 gets,
446,000 renewals (473,000) and 889,000 small transactions (798,000 and 848,000).

## On quiet hosts

[A patch](experiments/replica-cpu/time-slices.patch) selects a random combination of variants every 120 ms, equally in all processes, and corrects each slice by the mean of its neighbors.
The runs at rates 3 and 5, and that with 4.9 of steal, had an earlier form with slices of 400 ms. It also times the stages of a read, and sorts the reads above 5 ms by what coincided with them. The objective allows 1% of those.

| Run of 30 to 35 s, with the patch | Steal | Read | Slow reads: collections; the global put; other |
|---|---|---|---|
| Scale 1, 40 MB, two runs with variants | 0.2; 0.1 | 2.1 / 5.7; 1.85 / 4.5 | 0.27%, 0.12%, 0.99%; 0.18%, 0.09%, 0.45% |
| Rate 3, 2 GB | 0.1 | 2.2 / 5.9 | 0.35%, 0.18%, 1.00% |
| Rate 4, 40 MB, with variants | 0.0 | 2.4 / 5.3 | 0.58%, 0.18%, 0.44% |
| Scale 1, 2 GB; rate 5, 2 GB | 4.9; 1.2 | 7.7 / 70; 4.4 / 25 | 70% and 40% in all |

At scale 1 a barrier waits 0.36 ms for its request, 0.7 for the confirmation, none for apply and 0.2 for its poller. At rate 4 those are 0.2, 0.57, 0.07 and 0.32.
The generator's send lag explained under a twentieth of the slow reads in the first three rows.

**The shared core is full.** At rate 5, apply takes 0.39 of it, consensus 0.33 and storage 0.15. A WAL sync is a write and a flush. On these machines each exits to the hypervisor, and its completion
interrupts whichever loop runs. Rescheduling interrupts, presumably those, were a fifth of apply's time.

### Kept

Means are capped at 8 ms for each read. The share of slow reads varies by about 0.2 points between equal variants, so only the means and the cores are significant.

| Change, alone | Load; steal | Before | After |
|---|---|---|---|
| **Under an open-loop load of 20,000 commands a second, WAL writes start 1 ms apart.** Replicas' cores; slow reads; mean | Scale 1; 0.2 | 12.36; 0.55%; 2.18 | 12.03; 0.33%; 2.22 |
| | Scale 1; 1.3 | 12.67; 8.3%; 3.00 | 12.51; 7.4%; 2.91 |
| **A consensus step completes its reads before it wakes storage and apply,** which preempted it. Wait for the confirmation; mean | Rate 4; 0.4 | 0.60; 2.87 | 0.54; 2.75 |
| | Scale 1; 0.2 | 0.73; 2.21 | 0.68; 2.19 |

The first costs a write about 0.6 ms at the median, so lighter loads, which have idle cores, do not use it. Nor do batching clients, which look closed-loop: at rate 4 it saved 0.2 to 0.3 cores and no slow reads.

### Not kept

| Variant | Result |
|---|---|
| A cycle of 300 or 400 µs at scale 1, with spaced syncs | Means of 1.72 and 1.82 against 2.10, for 0.9 and 0.6 cores. Slow reads: 0.35% and 0.22% against 0.23% |
| A cycle of 400 or 600 µs at rate 4 | 0.6 and 1.2 cores less, means of 2.42 and 2.67 against 2.28, and as many slow reads |
| No term queries, with a cycle of 300 µs | The mean and the cores of queries with 600 µs |
| A follower forwards proposals only in steps that answer the leader | No change |
| Time slices of 1 ms for apply, for storage, or for all three loops | No change. The guess that slices of 100 µs caused the interrupts was wrong |
| All read responses in each iteration, at rate 4 | A mean of 2.41 against 2.47, and as many slow reads |
| Half the deliveries per quantum, at rate 5 with 1.2 of steal | No faster reads, and 31% of the deliveries above 40 ms against 6% |

So a shorter path moves the mean and not the tail. The reads above 5 ms come from stalls.

**The collector.** One replica with 1.6 GB at rate 4 was made to collect every second. Marking took 22 to 27 ms on four to six threads, which leave the loops a third to a half of their cores.
A loop waited at most 5 ms for a processor. The table has the time of load whose reads were slow, as the median per cycle.

| | ms |
|---|---|
| `GOMAXPROCS` of 5; 7; 9, as built; 14. About six cycles each | 42; 18; 22; 29 |
| Without and with the privilege to raise the loops' priority, which the systemd unit grants. 20 cycles each | 25; 16 |

Of the 150 bytes that a write allocates, the log has half and the history 30%. Reusing the log's chunks would halve the cycles, and was again left out for [its risk](lock-latency.md#2-the-collector).
A growth of 900 MiB per cycle would remove a third of them, but leaves 0.1 GiB to the bound on memory.

**Rate 10** was not attempted. At rate 8 the pollers use 8.1 cores: reads 2.7, deliveries 1.6, input 1.4, history scans 1.0 and socket writes 1.0. The generator computes on 13.8, and in a smaller run its costliest function had 6%.

At scale 1, `recvfrom` also sends bare acknowledgments, which take 3.6% of a replica's time. Linux does so after a second small segment, and no socket option against it was found.

### Runs of 60 s with both changes

`4fd07cc8` with 2 GB and without the patch, one run each, in this order on one machine.

| Load | Steal | Read | Write | µs per request | Objective |
|---|---|---|---|---|---|
| Scale 1 | 1.6 | 2.8 / 18 | 4.7 / 22 | 37.0 | Missed |
| `--client batch --rate 2` | 6.1 | 5.7 / 24 | 9.7 / 31 | 11.9 | Missed |
| `--client batch --rate 1` | 0.03 | 1.1 / 2.2 | 1.9 / 5.4 | 33.5 | **Met** |

So 1 is the largest rate that was shown to meet the objective. Rate 2 has no run on a quiet host.
