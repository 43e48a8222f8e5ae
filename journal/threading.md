# Threads, wake-ups and pacing

## Problem

The first version served `fleet` at scale 1 with a read p99 of 8 to 18 ms, on cores that were 30% idle. Every part was
a goroutine: a reader per peer, consensus, storage, apply, pollers, response workers, the watch hub. A follower's
read passed through six goroutines in each of three processes.

The machine is a 32-vCPU AMD EPYC guest. A short C program measured what its primitives cost:

| Primitive | Cost |
|---|---|
| Waking a thread on an idle core | 19 µs for the waker, 22 µs for the woken; latency p50 45 µs, p99 1.4 ms |
| A 100 µs sleep | 35 µs of CPU; returns after 193 µs |
| Moving a cache line between cores | 260 ns |
| First touch of memory | 0.6 µs/KiB with small pages, 3.5 µs/KiB with huge ones: 7 ms for one huge page |
| A dependent load in 256 MiB | 344 ns, or 195 ns with huge pages |

One wake-up costs more than one request, and a Go hand-off can wake three threads: one to steal the goroutine,
one to replace the spinner, and the one that waits in the network poller.

## What changed

Figures are read p50/p99 in ms and replica CPU per request, for `fleet` at scale 1 with 4 MB of records, 5 to 12 s per run,
on an otherwise idle machine. Runs during which the hypervisor took more than a third of a core are left out here; in those, every
variant had a p99 between 15 and 90 ms. Rows are comparable within a block.

| Variant | Read p50/p99, each run | µs |
|---|---|---|
| **Block 1** | | |
| Goroutines throughout | 2.5/9.5, 2.0/8.2 | 31.2, 31.4 |
| Dedicated loops; pollers every 200 µs, leader every 300 µs | 2.1/6.2 | 30.2 |
| The same at 100 and 250 µs | 2.1/7.6, 1.8/6.2 | 31.3, 30.3 |
| The same at 50 and 200 µs | 2.2/8.9, 1.8/6.6 | 31.8, 31.8 |
| ... with three pollers instead of two | 1.8/6.8, 1.8/5.1 | 33.9, 34.2 |
| 100 and 250 µs, loops bound to cores | 1.5/4.7, 1.5/6.1 | 31.9, 31.0 |
| ... without the watch flush delay | 1.6/7.2, 1.4/5.3 | 32.1, 30.5 |
| **Block 2** | | |
| Intervals of 100 and 200 µs, heap prefaulted | 1.9/10.6 | 30.6 |
| Plus prefetched connections, per-poller counters, 18 ms watch flush delay | 1.8/7.4 | 29.9 |
| Plus loops bound to cores | 1.25/3.7 | 30.2 |
| **Block 3**, bound; each run includes a collection | | |
| Default time slices | 1.5/8.8, 1.7/9.2, 1.4/7.7 | 32.7, 32.8, 32.2 |
| **100 µs time slices** | 1.4/5.7, 1.5/6.8, 1.4/5.2 | 32.6, 33.3, 32.6 |
| ... and the watch hub at nice 8 | 1.4/8.2, 1.4/8.1, 1.3/5.5 | 33.6, 33.2, 33.0 |
| Service loops at 100 µs, and the hub on their core | 1.7/7.4, 1.7/7.9, 1.5/5.8 | 32.8, 32.9, 31.5 |
| 100 µs time slices, collector off | 1.4/5.1, 1.4/5.2, 1.3/4.9 | 32.8, 32.9, 32.0 |

- **Dedicated loops.** Pollers, consensus, storage and apply each keep a thread, and block in `epoll_wait` or on a futex.
  `GOMAXPROCS` is raised so that none needs another's processor. The consensus loop reads the peer sockets itself, and
  a response is encoded and written by the poller that read the request. By itself this gained less than expected: a
  quarter of the p99, and no CPU. Its value is that it made the next two possible.
- **Pacing.** Under load a poller and the leader run on a timer, so nobody has to wake them. With pacing off the p99 was
  12.0 ms at 32.7 µs; at 50 and 200 µs it was 7.4 ms at 30.7 µs; at 400 and 500 µs, 9.7 ms at 27.3 µs (one run each, before the
  sweep). Long intervals would meet the 30 µs CPU target and miss the latency objective. Latency ranks higher, so they are short.
- **Binding** was the largest gain. This kernel packs waking threads onto busy vCPUs, so two loops often shared a core
  while another idled. It began as an option that was off, for fear that replicas on the same cores would all choose the
  same ones. Starting the division at a random core, and giving the service loops a set, made it safe enough to be the default.
- **The watch flush delay.** The put that reaches all 60,000 streams stalled the generator for 4 ms once a second. Spreading it over
  20 ms cut the send lag's p99 from about 4 ms to between 0.3 and 2.4 ms, and raised the watch p99 from 21 to 33 ms. Its effect on
  the read p99 is inside the noise of the two runs above.
- **Prefaulting** the heap was not measured by itself. Page faults were 1% of each replica's CPU, in stalls of milliseconds.

## Over ten minutes

Short runs flattered the result. With 2 GB and ten minutes, the read p99 was 9.2 ms and the write p99 22 ms, although the medians were unchanged
(1.3 and 1.9 ms). Of the 4 s windows, about half had no second above 8 ms, and the rest had one of 9 to 78 ms.

Two 70 s runs with `gctrace`, one on disk and one on tmpfs, each with about a core of steal, showed two causes:

- The snapshots of the 2 GB load were still running for the first 15 to 20 s. The write p99 of those seconds was 30 to 90 ms on disk, and
  20 to 30 ms on tmpfs. Later snapshots did not stand out.
- Each replica collected about every 45 s. Marking took 70 to 120 ms, and the run had about as many isolated seconds with a p99 of 40 ms as collections.
  The collector's idle workers take every spare processor, so seven threads compete with the loops for three cores. A small heap
  had 700,000 objects, mostly peer frames in the retained log, watch selectors and lease key sets. [loop-scheduling](loop-scheduling.md) continues from here.

The guess that a 30 s warm-up would bring the ten-minute run inside the objective was wrong: it gave a read p99 of 24 ms and a write p99 of 30 ms, with
0.4 core of steal. The three ten-minute p99s rise with steal (9 ms at 0.2 core, 24 at 0.4, 31 at 2), so a dedicated host is needed to separate it from the collector.

Counting read barriers toward the consensus loop's pacing was also tried, for a read-only load of 340,000/s (three alternating 3 s runs, with steal).
CPU per read fell from 29.2, 29.8 and 25.4 µs to 27.0, 25.7 and 24.6, and the median rose from 0.97, 0.95 and 1.17 ms to 1.42, 1.27 and 2.11. It was not
adopted: `experiments/pace-reads.patch`.

## Where the CPU goes

From `perf` at 240,000 requests/s, in cores for all five replicas, before the changes of block 2:

| Loop | Total | `sendto` | `recvfrom` and epoll | User code |
|---|---|---|---|---|
| Pollers | 5.2 | 2.4 | 1.0 | 1.6 |
| Watch hub | 1.0 | 0.5 | | 0.5 |
| Consensus | 0.9 | 0.3 | 0.2 | 0.3 |
| Apply | 0.5 | | | 0.5 |
| Storage | 0.5 | 0.1 | | 0.1 |
| Go runtime | 0.7 | | | |

A loopback `sendto` also runs the receiver's TCP input, on socket state that another core wrote last. It costs 10 µs, and no
protocol with one response per packet avoids it. User code is almost all cache misses; no function has more than 10% of it.

## Wrong guesses

- That a median of 4.5 ms on the development machine came from our scheduling. Binding and time slices changed nothing
  there. The hypervisor was taking two cores' worth of time.
- That BBR's pacing cost CPU. With CUBIC the three runs were the same.
- That the generator could be trusted below saturation. It slept in `epoll_wait`, so every response paid for waking it.

## Not tried

`io_uring` for the socket writes saves only the system call entry, about 0.3 µs of 10. Asynchronous WAL writes would remove
the storage thread's wake-ups, about 0.05 core per replica.
