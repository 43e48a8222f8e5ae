# The deployed fleet through one-core rack proxies

**Problem.** `run-local --topology deployed -- fleet --scale 0.1` had a read p99 of 19 to 26 ms against 5. A rack proxy took 76 µs per request against 40, and a host proxy 212 to 235 against 160.
[proxy-speed](proxy-speed.md) had found no cause for the stalls. All runs below are on 32 cores and last 8 s, unless stated. Latencies are in ms.

## The stalls

No switch in the proxies removed them. Each cell is one run with pacing, and with at most 0.5 cores of steal:

| Read p99 with the proxies and the generator on | Cores 15-31, the former default | Cores 15-28 |
|---|---|---|
| As it is | 16.0, 14.0, 15.6 | 7.9, 5.8 |
| Without the global put | 21.8 | 4.6 |
| Without rebalancing; without collections | 14.1; 19.6 | |
| Without both | 11.3 | 4.1, 5.5, and 25.6 because of one second with 54 |
| Without all three | 10.9 | 5.3 |
| Six rack proxies | 7.1 | |

The right column was an accident: a script that should have given cores 29 to 31 to the rack proxies failed to find them. **Core 31 takes the disk's interrupts**, and so the WAL syncs of five replicas.
On another machine, the finished build had a p99 of 17.4 on cores 15-31 and 13.6 on 16-31, but 4.0 and 4.4 on 15-30. Presumably a rack proxy that is nearly always runnable stays on that core, and loses part of it. That is a property of the benchmark's machine, since a real rack proxy shares no disk with the replicas.
So `run-local` now leaves that core idle when proxies share the generator's cores, as it already did for pinned shards. The workload and the objective are the same.

## What a request cost

System calls were counted with `perf stat` and `strace` on four cores, with 45 hosts.

| Tier | Without a request or its answer | Change |
|---|---|---|
| Host | About 90 of 400 wake-ups a second. The timer that finds late reads fired 6 ms after a request, which had long been answered | A poller that is not busy drops such a timer, and that of the order of writes |
| Both | About 0.4 packets per request, each with one or two watch events | A busy shard lets a small update of a feed wait up to 12 ms for the next response on its connection. Replies, gaps and grants do not wait |
| Both | Three TLS handshakes per host every 10 s, to learn the load of the third rack proxy | The data links are opened only if that load is lower |
| Rack | A wake-up and a packet to a replica for almost every request | From 10,000 events a second of open-loop clients, it reads them every 600 µs |
| Rack | Collections of a heap that only doubled | A proxy with a TLS listener tunes its collector as one with several cores does |

The earlier attempt at pacing rarely started, and blamed the feed. The detector of open loops counted the upstream's responses, which always follow a write closely.

| Pacing, without rebalancing and collections, on cores 15-28; one run each | Rack, µs | Read p50 / p99 |
|---|---|---|
| None | 69 | 1.6 / 4.6 |
| **Clients every 600 µs, the upstream at once** | 59 | 1.9 / 4.1 |
| All sockets every 600 µs, without the global put | 55 | 2.3 / 5.3 |
| All sockets every 1,000 µs | 51 | 2.6 / 5.5 |

The paced poller waits in the Go scheduler, on the epoll instance of its upstream sockets. A sleep that keeps the only processor would delay handshakes and the collector's idle marking.

Not built: a host proxy makes three `epoll` calls per wake-up instead of one, because it waits in the runtime's poller. That is about 12% of its time. Blocking in a system call instead would wake `sysmon` at every return.

## Result

One machine, on cores 15-30, in one series. "Without" rows are the new build with one change switched off, in one run each, so differences below 1 ms or 10 µs per host request are noise.

| Build | Read p50 / p99 | Rack, µs | Host, µs | Steal, cores |
|---|---|---|---|---|
| `d507a100` | 1.8 / 17.0, 1.7 / 5.8 | 74, 76 | 206, 201 | 0.02 |
| New | 2.1 / **59.6**, 1.8 / 4.0, 1.8 / 4.4 | 67, 66, 66 | 195, 180, 176 | **0.51**, 0.01, 0.01 |
| New, for 60 s | 2.0 / **28.7** | 67 | 189 | **0.21** |
| Without pacing | 1.6 / 5.2 | 75 | 184 | 0.08 |
| Without the canceled timers | 2.0 / 4.9 | 69 | 199 | 0.02 |
| Without the delay of feed updates | 1.9 / 6.3 | 66 | 180 | 0.01 |
| Without the shorter trials | 1.8 / 4.8 | 66 | 175 | 0.01 |
| Without the tuned collector | 1.9 / 5.2 | 66 | 185 | 0.11 |

Pacing saves a rack proxy 9 µs, and the timers save a host proxy about 20. The other three changes show no gain in CPU time in these runs. The feed's delay raises the watch p99 from 18 to 24-26 ms.

**The objective held in two runs of 8 s, and was missed in the only run of 60 s.** Five of its seconds had a p99 of 43 to 132 ms, and the median second 5. Both runs with such seconds were those in which
the hypervisor withheld 0.2 cores or more, but one run of `d507a100` had a second of 39 ms without steal. Their cause was not traced.

**Both targets for CPU time are missed.** A rack proxy with 11,500 requests a second makes 16,100 `sendto` calls, which are 53% of its profile, or 25 µs each. Over half of that wakes the receiver's core.
One packet per response is unavoidable, because a host has one request at a time. With its read and TLS that is about 32 µs, before any work of the proxy and any packet to a replica.
A host proxy is woken 3.0 times per request, of which two are the request and its response, and the relay's floor is 118 to 132 µs.

## Puts and large gets

`put --value-size 16` for 2 s, in three alternating runs. Thousands a second:

| Topology | `d507a100` | New | Target | With 4,000 clients instead of 1,000, one run |
|---|---|---|---|---|
| Aggregated | 189, 166, 215 | 205, 209, 197 | 230 | 305, at 3.3 µs in the rack proxy |
| Deployed | 197, 203, 210 | 196, 198, 195 | 240 | 473, at 2.1 µs |

**Both are missed**, and the deployed rate may have lost 3%. The rack proxy's one core is the limit, at 4.4 and 5.0 µs per put. Half or more of that is per packet, as the last column shows:
each of the 100 connections has only 10 puts in flight, so a packet of about 25 µs carries at most 10. The profile outside the kernel is flat.

A get of 64 KiB takes a rack proxy 108 µs, so 9,200 a second, and the target allows 50. Go's AES-GCM alone needs 29 to 31 µs to open and seal it, and the kernel's copies and TCP 35% of the profile, or 38 µs.
The proxy copies it five times: into and out of `crypto/tls` on each side, and once into its chunk. All five are 13%. **No change was made**, because removing them all would leave 94 µs. It needs a second core, or TLS in the kernel.
