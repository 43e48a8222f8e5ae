# Separate machines

Five replicas and ten load machines, each a VM with 8 AMD EPYC vCPUs and 32 GiB on shared hosts, with an 8 GiB data disk.
A machine lost 0.2-3.3 vCPUs to its neighbors, as five-minute means. The network is a user-space tunnel with an MTU of 60,000 and one thread per machine.
There were three sets of replicas: A for the soak, B for the comparisons and faults, C for `broadcast`.
Latencies are in milliseconds, as p50 / p99. Each figure is one run of 10-20 s unless stated. No run of Quorate had a violation.

## The floor

`quorate-bench echo`, 100-byte messages over 3,000 connections to five servers:

| Requests/s | 1,000 | 34,400 | 86,000 | 172,000 | 258,000 | 344,000 | 688,000 |
|---|---|---|---|---|---|---|---|
| Echo | 3.6 / 18 | 3.7 / 36 | 6.9 / 53 | 13 / 362 | 99 / 565 | 207 / 729, 162 / 664, 182 / 954 | 379 / 2,327 |

From about 250,000 requests/s the tunnel thread of each server is saturated, while half of the machine is idle. Throughput still rises
after that, because queued requests of one connection share a packet. So the runs at scale 1 show behavior on a congested network, and say little about latency.

## fleet

| System | Flags | Requests/s | Read | Write | Watch p99 | Failures |
|---|---|---|---|---|---|---|
| Quorate | `--scale 0.02` | 6,900 | 12 / 37 | 9 / 35 | 48 | |
| | `--scale 0.1` | 34,300 | 15 / 50 | 13 / 48 | 56 | |
| | `--scale 0.25` | 85,900 | 26 / 87 | 21 / 77 | 82 | |
| | `--scale 0.5` | 171,600 | 35 / 146 | 35 / 140 | 138 | |
| | `--scale 1`, set A | 331,600 | 287 / 1,204 | 258 / 1,122 | 1,188 | |
| | `--scale 1` | 339,700 | 272 / 1,065 | 245 / 1,065 | 1,032 | |
| | `--scale 1`, a later build with pinned threads | 343,200 | 76 / 420 | 73 / 395 | 485 | |
| | `--rate 2` | 665,300 | 514 / 1,663 | 479 / 1,655 | 1,573 | 0.01% refused |
| | `--rate 4` | 631,000 | 1,401 / 6,095 | 1,671 / 9,241 | 8,389 | Half refused or failed; two elections; no lease lost |
| | `--connection-per-worker` | 123,900 | 2,818 / 19,137 | 733 / 15,991 | 26,083 | Collapse; 32,636 leases lost |
| Quorate, last build | `--scale 1`, `--read-mode lease` | 339,800 | 134 / 545 | 176 / 631 | 680 | |
| | `--rate 2` | 665,500 | 430 / 1,966 | 406 / 1,835 | 1,393 | 0.9% refused or failed |
| | `--rate 4` | 1,071,400 | 795 / 2,982 | 782 / 2,998 | 3,047 | 19% refused, 0.5% failed; no lease lost |
| | `--connection-per-worker --rate 0.2`, 40 MB of records | 68,500 | 342 / 5,210 | 214 / 4,817 | 4,653 | 2% failed; no lease lost |
| etcd 3.7.4, 40 MB of records | `--scale 0.02` | 6,900 | 12 / 37 | 8 / 92 | 72 | |
| | `--scale 0.1` | 34,400 | 28 / 74 | 16 / 537 | 93 | |
| | `--scale 0.1`, fresh cluster | 34,300 | 39 / 270 | 23 / 938 | 206 | 1 error |
| | `--scale 0.15`, fresh cluster | 54,100 | 139 / 4,489 | 86 / 4,555 | 3,736 | 6% failed or dropped |
| | `--scale 0.2`, fresh cluster | 34,000 | 680 / 4,391 | 1,270 / 12,583 | 10,486 | Half failed; 160 leases lost; one `early_expiry` violation, by 8.7 s |

The tunnel limits every rate from scale 1 up: its thread was over 90% busy while a replica used 2-4 of its 8 cores. The last build refuses overload at once;
other changes and an hour of host noise also separate the two `--rate 4` runs.

With a connection per worker no requests share a packet. The echo collapsed too: over 60,000 connections, two of ten generators finished, at half their rate and a p99 of 12 s.

etcd at scale 0.25 did not finish. An earlier run at 0.15 stopped in setup, because etcd sends `too many requests` with the code `Unknown`, which the generator did not retry. It does now.

### Variants

`--scale 0.25 --data-scale 0.02`, three alternating rounds on fresh clusters with the same leader:

| Variant | Read p50 | Read p99 | Write p50 | Write p99 |
|---|---|---|---|---|
| Echo | 4.2, 3.7, 3.5 | 46, 54, 52 | | |
| Unpinned | 30, 25, 20 | 379, 74, 66 | 23, 20, 16 | 334, 67, 60 |
| `--pin-threads` | 21, 21, 22 | 73, 69, 63 | 18, 17, 18 | 68, 63, 57 |
| `--read-mode lease` | 16, 13, 13 | 73, 60, 57 | 21, 17, 17 | 77, 63, 61 |
| Overlapping read rounds | 28, 22, 25 | 77, 71, 73 | 25, 20, 22 | 71, 66, 68 |

Pinning is within the noise. The lease saves about 10 ms of the median read, because it removes a round trip and the wait for one.

Reads were slower than writes, which suggested that the leader's single round in flight was the cause. The last variant started a round with
every broadcast of new entries. The median read was then 3 ms above the median write instead of 4-7, but neither improved. It was dropped.

## broadcast

Forty machines each ran a share of the proxies, with 20 streams per proxy, and one generator. The 20,000 writes/s went through the proxies.

| Proxies | Serving members | Duration, s | Deliveries/s | Delivery | Failed writes |
|---|---|---|---|---|---|
| 200 and 300, on five machines | 5 | 15 | 80M, 120M | 57 / 95 in both | 0 |
| 1,000 | 5 | 20 | 400M | 66 / 116 | 0 |
| 2,000 | 5 | 20 | 800M | 96 / 24,904 | 666 |
| 3,000 | 5 | 20 | 418M | 14,418 / 27,787 | 64% |
| 3,000 | 5 voters, 5 learners | 30 | collapse | 3,555 / 65,536 | 21% |
| 3,000 | 5 voters, 5 learners | 60 | stopped; 3 machines were up to 31 s behind | 76 / 178 on the other 37 | 0 on those |
| **With the proxies at `nice 15`** | | | | | |
| 2,000 | 5 | 30 | 800M | 78 / 154 | 15 |
| 3,000 | 5 | 20 | collapse | 8,389 / 22,282 | 60% |
| 3,000 | 5 voters, 5 learners | 60 | 1,200M | 69 / 132 | 0 |
| 3,000 | 5 voters, 5 learners | 60 | 1,200M | 78 / 144 | 0 |

A feed is 440 kB/s, so 600 feeds are 2.1 Gbit/s, which saturates a replica's tunnel. Learners halve that without enlarging the quorum.
In the last two runs a member used about one core, and a proxy 0.03 core and at most 39 MiB. 3,000 feeds into five generators, without proxies, had a p99 of 7.4 s.

The first runs with learners collapsed at half the capacity. The guess was that resumed feeds lose their compression; the bytes per event had not changed.
The cause was the test machine: its generator had the CPU share of three threads among 78, so after any delay its 1,500 streams fell out of the proxies' history.
They also showed two weaknesses of the proxy, which remain:

- **Slow workers multiply a proxy's cost.** Each lagging watch is read, and beyond `--history-size` fetched, by itself. 225 such proxies of 3,000 added about a quarter
  to the events that a member sent, and kept their machines' CPUs busy.
- **Failover worsens a saturated network.** A probe that waits behind events looks like a frozen replica. The proxy moves, its writes in flight fail, and its
  events are sent again. Counting arriving events as liveness would stop that, but would delay the move from a replica that can receive from its leader and not send.

## Faults

Each fault began about 9 s into a 36 s run with 2 GB of records, and hit the leader unless stated. Partitions separated replicas only. The witness was deleted after a power loss.
The gap is the longest time without an acknowledged write in one generator; the p99 is that of all writes of the run.
Without a fault it was 57-77 ms at scale 0.25, and 400-1,100 ms at scale 1.

| Fault | Gap, s, scale 0.25 | Scale 1 | Write p99, scale 0.25 | Scale 1 | Leases lost |
|---|---|---|---|---|---|
| SIGTERM | 0.035 | | 52 | | 0 |
| SIGKILL | 0.085 | 0.13 | 46 | 557 | 0 |
| Frozen for 12 s | 1.05 | 1.17 | 856 | 1,384 | 0 |
| Cut off with a follower, 15 s | 1.08 | 1.26 | 938 | 1,761 | 0 |
| One-way partition, 15 s: inbound at 0.25, outbound at 1 | 1.14 | 1.07 | 909 | 1,253 | 0 |
| Power loss, with a follower | 0.76 | 0.87 | 404 | 1,532 | 0 |
| Power loss on all five, started again at once | 6.6 | 7.1 | 6,259 | 7,504 | 0 |
| Wall clocks of four replicas moved by ±1 h | | 0.04 | | 315 | 0 |
| Disk limited to 20 operations/s, 15 s | 0.06 | 0.07 | 37 | 954 | 0 and 76 |
| 2% packet loss from every replica, 15 s | 0.03 | 0.07 | 39 | 356 | 0 |
| Disk full for 22 s between two snapshots | | 0.06 | | 426 | 0 |
| Disk full at a snapshot (90 s run) | | 0.20 | | 1,901 | 0 |
| Machine destroyed and replaced (160 s run) | | 1.02 | | 2,228 | 0 |

- The 76 leases all belonged to one load machine, whose requests took up to 17 s, also after the disk had recovered. The other nine had a read p99 of 350-630 ms and no error.
- A full disk goes unnoticed while the WAL reuses its segments. At the next snapshot the replica exited with the cause, and it started again once there was space.
- `quorate-audit` recorded 26 minutes of history beside these runs, and found no violation.
- A restart with 2.4 GiB of keys took 3.3-9.5 s until `/readyz` passed, in over 20 restarts.

### A replica that never caught up

The replaced machine received three snapshots in a row, and caught up only when the load stopped, after 117 s. The leader keeps 128 MiB of log, or 28 s at scale 1,
and four times that for a follower that installs a snapshot. It ended the longer retention when the follower had saved the snapshot, or was silent for half an election timeout,
and so discarded the entries that the follower needed next. On loopback the transfer is too fast to show this.

The retention now ends when the follower has caught up, or after ten election timeouts of silence.

| Rebuild of an empty replica, about 2.8 GB | Seconds until ready | Snapshots |
|---|---|---|
| Before, scale 0.25, over a path that carried 25-50 MB/s | Unfinished after 58 | 1 |
| Before, idle, the same path | 75 | 1 |
| Before, scale 0.25, from another leader | 21 | 1 |
| Before, scale 1 | 117, after the load had stopped | 3 |
| After, scale 1 | 30 | 1 |
| After, scale 1, link limited to 500 Mbit/s | 57 | 1 |

## First soak

One hour at scale 1 on set A: 1.23 billion requests at 340,900/s and 0.94 billion deliveries, with about 70 snapshots per replica and no violation.
A first attempt was stopped after seven minutes to take a newer build. The build predates pinned threads and the changes to overload.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Largest RSS of any replica, GiB | 4.39 | 4.46 | 4.51 | 4.60 | 4.63 | 4.69 |
| Largest disk use, GiB | 4.72 | 4.79 | 4.81 | 4.84 | 4.86 | 4.91 |

Memory stayed below the 5 GiB target, but **it was not flat**: it grew by 0.3 GiB. That matches the 500 rewrites/s, which leave 0.45 GiB of dead records an hour.
That estimate was too high: most rewrites hit a few hot records. Dead records explain 0.17 GiB, which is the growth of the disk, and are now [cleaned steadily](store.md#flat-memory).

A replica used 1.9-2.3 cores, which is 31 µs per request for all five, without the tunnel.

**The objective was missed**, even with three times the echo p99 (2,180 ms) added. The p99s were just inside it: read 2,163, write 2,146, watch 2,073. The p99.9s were 3.5 s,
0.15% of the requests were refused, dropped or failed, and 20 leases were lost. There were two elections. The errors were all of generators that left a replica after 2 s of silence, or of those leases.
The first twelve minutes had no failure. After them the replicas' machines lost more CPU to their neighbors, with the tunnel already saturated; the floor was not measured again on this set.

## Second soak

`cc8db30`, on five other machines. Each ran a replica on five cores and one generator on three, whose only endpoint was that replica. The full load then fits,
because only peer traffic crosses the tunnel. The cost is that clients have no network and no failover, and that `watch` latencies include the machines' clock offsets.

```sh
taskset -c 5-7 quorate-bench fleet --endpoints 127.0.0.1:2379 --process-count 5 --process-index $I --start-barrier soak --warmup 20s --duration 60m --shards 2
```

One follower's machine disappeared in minute 54, with its results; until minute 15 it had no failure. The others had no violation, error, refusal, lost lease or election.

| Machine | Read p50 / p99 | Write p99 | `send_lag` p99 | Median of the seconds' read p99s | Steal, cores | Peak RSS per ten minutes, GiB |
|---|---|---|---|---|---|---|
| Leader | 6 / 67 | 43 | 54 | 29 | 0.18 | 4.24, 4.38, 4.50, 4.51, 4.56, 4.61 |
| 2 | 7 / 30 | 27 | 12 | 20 | 0.34 | 4.21, 4.34, 4.46, 4.46, 4.49, 4.51 |
| 3 | 8 / 9,830 | 5,276 | 9,830 | 24 | 0.81; 2-3 from minute 45 | 4.22, 4.30, 4.42, 4.46, 4.47, 4.54 |
| 4 | 7 / 34 | 27 | 18 | 22 | 0.05 | 4.22, 4.36, 4.44, 4.46, 4.53, 4.59 |

The third generator was 11 s behind and still lost no lease: its renewals had a p99 of 69 ms. An earlier build ran 22 minutes in the same way, with a read p99 of 21-91 ms and no failure.

**Wrong guess: dead records were the only cause of the growth.** Disk use was level from minute 15, and the leader's store ended at 3,272 MiB, no more than the benchmark's steady size.
RSS still grew by 0.3-0.4 GiB after minute 10, half of it or more by minute 30. The leader's heap goal was 3.9 GiB at the end, so the excess is memory that the runtime holds
beyond its goal. Fragmentation around the 2 MiB slabs, and huge pages that refill released memory, are candidates; neither was tested.

The echo between the machines had a p50 / p99 of 2.3 / 8.1 ms during the soak, at 1,000 requests/s. Just after the previous replicas were killed it had a p99 of 98-385 ms
at 5,000 requests/s; that was not explained, and is not used as the floor. A local echo at one generator's rate had a p99 of 3-48 ms.

## The cause of the growth

Five machines as in the second soak, with `--pprof`. Every 5 s a script read RSS and the runtime's memory statistics, and every minute a heap profile and `smaps`.
Each replica of a run had its own setting, so that all saw the same log. Sizes are in MiB, and "retained" is the heap that the runtime has not released.

The first run, of `73a65fb`, showed no leak. The history is full at minute 8, and from then on the store and the heap goal are constant:

| Replica | Heap goal, minutes 10 and 16 | Retained | RSS |
|---|---|---|---|
| Leader | 4,114, 4,103 | 4,402, 4,464 | 4,442, 4,506 |
| Follower | 4,041, 4,051 | 4,252, 4,345 | 4,285, 4,379 |
| Huge pages `never` | 4,069, 4,095 | 4,281, 4,354 | 4,203, 4,276 |
| `max_ptes_none` 0 | 4,045, 4,061 | 4,252, 4,342 | 4,288, 4,378 |
| After two received snapshots | 4,049, 4,056 | 4,281, 4,519 | 4,745, 4,990 |

What grew was free, resident pages. **The page heap fragments:** the runtime allocates at the lowest free address, so small objects move into the pages of a freed 2 MiB slab.
One that lives long keeps the next slab out, and that one extends the heap. The runtime releases nothing until it retains 1.1 times its goal, about 4.5 GiB, which the second soak reached at minute 30.
From then on `khugepaged` fills released pages again, at up to 96 MiB a minute. The last replica shows that early: it had released much of a 5.3 GiB peak, and had 441 collapses by minute 12, against 0-2 on the others.

**Slabs are now recycled.** A finalizer puts an unreachable slab into a pool of at most 256 MiB, so its pages never return to the runtime. The second run had the wider leaves and the log arena:

| Largest RSS in the two minutes from | 10 | 12 | 14 | 16 | 20 | 26 | Seconds between collections |
|---|---|---|---|---|---|---|---|
| No pool; leader | 4,455 | 4,495 | 4,523 | 4,543 | 4,547 | 4,562 | 40 |
| Pool of 256 | 4,381 | 4,435 | 4,495 | 4,505 | 4,505 | 4,505 | 57 |
| **Pool of 256, deducted from the collector's headroom** | 4,324 | 4,338 | 4,378 | 4,378 | 4,378 | 4,378 | 38 |
| Pool of 128, deducted | 4,308 | 4,354 | 4,396 | 4,398 | 4,398 | 4,398 | 44 |
| Pool of 192, deducted; after two received snapshots | 4,488 | 4,649 | 4,751 | 4,699 | 4,699 | 4,699 | 27 |

The slabs of a loaded or received snapshot bypassed the pool in that build; they use it now. The pool fills until minute 14, when the paced cleaning reaches its rate.
Under saturating 512 B puts on one replica (tmpfs, 4 million keys, 200,000-300,000 a second, five runs each) the peak follows the rate: 5.4-6.4 GiB without the pool, 5.5-5.9 GiB with it.

The deduction was later removed and the pool raised to 384 MiB, for fewer collections ([lock-latency](lock-latency.md#over-ten-minutes)).
The soak of that build was interrupted, and its last samples are from minute 30:

| Largest RSS, GiB, in minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| The largest of three followers | 4.30 | 4.44 | 4.60 | 4.61 | 4.61 | 4.61 |
| The leader, which sent snapshots during the load | 4.72 | 4.72 | 4.91 | 4.93 | 4.94 | 4.94 |
| The follower that received three of them | 5.03 | 4.91 | 4.97 | 5.01 | 5.01 | 5.01 |

A [whole hour](first-release-figures.md#the-fleet) of `7974e63` then ran on one machine, without a snapshot transfer. After minute 15, no replica's peak grew by more than 0.07 GiB, and after
minute 40 by more than 0.01. From minute 24, one second in 120 had p99s near 30 ms, with a send lag to match: the generator's collector had resumed its two-minute timer.

Wrong guesses and rejected designs:

- **A queue or map that only grows.** Differences of heap profiles showed none.
- **Huge pages as the first cause.** The growth was the same without them.
- **Slabs outside the Go heap** would need a reference count on every slice that a response or a snapshot holds.
- **A memory limit**, to make the runtime release sooner, would split huge pages, which `khugepaged` then fills again.
