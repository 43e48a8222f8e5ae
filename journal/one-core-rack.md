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
A process that runs there is charged for them, and the kernel does not move a rack proxy that is nearly always runnable. That is a property of the benchmark's machine, since a real rack proxy shares no disk with the replicas.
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
