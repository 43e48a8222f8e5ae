# The pollers' work for a batched request

## Where the time goes

One replica on three cores of an Intel host (family 6, model 207), with TLS and auth, 1 GB of records and a fifth of the fleet: `fleet --scale 0.2 --data-scale 0.5`.
The batch rows have `--client batch --rate 5`. The figures are thousandths of a core, from `perf record -g` over 4 s of `c677ac27`.

| | Batch, 4 streams | Batch, 30 streams as in the full job | gRPC, 600 connections |
|---|---|---|---|
| Requests a second | 348,000 | 344,000 | 75,000 |
| **Pollers** | **741** | **1,600** | **1,235** |
| `sendto` | 93 | 284 | 415 |
| `recvfrom` | 35 | 156 | 127 |
| TLS | 43 | 120 | 110 |
| Reads, from the barrier to the response | 206 | 346 | 122 |
| Deliveries | 111 | 185 | 61 |
| History scans, of a fifth of the full job's events | 25 | 44 | 18 |
| Input | 96 | 197 | 134 |
| Polls, sleeps, results of writes, flushes | 132 | 268 | 248 |

The host's other work slowed the second run by about 1.6, as its deliveries show. With 30 streams a message has only a few reads, so their cache misses hardly overlap.

At full size on a 32-core AMD host, in cores of all five replicas, from one profile of 4 s each. The reads' latency is p50 / p99 in ms.

| | Batch, rate 5, before | Rate 8, before | Rate 8, after the first two changes | Rate 10, after all | gRPC, before | gRPC, after the first two |
|---|---|---|---|---|---|---|
| Steal; read | 0.05; 3.5 / 16 | 0.01; 10.6 / 79 | 0.01; 6.8 / 40 | 0.4; 10 / 141 | 0.02; 2.0 / 7.4 | 0.01; 2.0 / 5.2 |
| Sends, receives and TLS | 2.66 | 1.16 | 1.67 | 1.52 | 4.64 | 4.65 |
| Reads | 1.84 | 2.49 | 1.39 | 1.87 | 0.81 | 0.74 |
| Deliveries | 1.15 | 1.46 | 1.24 | 1.16 | 0.42 | 0.31 |
| History scans | 0.64 | 0.87 | 0.92 | 0.83 | 0.18 | 0.18 |
| Input | 0.97 | 0.98 | 0.98 | 1.17 | 1.01 | 0.93 |
| The pollers' other time | 1.19 | 0.98 | 1.09 | 1.00 | 1.52 | 1.54 |
| All other threads | 4.81 | 4.48 | 4.76 | 5.20 | 4.25 | 4.13 |

Reads, deliveries, scans and input together took 2.1 µs per request at rate 8, and now take 1.5 at rate 10. Rate 10 also has larger batches, and its build has other changes.

**The time of a batched request is no measure of its work.** A proxy sends about four messages per latency, and a poller writes in each iteration. So a faster replica gets more and smaller messages, and
uses 12 to 13.5 cores at any rate. That is the likely reason for 6.4 µs in release 0.4 and 7.8 in 0.5, which are 11.0 and 13.4 cores: [replica-cpu](replica-cpu.md#changes) found 10.7 and 12.3 to 13.8
when consensus and storage left the pollers' cores. The code did not get slower. One replica at rate 3 took 8.6 and 8.1 µs in 0.4, and 7.4 and 7.8 in 0.5. The two releases were not compared at full size again.

**The fixes since 0.5** add no work to a read or a delivery, and a few comparisons to a write. `c677ac27` took 7.7 and 8.3 µs in those runs, with all parts higher alike. Input, which has the changed code, was
0.66 and 0.62 times the reads, against 0.63 and 0.62.

## Changes

Figures of one replica are thousandths of a core, with 30 streams. At full size [a patch](experiments/poller-work.patch) changed the variant each second, and the figures are the medians of 7 to 12 seconds.

| Change, alone | Measurement | Before | After |
|---|---|---|---|
| **The reads of all messages of a barrier form one batch. A read of one key is encoded straight into its stream,** and the dictionary finds it by the store's version ID instead of a GMAC of its body | One replica: reads; input | 287, 286; 162, 164 | 150, 160; 136, 144 |
| **A small message is framed and counted once.** A delivery reuses the header's encoding and loads fewer lines | Deliveries | 148, 118, 162 | 85, 83, 101 |
| **A paced poller with at most 64 sockets writes each once per iteration,** before it reads input | Rate 5, 2 GB: read | 2.59 / 8.0 | 2.21 / 5.2 |
| Prefetching across the deliveries of a round | Deliveries | 122, 118 | 103, 116 |
| No search of the intervals for a watched key outside all of them | Scans | 46, 45 | 30, 35 |
| **Rounds pause for over 6 ms only if events share responses** | Rate 7, two runs: watch p99; cores | 40, 39; 12.4, 12.1 | 27, 30; 12.6, 12.2 |
| No copy of a result with unfinished stores, and no nil check in two prefetch loops | Deliveries relative to reads | 0.68, 0.66, 0.61 | 0.65, 0.63, 0.60 |
| Watch quanta follow the responses on such a poller | Rates 5 and 7, four runs with 0.1 to 2.8 cores of steal: read p99 | 13.9, 10.3, 17.9, 14.3 | 12.9, 8.6, 9.7, 11.5 |
| Twice the deliveries per quantum there | The same runs: watch p99 | 47, 40, 43, 43 | 36, 29, 27, 30 |

The last change added 0.1 to 0.2 ms to the median read, so it now applies only to a group of over 512 watchers. That form was not measured at full size.
The one before it moved no median, and its gain is near the noise. `get --client batch` on two cores rose from 1.15-1.56 to 1.30-2.19 million a second.
`get`, `put`, `queued-locks` and `broadcast` on two cores stayed within their ranges, which were up to 40% wide.

## What failed

| Variant or guess | Result |
|---|---|
| A poller's interval of 300 or 500 µs instead of 150, at rate 5 | 0.6 and 1.4 cores less and the same read p99, but 0.1 and 0.4 ms more at the median, and a watch p99 of 39 and 46 against 31 |
| 8 or 2 messages per latency in the client, instead of 4 | 0.2 to 0.5 ms less at the median for 0.8 to 1.1 cores; 0.8 ms more, and 1.65 cores less. The p99 did not move beyond the noise |
| Half the deliveries per quantum | A watch p99 of 81 to 91, and no faster reads |
| Rounds of 2 ms unless events share responses | One replica at rate 10: a median of 3 ms to a watcher instead of 19, but deliveries cost 40% more |
| The global put causes the reads' tail | Without it the read p99 was 3.1 against 3.2 over gRPC, and 9.3 against 11.1 with batches and 2 cores of steal. It does double the watch p99 |
| A check of the budget after each delivery | It came with the prefetching, and raised `broadcast`'s p99 from 60 to 72 ms: a quantum served 4 watchers instead of 16, and a paced poller sleeps between quanta. Undone |

Not built: reading with `MSG_PEEK`, so that `recvfrom` leaves the buffer occupied and sends no bare acknowledgment. Those take 3% of a poller over gRPC, but it needs a second system call.

## What stands in the way

Two runs of 30 s at rate 5 with 2 GB missed the objective: reads took 2.5 / 5.3 with 0.1 cores of steal, and 2.7 / 7.5 with 0.45. The first lacked the last three changes, and its median second had a p99 of 4.4.

| Stage of a batched read, p50 / p99 | Rate 5 | Rate 7 | Rate 10 |
|---|---|---|---|
| From the start of the poller's iteration to the request of the barrier | 0.28 / 1.1 | 0.38 / 1.9 | 0.57 / 10.5 |
| The barrier | 1.18 / 2.4 | 1.32 / 3.5 | 4.2 / 12.8 |
| Until the poller runs the reads | 0.23 / 0.9 | 0.33 / 1.6 | 0.82 / 9.3 |

- **Rate 5 and 10.** The barrier is half of a read. At rate 10 the pollers use 7.6 of their 10 cores, and the other threads need more than their five, so they take the pollers' cores too.
- **28 µs over gRPC.** The fleet took 33.7 µs, with a read p99 of 3.5. Reads, deliveries, scans and input are 6.3 µs of it, so 28 would need nearly all of them. The pollers' system calls and TLS take 14.6.
