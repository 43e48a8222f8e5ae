# The p99 of a lock

## Problem

`fleet` at scale 1 met the latency objective, but its lock p99 was 5 to 6 ms against a target of 3, and 3.1 to 3.5 ms even in
seconds without a collection. Replica CPU was at its limit of 30 µs per request, so latency could not be bought with shorter cycles.

## Method

The host's noise changes from minute to minute by more than any of these gains. So an instrumented build switched between variants every 230 ms,
in all processes at once, and each request counted toward the variant in which it started. That resolves 0.05 core and about 30 µs of median latency in one 30 s run.
The same build recorded when each proposal passed each stage.

The stages of a write on a host without steal, in µs, with a leader cycle of 200 µs:

| Stage | Median | p99 |
|---|---|---|
| Until the proposer's next consensus step | 164 | 428 |
| Until the leader's next cycle | 154 | 405 |
| To the replica whose sync completes the majority | 104 | 312 |
| Its previous WAL write | 215 | 585 |
| Its WAL write and sync | 358 | 697 |
| Until the leader's next cycle, which commits | 174 | 433 |
| To the proposer | 100 | 334 |
| Apply | 80 | 458 |
| **Inside the replicas** | 1,383 | 2,149 |
| **As the client sees it** | 1,617 | 2,867 |

No stage dominates. The tail came from five causes outside this chain.

## 1. Writes waited behind reads in the pollers

Seven of eight responses are reads, a barrier releases them in bursts, and each costs 11 µs of socket write. A lock's request and its response
both waited for such a burst. A paced poller now evaluates the reads at once, but makes their socket writes a few at a time, and polls in between.

| Steal, cores | Lock median before → after, µs | Lock p90 | Read median | Replica cores |
|---|---|---|---|---|
| 0.19 | 2,215 → 1,804 | 4,582 → 2,912 | 1,511 → 1,310 | 11.14 → 11.16 |
| 0.44 | 2,093 → 1,858 | 3,737 → 3,243 | 1,368 → 1,273 | 10.56 → 10.66 |
| 1.5 | 3,133 → 2,778 | 5,763 → 5,300 | 1,806 → 1,628 | 10.36 → 10.40 |
| 2.9 | 5,134 → 4,304 | 8,924 → 7,888 | 2,940 → 2,686 | 9.93 → 10.10 |

Reads gain too, because their requests reach the barrier sooner. Three or twelve writes between polls were no different from six.

## 2. The collector

| Change | Result |
|---|---|
| Leaves of 255 keys instead of 63; larger event and key chunks; short log entries copied into chunks; peer frames in reused buffers; shared selector strings; a lease's first keys inline | Measured together: 2.0 → 0.7 million objects, and about 250 → 120 ms of CPU per cycle. Loading 8 million keys took as long as before (24.8 → 25.9 s ascending, 50.2 → 50.4 s in random order, on a shared core) |
| Time slices of 100 µs for the threads without a loop (150 was adopted) | With two collections a second on the leader, each second's lock p99 was 7-22 ms with the default and 5-14 ms with it; one run |
| Reusing the log's blocks | Not measured alone; they were 13% of the allocated bytes |
| A cycle without idle mark workers, which the runtime uses only for its two-minute timer | Forced through a private variable, as an experiment: a median p99 of 10 against 14 ms in six cycles each, with 0.3 core of steal. Reaching it properly needs under 3.7 MB/s of allocation |
| Reusing the log's chunks, which would get there | Not built. Background sends and deferred responses may refer to an entry's bytes, and a mistake would corrupt data silently. By then a collection delayed only 100 to 250 locks beyond 3 ms |

The heap may now grow by 608 MiB instead of 448, and pooled slabs are not deducted from that, so a replica collects about half as often.
The marking that remains is mostly leases, watchers and streams. Write barriers add about 45 ms per cycle to the loops themselves.

## 3. The load generator

Its shards shared cores; see [load-generator](load-generator.md#shards-that-shared-a-core). Its collector also ran every two minutes, on the runtime's timer, with a send lag p99 of 30 ms
in that second; it is now suspended until the heap doubles. Neither was the product's latency, but both were in the figure.

## 4. Snapshots on the shared disk

The disk has one queue, and a sync waits for every byte written before it. A faster snapshot after the bulk load, introduced to shorten restarts,
stalled all five logs for 5 to 9 ms several times a second: 4% of the locks took over 3 ms. [restart](restart.md#pacing-by-replay-time) has the remedy.
At 8 MiB/s, a save still raises all five syncs to 2 ms for tens of milliseconds, about once a second. The cause is below the guest and was not found.

## 5. First touch of memory

The heap grows by 1.2 GiB in the first ten minutes, while the history fills. A background thread prefaulted it, but on the replica's own cores, and this kernel
does not preempt a thread inside a system call. Clearing pages was 0.15 core in a profile of five heaps that grew by 45 MB/s together: 7 ms per huge page, during which a loop
cannot run on that core. That would delay about 0.4% of the locks beyond 3 ms; this is an estimate, and the change was not measured by itself.
The collector's headroom and the unused history are now prefaulted while the data is loaded. The replica reaches the same size, sooner.

## Cycles and the hub

Against the build with changes 1 to 3, on a host with 0.05 core of steal unless stated:

| Variant | Lock median, µs | Lock p99, µs | Replica cores |
|---|---|---|---|
| Pollers every 100 µs, leader every 200 µs | 1,684 | 2,574 | 10.74 |
| Leader every 280 µs | 1,823 | 3,211 | 10.42 |
| Pollers every 180 µs | 1,749 | 3,014 | 10.56 |
| Hub at nice 0 | 1,675 | 2,614 | 10.80 |
| Hub on the service core, at nice -5 | 1,751 | 2,973 | 10.69 |
| Leader every 120 µs (0.19 steal) | -26 | | +0.36 |
| The leader writes its own WAL only every 3 ms (0.44 steal) | +4 | | -0.04 |
| Hub rounds of 2 ms; a flush delay of 25 ms (0.21 steal) | +57; +91 | | -0.06; +0.23 |

The p99s of the first rows also contain whichever collections fell into their intervals. Pollers every 150 µs and the leader every 240 µs were chosen,
to meet the CPU target too: about 70 µs for 0.26 core.

## Over ten minutes

Three runs of `c50c68b` had lock p99s of 7.2, 2.64 and 3.06 ms, with 0.36, 0.01 and 0.01 core of steal. Seconds without steal or a collection had a median p99 of 2.3 to 2.6 ms in all three.
In both quiet runs, seconds 435, 464, 492, 521, 550 and 579, or their neighbors, had a read and lock p99 of 6 to 8 ms. That was [compaction](#compaction).
In the first run, six seconds without steal had a lock p99 of 18 to 70 ms, four of them with an ordinary read p99, which points to the disk.

The larger headroom has a price. An ordinary follower levels off at 4.54-4.61 GiB instead of 4.40, and one that received three snapshots at 5.01 GiB, just over the target.
About 510 MiB of that are released pages that `khugepaged` filled again, which is the thing to fix; 448 MiB of headroom would also do, at a collection every 57 s instead of 89.

## Compaction

Once the history is full, the leader compacts 64 MiB every 29 s. Each call of `Maintain` was short, but apply signaled itself until the work was done,
and so saturated the core that it shares with consensus and storage. While consensus is paced, apply now reclaims in proportion to each step's writes and then waits.

An instrumented build with a history of 70 MiB and the same step timed `Maintain` on one replica. One run of 100 s each:

| Variant | Time in `Maintain` after a compaction | Lock p99 of those seconds, ms | Of the run | Steal, cores |
|---|---|---|---|---|
| Until done | 360-560 ms in one second | 6.3-7.1 | 4.0 | 0.11 |
| **4 µs of estimated work per write** | At most 260 ms a second, for five seconds | 1.7-2.9 | 2.3 | 0.03 |

The steal differed, so only the first two columns show the change's own gain. An earlier pair of runs, with 0.85 and 0.17 core of steal, showed nothing.
A lazy range delete now also waits for the next step. Smaller compactions were rejected by reasoning: one every 100 ms would still be a burst of over 2 ms, in every second.

## The hub's priority under overload

With a connection per worker, the pollers need 65% of their cores, and the hub writes 58,000 sockets a second. At equal weight it takes half of a poller's core,
so reads queue although five replicas use only 11 of 15 cores. Three alternating runs of 10 s with 200 MB, and 0.1 to 1.0 core of steal:

| The hub's nice value | Read p99, ms | Lock p99 | Watch p99 |
|---|---|---|---|
| **-10, as the other loops** | 56-70 | 49-63 | 274-315 |
| -5 | 12-28 | 9-22 | 457-553 |
| -3 | 11-30 | 11-23 | 496-510 |
| 0 (`experiments/hub-priority.patch`) | 13-25 | 12-24 | 494-655 |

No value meets the objective, and none can: the global put needs 12,000 socket writes on each replica, which is 120 ms for one thread and 40 ms for all three cores.
A lower priority did not help `--scenario reconnect` either. In two runs each, that second's read p99 was 47-50 ms against 48, most of it the generator's send lag,
and the watch p99.9 rose from 196-223 to 243-352 ms. The priority is unchanged, because the default load has the better watch latency with it.

## Wrong guesses

- That the collector was the only obstacle. Four other causes had to go as well.
- That five replicas' syncs queue behind each other, so that a leader that rarely syncs would help. It changed nothing.
