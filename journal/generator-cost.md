# What a request costs the load generator

**Problem.** At `fleet --client batch --rate 10` the generator computed on 14.5 of its 16 cores, and its send lag had a p99 of 70 to 290 ms, which counts in every latency.
Behind host proxies it used 3 cores for 34,000 requests a second, on the proxies' cores.

**Result.** A saturated shard serves 1.5 to 1.6 times as many batched requests with their deliveries, so each costs 35 to 38% less. That is from one shard: no run at full size was made. Behind proxies the generator needs half the CPU time.
The requests, their schedule, the instants of each latency and the checks are unchanged.

## Where the time goes

`perf record -g` on one shard with 3,750 workers, as at scale 1 on 16 shards, at 343,000 requests and 285,000 deliveries a second against one replica. The machine is a virtual Intel host with busy neighbors.
The figures are ns per request, with its 0.83 deliveries. Equal runs differ by up to 40%, so each is the median of five.

| | `c677ac27` | After | What remains |
|---|---|---|---|
| Drawing, encoding and queuing a request | 645 | 506 | The batch protocol's encoder and numbered writes, 200; timers with their renewals and releases, 90 |
| Decoding and checking a response | 700 | 421 | The batch protocol's decoder, 130; the clock, 40; the checks, 80 |
| Deliveries | 333 | 255 | HTTP/2 with its prefetches, 100; the clock and the mutex, 30; the checks, 65 |
| Socket reads and writes, with TLS | 480 | 520 | They fill the available time: with ten connections instead of two they take 1,500 |

Besides the clock, no function has over 4% of the remaining work. The second column includes the lookahead that was later removed.

## Changes

Alternating runs could not resolve these: a saturated shard's throughput varied threefold within minutes. So two saturated generators ran **at once on one core**, each with its own replica, and met the same noise.
The table has the ratio of their throughputs, in three such pairs (`fleet --client batch --scale 0.0625 --rate 30 --data-scale 0.05`).

| Change, each on top of the previous ones | Ratio |
|---|---|
| **A batched call has no state of its own.** It had a pooled adapter with a response buffer, and each renewal allocated twice. The `Call` is now the exchange, holds its request inline, and is prefetched | 1.16, 1.13, 1.22 |
| **A batched read is decoded as it arrives.** It was first encoded as etcd's response, with three long varints in its header. The field decoder also returns its results in registers | 1.15, 1.14, 1.16 |
| **The Zipf inversion is a table of parabolas.** A draw within the error bound of a decision is computed as before, so no rank changes. In the profile, 77 ns became 25 to 42 | 1.03, 0.97, 1.04 |
| **The batch encoder finds a caller by its client ID,** instead of hashing its token. Proxies use that encoder too | 1.12, 1.03, 1.01 |
| **The streams and watchers of the next 16 frames are prefetched** | 1.09, 1.05, 1.04 |
| All, against `c677ac27` | 1.54, 1.53, 1.52 |
| The final code, without the lookahead and with a later replica, against the former generator; four pairs | 1.62, 1.61, 1.57, 1.58 |

The four rows from the Zipf inversion on were measured with the lookahead below, which is neutral.

**The load is the same.** The order of the draws is untouched, and `TestApproximationChangesNoRank` compares the ranks. At 343,000 requests a second, in three alternating runs, the generator had sent 70,000 to 82,000 TCP segments
3.6 s into the load before the changes, and 85,000 to 88,000 after: a shard that is behind less often makes smaller batches. The replica took 2.2 to 2.7 µs per request before, and 2.4 to 2.6 after.
`TestFieldFastPathMatchesProtowire` and `TestBatchedFormsDecodeLikeRangeResponse` compare the decoders. The new one also rejects the field number 0, which the old fast path accepted.

## Polling on the proxies' cores

A shard polled for every wait under 200 µs. With 2,000 requests a second per shard, that was half of its CPU time. Where proxies share its cores it now sleeps, and asks to wake 50 µs early, because Linux adds that much timer slack.

`--topology deployed -- fleet --scale 0.02 --shards 2`, with the generator and 61 proxies on two cores, in alternating runs:

| | Generator, µs per request | Send lag p50, µs | Send lag p99; p99.9, ms | Read p99, ms |
|---|---|---|---|---|
| Polling | 79, 80, 80 | 22, 29, 28 | 0.55, 0.75, 0.72; 1.4, 2.9, 2.2 | 2.8, 3.6, 3.4 |
| Sleeping | 41, 35, 42 | 20, 13, 20 | 0.48, 0.24, 0.59; 2.9, 2.0, 3.3 | 2.7, 1.7, 2.9 |

A first version without the early wake-up raised the median send lag from 42 to 75 µs at scale 0.01. In those nearly idle runs the proxies also took about a tenth more CPU time, presumably because their cores now halt.
A part of any later gain in the deployed latencies is therefore the instrument's.

## What failed

| Attempt | Result |
|---|---|
| [Drawing requests four arrivals ahead](experiments/generator-lookahead.patch), to prefetch the key's known revision and the link | 0.97, 1.03 and 1.03, and 0.96 with 8 million records. It was aimed at lines that other shards write, which one core cannot show. Its first version also used a worker that a loss of hosts had removed |
| A timer heap without `container/heap`, a prefetch of the next timer, and a lease's renewal and first stream attempt inline | 0.94 to 1.06 in six pairs, with a mean of 1.01 |
| The guess that the merge of the histograms and the sampling of the proxies, once a second, are a burst on shared cores | Not one profile sample in 15 s with 61 proxies |
| One clock reading for all responses of a message; rejected unbuilt | It would save about 6%, and leave the generator's own delay out of the latencies |

That bad index showed as a hang: the pacer's deferred `Close` waited for the shard's mutex during the panic. It is no longer deferred.

## What stands in the way

- **Memory.** The dictionaries of 160 streams take up to 2.5 GiB, as they would in that many proxy connections, and `batchrpc.Session` allocates each numbered write. The heap is made resident in advance for both, so they cost memory and no stall.
  Reusing a write needs an ownership rule for its copies in the streams' queues and for its canceler.
- **Contention between shards** was not profiled beyond two of them. Each delivery of a lock's event takes that lock's mutex, and is decoded anew, because its watchers are on different shards.
