# Scheduling connections on pollers

## Problem

A poller read its sockets in epoll's order, 128 KiB each, so one request waited for a turn of every backlogged connection.
Connections stayed on the poller that round-robin gave them, there were at most eight pollers, and every read wrote one shared counter twice.

## Fair queuing

Epoll is now edge-triggered and only marks sockets as ready. The poller orders them by start-time fair queuing on bytes read, and knows how long
each one's input has waited. [overload](overload.md#fairness) has the gain.

A poller that is much busier than another gives it connections. Its gain alone was not measured. With every active connection forced to move each 5 ms,
`fleet` passed its checks under the race detector, directly and through rack proxies.

## Core scaling

One replica, direct, mutual TLS and auth, `get` with 195 connections and 8,000 calls in flight; three alternating runs on an idle machine.
The cap and the shared counter were removed together. Reads per second, in thousands:

| | 2 cores | 16 cores | Ratio |
|---|---|---|---|
| `237f258` | 402, 439, 439 | 1,835, 2,056, 2,073 | 4.6, 4.7, 4.7 |
| New | 368, 399, 428 | 2,510, 2,391, 2,726 | 6.8, 6.0, 6.4 |

Two cores got 3 to 9% slower, which flatters the ratio. The cause was not isolated.

## Direct connections

One replica on three cores with 12,000 TLS connections and 69,000 requests/s, which is a fifth of the fleet; no auth.
An echo server with as many plaintext connections used 21.6 µs per request. In a profile with 18,000 connections, `sendto` had 54% of the replica's time, `recvfrom` 4% and TLS 10%.

| Variant | Read p50, ms | Read p99, ms | µs per request |
|---|---|---|---|
| `237f258` | 34, 36 | 377, 266 | 34.5, 35.4 |
| Watch delivery on the pollers, which saturates both while the third core idles | 123, 110 | 228, 377 | 30.6, 31.1 |
| The same, in a later pair of runs | 42, 74 | 172, 195 | 31.6, 31.2 |
| **Plus a goroutine for the writes that a poller is behind with** | 3.5, 28, 53 | 51, 116, 162 | 34.4, 35.9, 35.3 |

With 200 pipelined connections that goroutine seemed to lower `get` from 1,159,000 and 1,180,000 to 961,000 and 740,000 a second, so it needs 1,024 sockets per poller.
Later runs without it ranged from 621,000 to 940,000, so that may have been noise. Their p99 was 15 to 26 ms, against 12 to 20 ms for `237f258`.
A third poller on the service core gained nothing with 600 connections per replica: read p99 3.4 and 4.3 ms against 2.7 and 2.9, and a lock p99 of over 50 ms.

[io_uring](experiments/io-uring) does not help, because the cost is in TCP and not in entering the kernel. An echo server with 9,216 connections, µs per request:

| epoll | epoll, transfers batched in a ring | A ring alone |
|---|---|---|
| 16.0, 15.7, 12.7 | 14.7, 11.7, 18.4 | 17.6, 18.8, 20.5 |

### All 60,000 connections

Five replicas on 15 cores, scale 1, mutual TLS and auth; one 5 s run each, with at most 0.3 core of steal. The variants are in [a patch](experiments/poller-variants.patch).

| Variant | Read p50 / p99, ms | Watch p99, ms | Cores |
|---|---|---|---|
| Plaintext echo, 344,000 requests/s | 0.08 / 0.9 | | 7.2 |
| The same at 490,000, which has as many data packets as the fleet with its deliveries | 0.11 / 6.8 | | 9.2 |
| **As built** | 99 / 229 | 397 | 12.8 |
| Delayed watch writes run when the poller is idle, or on another goroutine | 58 / 226 | 344 | 13.7 |
| Plus watch turns of a fifth of the poller's time, instead of half | 20 / 108 | 1,376 | 13.3 |
| Plus short watch turns and a third poller instead | 20 / 106 | 557 | 13.7 |

TCP alone takes 9.2 of the 15 cores, so the kernel does not rule out the target of 25 ms. It leaves 17 µs per request for TLS, Raft, the WAL and all else, with cold caches.
The variants only move delay from the requests to the watches, and none meets either target, so none was kept.

With 3,000 connections the same variants, and offloading writes from 100 sockets on, showed no gain. Those runs had 0.1 to 3.6 cores of steal, which decided the result:
the lock p99 was 5.3 to 8.4 ms up to 0.3 core, and 10 to 28 ms above.

### Cache misses under TLS

With 600 connections per replica, `crypto/tls` had 9.3% of a replica's time and finding the certificate's user 3.4%, nearly all in dependent cache misses.
A stream now prefetches its session, ciphers and input buffer, whose addresses it finds by reflection, and the connection keeps the certificate's name.
The shares fell to 7.0%, with the prefetches, and 1.7% (one profile each). The effect on `fleet`'s latency was below the noise.
A record layer of our own would save more, and was not built: it would replace reviewed cryptographic code.

An idle connection with mutual TLS holds 12.0 to 12.3 KB of heap after a collection, and 14.4 to 14.8 KB with a watch and a keepalive stream
(`TestIdleConnectionStaysWithinMemoryLimit`). The earlier 42 KiB of resident memory included the handshakes' garbage.

## What each trick gains

| Mechanism | With | Without | Decision |
|---|---|---|---|
| Prefetch instructions; `get` on one saturated poller, thousands a second | 543, 595, 467 | 309, 299, 354 | Kept. `fleet` at scale 1 shows no difference |
| Our HPACK decoder against x/net's; `BenchmarkDecodeBlock`, ns | 389, 317, 319 | 1,368, 1,046, 1,119 | Kept: a pipelined read costs 2,500 ns in all |
| `runtime.goyield` by linkname against `Gosched`; cores at scale 0.02 | 3.02, 2.92, 3.06 | 3.13, 3.05, 3.02 | Deleted. At scale 1 the difference was below the noise |

## The writer loop

With 60,000 connections the pollers were saturated while two of the 15 cores idled. The goroutine for their writes took 128 per *iteration*, and only those of reads.
An iteration of a saturated poller lasts many milliseconds, so that goroutine mostly did not exist. Now a poller whose last iteration took 400 µs puts any write into a
queue of 128, which a loop on the service cores drains, and writes for itself while the queue is full.

Five replicas on 15 cores, direct, mutual TLS and auth, two alternating runs of 5 s. A third round had over 5 cores of steal and did not finish.

| Variant | Read p50, ms | Read p99, ms | Watch p99, ms | Cores | Refused |
|---|---|---|---|---|---|
| `237f258` | 37, 35 | 352, 285 | 725, 610 | 13.4, 13.1 | 24,639, 6,069 |
| A goroutine per iteration (1.1 cores of steal in the second run) | 69, 53 | 279, 420 | 369, 713 | 12.9, 12.6 | 289,169, 424,444 |
| **The writer loop** | 14, 15 | 85, 121 | 173, 172 | 14.4, 14.4 | 2,376, 0 |
| The same without the reflection into `crypto/tls` | 34, 25 | 124, 123 | 229, 189 | 14.6, 14.6 | 0, 5,133 |

On one replica with a fifth of that load, the p99 was 332 ms before, 85 with the loop, 122 with the loop and fixed watch quanta, and 438 with a third, unpinned poller instead (one run each).
The target of 25 ms is still missed. The cores are now 96% busy, so scheduling has little left to give, and two cores of steal bring back 189 ms and refusals.

## Watch writes behind requests

With 60,000 connections, about 40% of the socket writes carried only a watch event, and a poller that was behind gave them half of its time. Their budget now grows with their lateness, up to 200 ms,
so more of them leave with a response. On one replica with a fifth of the load, that took the read p99 from 144 to 41 ms and the watch p99 from 221 to 202 (500 ms: 88 and 301). With 3.5 to 4 cores of steal, the read p99 was 375 against 291.

| Five replicas on 15 cores, three alternating runs, 0.2-3.7 cores of steal | Read p99, ms | Watch p99, ms | Refused |
|---|---|---|---|
| `237f258` | 549, 367, 412 | 1,020, 868, 1,172 | 149,900, 32,315, 46,843 |
| New | 113, 151, 94 | 348, 328, 307 | 0 |

A later run without steal had 69 ms. The replicas use 14.6 of their 15 cores, of which TCP alone needs 9.2, so 25 ms is still missed.

## Mechanisms measured alone

Three alternating runs each, with mutual TLS and auth.

| Mechanism; measurement | With | Without | Decision |
|---|---|---|---|
| Moving connections; thousands of lists a second, 6 rack proxies on 3 pollers | 61, 77, 66 | 66, 70, 79 | **Deleted**, with the moving of watch streams, which only followed it |
| The same; millions of `get`s a second, `--client batch --connections 16` on 6 pollers | 5.3, 5.8, 6.1 | 5.4, 5.8, 5.9 | |
| Their p99, ms | 8.9, 8.2, 9.5 | 11.1, 9.2, 10.2 | The one hint of a gain; the ranges overlap |
| `burst`; others' read p99 in ms while 30,000 streams resume | 6.7, 6.2, 4.9 | 27, 23, 24 | Kept |
| Prefetching `crypto/tls`'s state by reflection | above | | Kept: 0.2 core, which halves the median at saturation |
| Release stores in assembly against `sync/atomic`; thousands of `txn`s a second, with 1 to 6 cores of steal | 656, 706, 908 | 683, 756, 840 | **Deleted**. [apply-time](apply-time.md) had found 0 to 5% of apply |

## A wrong guess

Nine runs with `goyield` had a p99 of up to 2.5 s, and three with `Gosched` had none. That was chance: one of the generator's twelve shards was saturated,
and the next six runs showed it with either variant. With 16 shards it did not recur.
