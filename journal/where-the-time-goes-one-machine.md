# Where the time goes on one machine

`quorate-bench run-local --topology direct -- fleet` with 2 GB of records. The machines are virtual, with 32 cores of AMD's family 25:
five replicas on 15 cores, with TLS and auth and without the privilege to raise a priority, and the generator on 16. Latencies are in ms, as p50 / p99.
*Steal* is the cores that the hypervisor withheld. **No run at scale 1 had less than 2.1, and every run on 32 cores missed the objective.**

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
