# Where a call waits in a busy rack proxy

**Problem.** [Between machines](where-the-time-goes.md), an aggregated read at rate 10 took 2.5 times its network limit, while its rack proxy used 2 of its 3 cores.
Behind a delay on one machine it took [13 ms instead of the 8.6 of rate 3](speculative-reads.md#figures). Neither had been traced.

[rack-stages.patch](experiments/rack-stages.patch), on `92d44dce`, times each stage, and has the variants and the scripts below. Unless stated, the runs are on an idle 32-core VM. Latencies are in ms, as p50 / p99.

## Rate 10

One rack proxy with `--cores 3` serves 113,000 requests a second, and five replicas are behind a round trip of 2.8 ms. The reads are kept off the leader, as the full load keeps them, so their limit is 5.6 ms.

| Stage of a read, in one second of one run | Before | After |
|---|---|---|
| Between two reads of its socket | 1.2 / 7.6 | 1.3 / 5.3 |
| **From that read until its turn in the order of calls** | 7.6 / 22.1 | 0.3 / 4.2 |
| Until its message leaves | 3.5 / 10.9 | 1.3 / 4.2 |
| Upstream, with the barrier | 7.5 / 14.7 | 7.8 / 10.4 |
| Until its response is written | 2.0 / 10.6 | 0.6 / 4.0 |
| Busy time of the three pollers, % | 62, 52, 98 | 67, 71, 84 |

**Cause.** A write over TCP is [confirmed at once](tcp-confirmation.md) if its socket holds no input. But a poller read up to 64 sockets before it started their calls, and a host sends a request every millisecond.
So many writes waited for a further read, and the calls of all pollers queued behind them. The poller that ended such a wait then started the whole queue, and was saturated by the others' calls.

**Decision.** A call starts right after the read of its own socket. The confirmation and its promise are unchanged.

| Reads go to | Build | Read | Write | Rack proxy, µs | Replicas, µs |
|---|---|---|---|---|---|
| A follower | Before | 14.3 / 35, 12.9 / 30 | 12.8 / 33, 11.7 / 29 | 18.4, 18.1 | 14.5, 14.8 |
| | **After** | 10.1 / 16, 9.7 / 15 | 9.8 / 15, 9.3 / 15 | 19.4, 19.0 | 16.0, 16.2 |
| | That, with 8 messages per latency | 8.4 / 14 | 8.6 / 15 | 21.5 | 21.5 |
| | That, without deferred input | 9.3 / 17 | 9.2 / 16 | 19.7 | 14.6 |
| The leader | Before | 10.7 / 34, 6.8 / 17 | 13.4 / 32, 10.2 / 20 | 21.0, 20.2 | 15.0, 14.9 |
| | **After** | 5.5 / 14, 5.2 / 11 | 9.6 / 17, 9.2 / 14 | 21.8, 21.1 | 15.6, 15.6 |
| | That, with a flush after 12 sockets | 5.2 / 10 | 9.2 / 13 | 21.9 | 17.1 |

The first run of each pair was traced. The shorter latency makes the proxy send more messages, which probably explains the 5% and 4 to 10% of CPU time. None of the other variants was kept.
With two pollers and 98,000 requests a second on a busy machine, the median fell in five of six pairs, by 0.2 to 4.4 ms, and rose by 1.1 in one. The p99 was lower in two of them, and higher in four.

A follower's read still takes 1.8 times its limit. About 2 ms of the rest are upstream, and 2 are the interval between messages.

## Puts of 16 bytes

The guess was that 1,000 clients are bound by waits. **They are bound by the rack proxy's one core**, which was 91 to 95% busy in the traces. A wait that is removed only moves into the queue of that core.
Thousands a second, in runs of 2 s:

| Variant | Aggregated; target 230 | Deployed; target 240 |
|---|---|---|
| Before | 145, 170 | 177, and 160 with the trace |
| Calls start after their socket's read | 166, 227, and 182 with the trace | |
| That, and no interval between messages | 212, 184 | |
| That, and 2 messages per latency; a flush after 12 sockets | 190; 210 | |
| The rack proxy sends without an interval; 2 messages per latency | | 178; 162 |
| The hosts send without an interval; 1 message per latency | | 183; 183 |

**Both targets are missed.** The same build took 4.3 to 6.0 µs per put, so these runs resolve no gain below about 25%. The profile is flat: `sendto` has 19%, allocation 6%, and no function of the proxy over 3% of its own.
On five cores, a proxy without the tuned collector made 163 and 168 against 184 and 181. Reusing the memory of a write was not built: a late cancellation would turn another write into a no-op.

## The deployed fleet

In a traced run of 35 s at scale 0.1, a read took 2.6 / 30, a rack proxy 71 µs and a host proxy 201. Six seconds had a p99 of 44 to 56, and the median second 9.
In the three worst, the replicas answered within 0.9 ms at the p99, while all three rack proxies had iterations of 8 to 17 ms and saw upstream latencies of 16 to 57. Only one collection of a rack proxy coincided.
So the stalls are on the 16 cores that the proxies share with the generator, and they hit all rack proxies at once. **Their cause was not found**, and nothing was changed for this row.
The suspects are global puts in close succession, each of which wakes all 300 hosts, and the hedged reads that follow.
