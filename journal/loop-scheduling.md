# The runtime, the collector and snapshots against the request loops

## Problem

After [threading](threading.md), `fleet` at scale 1 had a read p99 of 4 to 5 ms in short runs on a quiet host, and of 9 ms
or more over ten minutes. The median was 1.3 ms. Replicas used 30 to 32 µs per request, of which the Go runtime took 2.4.

The development machine lost 2 to 5 cores to the hypervisor that day, which made its median 8 to 20 ms. It served only for profiles.
Latencies below are from a second machine of the same type, and only from runs with less than 0.2 core of steal unless stated.

## Forced preemption

The runtime preempts every goroutine that has run for 10 ms, and a loop that waits in the kernel never enters the scheduler.
For a goroutine that is locked to its thread, a preemption is a signal and a hand-over through a second thread. That happened to
six loops, 100 times a second each, and the loop stood still until the second thread had found a core.

| Option | Result |
|---|---|
| `runtime.Gosched` | Not built: it wakes an idle processor's thread every time |
| `GODEBUG=asyncpreemptoff=1` | Not built: the check in function prologues still fires |
| Writing the processor's tick counter | Not built: it depends on the runtime's private layout |
| **Unlock the thread, `runtime.goyield`, lock it again, every 7 ms** | The monitor thread fell from 0.33 to 0.10 core for five replicas, and the scheduler from 0.25 to 0.14 |

A loop can come back on another thread, which is then bound in its place. The first version compared thread IDs only. Its test
showed a loop that returned to its old thread after another loop had bound that thread to a different core.

## Socket writes for watches

A small watch response waits up to 18 ms for another write on its connection. When its time was up, the hub flushed the connection
even if the response had long gone, and so sent newer responses early. It now skips such a connection. The hub's `sendto` fell from
0.73 to 0.28 core. The watch median rose from 8 to 10 ms, and its p99 from 35 to 38 ms.

## Cache misses

Objects that a poller had used a millisecond earlier missed the cache, presumably because the host moves a vCPU that has slept.
Reads, deliveries and commands are now prefetched a group at a time, and fields that every request reads no longer share lines with counters.
Pollers' user time fell from 2.3 to 1.7-2.0 cores, and apply's from 0.8 to 0.55. These are single 3 s profiles under heavy steal.
The hub's fell only from 0.74 to 0.65.

## Together

Four alternating runs of 8 s with 100 MB. Two more rounds had up to 8 cores of steal, and p99s of 7 to 330 ms for every variant.
Command prefetching came later.

| Variant | Read p99, ms | Lock p99, ms | Watch p99, ms | µs per request |
|---|---|---|---|---|
| Before | 5.1, 4.0, 4.1, 5.0 | 5.9, 4.8, 5.2, 5.9 | 35-37 | 32.1, 29.6, 31.9, 31.7 |
| The three changes above | 1.9, 2.0, 2.4, 2.2 | 2.6, 2.8, 3.6, 3.2 | 37-39 | 28.8, 29.3, 30.8, 29.6 |
| ... loops at nice -10, the hub at 0 | 4.6, 2.0, 2.6, 2.0 | 6.0, 2.8, 4.2, 2.8 | 41-42 | 29.9, 29.3, 30.6, 30.6 |
| ... and the hub on the service core, at -10 | 2.0, 2.0, 2.5, 2.0 | 2.8, 2.7, 3.6, 2.9 | 37-39 | 28.0, 28.5, 30.2, 29.4 |
| Nice -10, and a leader cycle of 100 µs | 1.9, 2.3, 2.1, 2.2 | 2.7, 3.2, 3.0, 3.3 | 40-43 | 30.2, 31.3, 32.3, 31.4 |
| Nice -10, and pollers that never sleep | 8.6, 5.4, 7.7, 4.8 | 9.0, 6.0, 9.0, 9.1 | 63-70 | 39.0-39.7 |

The shorter cycle takes 0.2 ms off the medians and nothing off the p99. Spinning takes 0.25 ms off, and starves every other thread.
The hub has the loops' priority but no core of its own, because under `broadcast` it needs a whole one.

## The collector

Marking a replica with 2 GB takes about 250 ms of CPU, nearly all of it cache misses in the runtime's span tables: the cost follows
the number of pointers, about 1.8 million by estimate. A replica allocates 9 MB/s, so it collects every 35 to 45 s.

| Option | Result |
|---|---|
| One allocation for a leaf's three parts, and one for a branch's keys | 1.4 → 0.9 million objects, and the same marking time. The guess that objects are the cost was wrong. `experiments/store-packed-leaves.patch` |
| Lowering the other threads' priority | Not built: a loop that moves to such a thread cannot raise it again without a privilege |
| **Loops at nice -10, where permitted** | Marking takes 130-160 ms instead of 80-90. The read p99 of a second with a collection fell from 12-51 ms to 6-16 ms. Read p99.9 over 140 s: 28 and 19 → 15 and 11 ms |
| Keeping the processor during brief waits, because the runtime hands it to the collector | In execution traces of six collections, waits for a processor after a system call vanished and waits after a preemption replaced them: 83 → 90 ms for consensus, 52 → 53 ms for apply. `experiments/keep-processor.patch` |

What remains is a stall of up to about 8 ms in each loop per collection, when the runtime stops it and hands it back through another thread.
Removing that needs a heap outside the collector: the tree's leaves, the retained log, watchers and leases.

## The snapshot of a bulk load

A save chose its rate from its size. After the 2 GB load, five replicas therefore saturated their one disk for 19 s, in which
the write p99 of each second was 20 to 60 ms. That alone put the write p99 of five of six 140 s runs at 29 ms or more.

The rate now follows the writes that arrive during the save: 1.5 times their rate, at least 8 MiB/s, done within 60 s, and fast if there are none.
In one run afterwards, with 0.3 core of steal, no second of the first 20 had a write p99 more than 6 ms above its read p99.
The cost is a longer log to replay if a replica restarts within a minute or two of a bulk load.
At full load, a follower that was killed 75 to 80 s after the load served again in 8.0, 12.5 and 16.2 s, and one killed directly after it in 14 to 21 s. The earlier
pacing was measured only at `--rate 0.2` (6.8 and 7.6 s), so the share of this change is not known. [restart](restart.md) replaced this schedule.

## Over ten minutes

With all of the above, three runs met the objective; [first-release-figures](first-release-figures.md) has the figures. The median of each second's p99, by what happened in that second:

| Second | Share of seconds | Read p99, ms | Lock p99, ms |
|---|---|---|---|
| Nothing special | 25-33% | 2.3-2.6 | 3.2-3.5 |
| A snapshot is being saved | 44-57% | 2.3-2.5 | 3.1-3.3 |
| A follower collects | 8-11% | 5.8-9.2 | 6.1-9.5 |
| The leader collects | 3% | 8-15 | 9-17 |

Snapshots no longer show. The collector is what separates the lock p99 of 5 to 6 ms from about 3.3 ms. The guess that
its remaining stalls were too short to move a p99 was wrong. [lock-latency](lock-latency.md) continues from here.

## The tail without a collection

After watch delivery moved to the pollers, the read p99 of `fleet` was 8 to 15 ms in nearly every second. The guess that the collector caused it was wrong for the replicas:
at a fifth of the load a replica allocated 4 MB/s, mostly in `crypto/tls`, the retained log and history scans, and had that tail in 10 s without a cycle.

[A trace](experiments/stall-trace.patch) classified each iteration of over 2 ms by its thread's CPU time, page faults and context switches. Ten pollers, 7 s, direct with 3,000 connections and 2 GB, no steal:

| Cause | Iterations | Total, ms |
|---|---|---|
| Running | 694 | 1,770 |
| Running, with a page fault | 25 | 63 |
| Preempted, or waiting | 2 | 7 |

The read p99 was 15 ms, the lock p99 10 and the generator's send lag 0.2. So the pollers were busy, and reads suffer most because an iteration sends only a quarter of their waiting responses.
The trace does not name the work. The suspect was the global put, whose 6,000 deliveries per poller ran in quanta of 512 sends and 128 socket writes.

One replica on three cores with a fifth of the fleet, mutual TLS and auth, and its data on tmpfs; five alternating runs of 4 s on a busy machine, with 0 to 1.8 cores of steal:

| Variant | Read p99, ms | Watch p99, ms | Cores |
|---|---|---|---|
| Before | 10.8, 9.3, 5.2, 9.5, 15.8 | 24-37 | 1.9-2.2 |
| A quarter of the sends and writes per quantum | 8.6, 7.3, 10.1, 8.9, 8.6 | 42-63 | 2.0-2.1 |
| **Plus the [writer loop](poller-scheduling.md#the-writer-loop) from 256 sockets** | 6.0, 3.9, 3.4, 12.1, 6.4 | 35-44 | 2.1-2.3 |

In two earlier rounds, against 8.1 and 5.9 ms, the writer loop alone gave 5.4 and 15, fixed quanta 14 and 14, and sending all read responses after a long iteration 20 and 13.
Three rounds on five replicas had 6 to 11 cores of steal, and showed nothing.
Against `5c152d4` on that one replica, in three runs on a busier machine, the read p99 was 10-16 ms against 25-43 and the watch p99 36-63 against 34-54, for 12% more CPU. `broadcast` was unchanged.

With `--client batch --rate 3`, a third of the seconds had a read p99 of 10 to 27 ms, and the others 5 to 8. In three of those four the generator's own send lag was 6 to 14 ms.
It allocates about 90 bytes per request with that client, so its collector is the likely cause. It was not changed.

The finished build then ran on five replicas, but the host was oversubscribed. These runs neither confirm nor refute the gain, so the manual keeps its earlier figures for them.

| `measure.py` group | Result | Cores of steal |
|---|---|---|
| `fleet` | Read p99 76 and 168 ms, with a send lag of 18 and 51; a third run did not finish in 58 s | 6.3, 9.7 |
| `tenth` | 4.0, 3.7, 4.0 replica cores, as before | 0.4-4.5 |
| `tenthProxies` | 2.3, 2.2, 2.7 replica cores, but with a send lag of 0.2 to 1.8 s, which enlarges batches | 2.2-8.0 |
| `cores2`, `cores16` | 454, 469, 619 and 1,959, 1,742, 1,893 thousand `get`s a second | 0-0.7 and 4.9-6.1 |
| Their `broadcast` | 16, 20, 23 and 201, 182, 216 million deliveries a second. Alternating on two cores of another machine: 31, 29, 29; before the shorter quanta 38, 25, 26; `5c152d4` 32, 34, 31 | 0-0.4 and 4.2-7.0 |

## Beside `5c152d4` on an idle machine

Five replicas on 15 cores, TLS and auth, three alternating runs of 4 to 5 s. Scale 1 has 200 MB.

| | `5c152d4` | New |
|---|---|---|
| 3,000 connections: read p99, ms (cores of steal) | 18.9 (2.5), 16.9 (1.5), 12.6 (0.1) | 6.4 (0.3), 8.8 (0.4), 5.4 (0) |
| `--client batch --rate 5`: read p99 (send lag p99) | 39 (30), 29 (21), 21 (10) | 18 (9), 32 (20), 14 (5) |
| Its read p50; replica cores | 3.0-4.7; 11.6-12.7 | 4.1-5.4; 10.3-10.6 |
| Scale 0.1, direct: replica cores; etcd has 13.4-13.6 | 4.0, 3.7, 3.7 | 3.8, 4.0, 3.8 |
| Scale 0.1, deployed: replica cores (read p50) | 3.1 (5.2), 3.9 (2.7), 3.9 (2.8) | 3.5 (3.8), 3.6 (3.6), 3.7 (3.3) |

At rate 5 the generator uses all of its 16 cores, and its send lag is a third to three quarters of the p99. With 3,000 connections, a trace of the pollers' iterations found them 71 to 87% busy.
A second's read p99 was 4.6 to 7.3 ms, except for 32 ms around a slowdown of 60 ms that looks like a collection.
Behind proxies the loops probably do not pace, because a batch stream looks closed-loop. That was not tested.
