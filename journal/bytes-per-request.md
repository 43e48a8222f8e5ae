# Bytes and CPU time per request

**Problem.** At `fleet --rate 10` the replicas seemed to send 318 B per request, and their links filled at rate 14. A rack proxy took 16 µs per request, and the replicas 3.8.

**The first figure was wrong.** It came from `process_network_transmit_bytes_total`, the IP output of the whole machine. The test VMs are joined by user-space tunnels, so it counts each byte
twice, and the received ones once: 23.98 GB were 8.90 on the replica's interface, 9.96 in the tunnel and 5.13 on loopback. On the interface, `5c152d4` sends 126 B.
TCP's own counters on one machine gave it away, with 100 B per read where 240 had been assumed.

## Where the bytes go

Bytes per request of `fleet` with 30 racks. The totals are measured between machines, in one run each. The rows are computed from the encodings and the workload.

| | `5c152d4` | Now | Least | What sets the least |
|---|---|---|---|---|
| Reads of records, and lists | 49 | 27 | 20 | Values are incompressible. In 15 s, 38% of a rack's reads are its first of that record |
| Reads of configuration | 31 | 10 | 6 | Each change, once per rack that reads it |
| Reads of locks | 11 | 4 | 3 | The same |
| Responses to writes and renewals | 3 | 3 | 1 | An outcome and a revision |
| Feeds | 21 | 9 | 8 | A lock's value and lease, for about seven racks |
| The log, framing, TLS and TCP: the remainder | 11 | 24 | 12 | Four copies of the keys, values and leases |
| **Measured** | **126** | **77** | 50 | |
| By the earlier measure | 310 | 209 | | |
| With `--skew 0` | Not run | 108 | | |

The remainder absorbs the errors of the other rows. In particular, those runs made only 62% and 72% of the nominal lock changes, and the dictionaries started empty.

## Where the time goes

Microseconds per request, from the profiles of that run of `25fd814`.

| Replicas | | A rack proxy | |
|---|---|---|---|
| Evaluating and authorizing reads | 0.9 | Socket reads and epoll | 4.4 |
| The response dictionary | 0.3 | Socket writes | 2.5 |
| Apply, five times | 0.8 | TLS | 1.6 |
| Scanning and encoding for feeds | 0.5 | Completing calls | 2.5 |
| Receiving and decoding requests | 0.5 | Parsing headers, admitting and encoding calls | 2.5 |
| Consensus and the WAL | 0.4 | Watches | 1.4 |
| Socket writes, the runtime and the rest | 0.75 | The rest | 2.1 |
| **Total**; `5c152d4` | **4.15**; 3.5-3.8 | | **17.0**; 16.0 |

**Both CPU targets, 3 and 8 µs, are missed.** A rack proxy's system calls and TLS alone take 8.5 µs while each request arrives in a packet of its own.
No function in the rest has more than 6%. Eight one-core proxies at rate 1 have 23 µs per request, and a bare TCP echo takes 13.

## References to earlier responses

A busy stream's receiver keeps the last 16 MiB of response bodies. The sender keeps a 95-bit GMAC of each, and sends three bytes for one that it finds.

| Option | Result |
|---|---|
| Compression of each message | Not built: the values are incompressible, and a message of 150 reads repeats few of them |
| The proxy sends a digest of its cached copy | Not built. One cache per rack would save an estimated 14 B more, but the digests add 5-10 B to the requests, and their key would have to leave the process |
| The sender keeps the bodies and compares them | Not built: 16 MiB per stream on the replica instead of 2, and a second cache miss |
| **Digests at the sender** | Below |

`BenchmarkResponses`, 400,000 reads of 8 million records; bytes per response:

| Body | Version 1 | One-byte prefix alone | With references, Zipf | With references, no repetition |
|---|---|---|---|---|
| 100 B | 104 | 102 | 42 | 102 |
| 250 B | 255 | 253 | 109 | 253 |
| 4,000 B | 4,005 | 4,003 | 2,397 | 4,003 |

A stream whose references save less than a sixteenth skips the dictionary for fifteen sixteenths of its bytes. With 4,000 B bodies that limits the cost to 0.2 µs, against 1.7 with the dictionary in use.

- The lookup's cache miss took 4.8% of a replica's time. Finishing the lookup at the next response **gained nothing at first**: the compiler's nil check loaded the line that was to be prefetched.
  Without that check, digest and lookup fell from 7.8% to 5.1% (one profile each).
- GMAC is linear, so bodies that differ in a counter can share few buckets. A test that failed in its second run showed it, and the bucket number now includes a product.

## Feeds

`BenchmarkEventEncodings`, on lock events, one run:

| Events per update | Delta: size; ns per event to encode and decode | zstd |
|---|---|---|
| 40 | 46%; 147, 152 | 49%; 699, 102 |
| 400 | 45%; 123, 112 | 46%; 326, 43 |

Racks watch different locks, so their updates differ and cannot be compressed once for all. Each gets deltas. Equal updates, as in `broadcast`, still share one zstd encoding.

## Both changes, on other traffic

`0d13b12` against `132cc2a`, three alternating runs of 8 s. Five replicas, `--scale 0.1`, aggregated through three rack proxies, TLS and auth, on one machine.
TCP payload from the replicas to the proxies per request, by [measure.py](experiments/sent-bytes/measure.py):

| `fleet` | Before | After |
|---|---|---|
| `--rate 10` | 97, 100, 101 | 39, 41, 40 |
| `--skew 0` | 99, 99, 96 | 62, 67, 66 |
| `--record-size 4096`, with refusals in five of the six runs | 653, 940, 319 | 503, 250, 374 |
| Three writes in four requests | 69, 73, 65 | 40, 44, 48 |
| `--rate 0.2` | 139, 141, 145 | 114, 103, 105 |

The host withheld 2 to 7 of the 32 cores, so these runs say nothing about time: at rate 10 the read p99 was 45-262 ms before and 44-1,401 after, the replicas took 9.3-12.6 µs
before and 10.6-13.7 after, and the proxies 14.8-19.0 and 17.7-20.2. Two runs after and none before had refusals. A three-core proxy grew by about 45 MiB, and by 130 with 4 KiB records.

`775d477` with both encodings disabled and enabled, one rack proxy at `--scale 0.0333`. These are the second and third of three alternating pairs; each cell is disabled → enabled:

| `fleet` | Bytes | Read p99, ms | Replicas' µs | The proxy's µs |
|---|---|---|---|---|
| `--rate 10` | 94, 95 → 32, 35 | 8.3, 5.7 → 5.1, 4.4 | 39, 35 → 40, 35 | 23.4, 23.5 → 24.3, 23.3 |
| `--skew 0` | 94, 92 → 57, 63 | 8.0, 7.6 → 6.8, 5.5 | 34, 33 → 34, 34 | 24.2, 22.8 → 23.5, 21.4 |
| `--record-size 4096` | 866, 848 → 460, 457 | 11.9, 5.4 → 6.6, 6.5 | 28, 41 → 41, 32 | 22.1, 23.0 → 23.8, 23.7 |
| Three writes in four requests | 57, 58 → 49, 45 | 8.7, 3.8 → 2.3, 4.2 | 217, 226 → 251, 213 | 73, 72 → 71, 80 |
| `--rate 0.2` | 121, 125 → 85, 84 | 5.1, 1.2 → 1.3, 1.4 | 741, 648 → 669, 683 | 175, 149 → 148, 146 |

In the first pair the host withheld 4 to 5 cores. Its worst read p99 was 528 ms disabled and 2,392 ms enabled, with 11,121 refusals, both with 4 KiB records.
These small fleets have fewer keys than the full one, so they repeat more of them.

## A rack proxy's time

One proxy with three cores and 100 hosts at 114,000 requests/s, a 5 ms round trip to three replicas, on a busy machine. That reproduces the profile between machines.

| Change | µs per request, before | After | |
|---|---|---|---|
| Prefetching calls and bodies in groups of 16, and reusing dictionary chunks | 17.9, 17.0, 18.5, 18.4 | 15.5, 16.9, 17.3, 16.6 | Kept |
| Huge pages for its heap | 19.0, 16.3, 17.9 | 18.0, 17.7, 18.4 | No gain shown |
| [Polling every 2 ms](experiments/proxy-poll-interval.patch), so that a socket read finds several requests | 17.9 | 14.8 | Not kept: the read p50 rose from 15.1 to 20.6 ms |

Not built: leaving the hosts' sockets unread while the next upstream message is not due. It should save the same 3 µs without delaying reads, but writes would wait 1 ms more,
and hosts that send 115 requests/s would gain nothing. Serving all feeds of a replica from one poller should save 0.2 µs of scanning, and would make that poller the slowest.

## Large fan-outs

Neither was changed or run between machines. One run each on a busy machine:

- `broadcast` through 50 host proxies: each takes 0.027 cores, 57% of it in system calls, and the generator 0.035 per host. 3,000 hosts thus need about 190 cores before any network cost.
  The p50 was 59 ms and the p99 250, in a run whose writes had a p99 of 204.
- One rack of the population workload, with 20,000 workers and a 5 ms round trip: the watch p99 was 26-41 ms in seconds without a global put, and 48-61 with one.
  That does not reproduce the 137 ms of the full run.
