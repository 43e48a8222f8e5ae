# A rack proxy's CPU time, packets and bytes

**Problem.** At `fleet --rate 10` a rack proxy took 18 µs per request against a target of 8, and the replicas sent 80 B against 53. The proxy made 0.73 socket reads per request,
although its streams then held each request for up to 4 ms. Each of its three pollers had a stream and a dictionary of its own.

**Decision.**

1. The streams of a proxy send on a common grid: each interval is rounded to a power of 2.
2. While both reads and writes are held, a poller waits only for its upstreams, and reads its clients just before the next message.
3. On a paced path the pollers share one stream of reads, up to 240,000 responses a second. Each response returns to the poller of its call.
4. Up to four feeds share a poller of the replica, and so one scan of the events.

[compare.sh](experiments/proxy-cpu/compare.sh) has the setup: one rack with `--cores 3`, three replicas behind a 7 ms round trip, mutual TLS and auth, runs of 3 s on an idle 32-core VM.
Its key sets are smaller than the fleet's, and its leader sends two copies of the log, so its bytes compare only with each other. Three alternating runs:

| Load | Build | Rack proxy, µs | Bytes | Read p50, ms | Read p99 |
|---|---|---|---|---|---|
| Rate 10 | `5c152d4` | 16.7, 17.2, 17.1 | 107, 107, 107 | 18.6, 18.6, 18.9 | 22, 23, 25 |
| | New | 10.2, 11.7, 12.3 | 39, 44, 45 | 19.7, 19.8, 19.8 | 25, 24, 39 |
| Uniform keys | `5c152d4` | 16.3, 16.4, 16.2 | 108, 108, 108 | 18.4, 18.4, 18.4 | 21, 23, 22 |
| | New; 2 cores of steal in the last | 12.2, 12.2, 16.0 | 64, 68, 65 | 19.8, 20.0, 23.2 | 25, 32, 35 |
| Incompressible 4 KiB records, rate 3 | `5c152d4` | 28, 28, 28 | 899, 898, 900 | 18.2, 18.2, 18.2 | 20, 21, 23 |
| | New | 25, 21, 26 | 379, 311, 312 | 18.7, 18.4, 19.2 | 46, 23, 23 |
| Three writes in four requests | `5c152d4` | 37, 38, 43 | 158, 157, 157 | 18.3, 18.3, 18.6 | 21, 21, 21 |
| | New | 40, 36, 42 | 114, 112, 112 | 18.0, 18.0, 18.8 | 21, 21, 23 |

These runs precede the limit of decision 3, which none of them reaches. **At rate 10 a read takes 1.1 ms longer.** The rounded interval accounts for about 0.25 ms on this path.
Probably the rest is the time to evaluate and decode a message that is three times as large; that was not traced.

## The floor

[floor](experiments/proxy-cpu/floor/main.go) only decrypts 114,000 requests a second from 100 connections, and answers each connection every 4.2 ms.

| Threads | It reads every | µs per request |
|---|---|---|
| 3 | 150 µs, as the proxy did | 10.6, 11.2, 11.2 |
| 3 | 4.2 ms | 4.7, 4.1, 5.0 |
| 1 | 4.2 ms | 4.0, 3.7, 3.8 |

So 8 µs was below the floor of the old design. **It is not below that of the new one, and is still missed.** About 6 µs remain outside the kernel and TLS, and no function has 4% of the profile.
One saturated core serves the same load at 8.7 µs, with a read p99 of 41 ms. On three half-idle cores nearly every function takes 1.4 times as long, AES included.
Cold caches and shared physical cores are the suspects; the VM has no performance counters.

## Each change alone

Rack proxy µs, in alternating runs. The third run of most variants had 0.6 to 2.9 cores of steal.

| Variant | Rate 10, three cores | Rate 6, one core | Deployed, rate 1, one core |
|---|---|---|---|
| `056aac3` | 19.3, 15.3, 18.8 | 13.9, 12.8, 13.7 | 64, 51, 54 |
| The grid | 15.9 in one run on another machine | 12.3, 13.3, 13.7 | 48, 51, 51 |
| Plus deferred input | 10.1, 10.3, 16.8 | 9.7, 10.2, 13.7 | 64, 57, 65 |
| Plus [prefetched pool objects with inline buffers](experiments/proxy-cpu-variants.patch); not kept | 10.5, 9.9, 15.5 | | |
| Plus the shared stream | 9.9, 10.8, 12.9 | | |

- Deferral first cost a light proxy time, presumably because the runtime took the processor from each short wait. The wait now keeps it: 72, 76 and 73 µs with 30 hosts, against 73 for `5c152d4`.
- A pass that ended after its message was due made requests wait a whole interval, and the p99 rose from 22 to 27 ms. Late input now gets a message of its own.
- **Sharing without a limit halved the peak** of a four-core proxy on loopback, from 533,000-567,000 gets/s to 279,000-302,000. With the limit, on a busy machine: 343,000-402,000 against 373,000-411,000.
- With eight racks on one replica, sharing the scan took the watch shards from 11.9% and 10.1% of its profile to 7.9% and 8.2%. More feeds on one poller would delay their subscriptions.

## Bytes

[readbytes](experiments/proxy-cpu/readbytes/main.go) simulates one rack of the full fleet. It counts only the values that the dictionaries lack, per request of any kind:

| Dictionaries of a rack | Records | Lists | Configuration | Locks | Total | With uniform keys |
|---|---|---|---|---|---|---|
| Three of 16 MiB | 27.8 | 3.2 | 8.2 | 1.9 | 41 | 66 |
| **One of 16 MiB** | 22.7 | 3.2 | 5.6 | 1.5 | 33 | 60 |
| One of 64 MiB, or of any size in a run of 15 s | 20.3 | 2.9 | 5.4 | 1.5 | 30 | 58 |

Feeds need 8 B more, and four copies of the log 10 to 12. So the target of 53 B leaves 3 to 5 B for all keys, revisions, references and headers.

| Not built | Estimated saving | Cost |
|---|---|---|
| A dictionary of 64 MiB | 3 B | Four times the memory at both ends |
| Revisions as differences, without protobuf's tags | 1.7 B | Another codec on every miss |
| A dictionary that survives a move. One run between machines had 99 moves of 30 racks in 18 s | Up to 5 B | One dictionary per upstream |

## A rack proxy with a tenth of a core

The suspicion was a fixed cost per host, and it was wrong: probes are an eighth of the packets, and renewals up to a quarter. With 76 hosts both releases send 900 to 1,400 packets a second.
An exchange costs about 50 µs, of which 17 wake the host's process over loopback, and a request about 1.5. `5c152d4` has no window, so each of its packets holds two to three times the requests.
The latency there is mostly per packet, so the hosts' windows shrink without lowering it. Thousands of requests a second, closed loop, on a busy machine:

| Build | A quiet series | A noisy one | Other runs |
|---|---|---|---|
| `5c152d4`, which can collapse into TLS handshakes | 60 | 3 | 8, 34 |
| `728735f` | 27 | 18 | 19, 19 |
| [Windows refill in one piece, and renewals share a slower stream](experiments/window-refill.patch) | 25 | 16 | 15, 19 |
| That, with a delay target of 240 ms instead of 80 | 41 | 12 | |

**It is not fixed.** The goodput is the price of the latency target. Prefetching a merged request before its response took that phase from 10.9% of the profile to 6.5%.

Without clients, a host proxy takes 1.0 to 1.2 ms and 17 wake-ups a second, against 2.3 ms and 58 for `5c152d4`. It now waits on a timerfd, and setting a timer no longer costs an iteration.
A rack proxy with 100 such hosts takes 33 to 36 ms against 41, for their 500 probes. Fewer probes would delay the failover of hosts that only watch.

## Latency of the deployed fleet

With all three hops behind a round trip of 2.4 ms that does not grow under load, and two racks of 30 hosts, a read has a p50 of 10.1, 10.3 and 10.6 ms and a p99 of 13 to 16. A lock takes 9.0 to 9.3.
That is 4.3 round trips, as for `5c152d4` (10.2 in one run; two others did not finish in time, for an unknown reason). The 7 to 8 round trips [between machines](request-hops.md) come from their tunnels, whose delay grows with the packet rate.
The shared stream removes two thirds of the packets of reads at the replicas.

A quarter of the packets on each hop are bare acknowledgments. Linux sends one when a read empties a socket that has had two small segments.
[Leaving one byte unread](experiments/retained-byte.patch) removed 87% of them between hosts and rack, and nearly all at the replicas. It was not kept: a sender with a small congestion window could
wait 40 ms for an acknowledgment, and each read takes two system calls. It was not run between machines.

## Replicas at scale 0.1

Five replicas behind three racks on loopback get a message for nearly every request. [A least interval](experiments/proxy-cpu-variants.patch) while the clients are open-loop
does not reach the target of 2.5 cores, and loses the latency objective. It was not kept.

| Least interval | Replica cores | Read p50, ms | Read p99 |
|---|---|---|---|
| None; a third run had 3.7 cores of steal | 5.3, 5.4 | 0.7, 0.7 | 2.2, 1.6 |
| 0.5 ms | 4.2, 4.3, 4.2 | 1.0, 1.1, 1.0 | 5.6, 3.5, 4.2 |
| 1 ms | 3.7, 3.7, 3.7 | 1.6, 1.8, 1.7 | 5.7, 6.1, 6.7 |
