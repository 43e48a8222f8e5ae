# Release 0.5 on one machine: every run, and its targets

The programs are those of `81b5c8d6`, which later commits change only in comments. 0.4 is `1a5c2a9d`, and etcd is 3.7.4. All use the new generator.
[release-figures.sh](experiments/release-figures.sh) has the commands, under the group names given here. The runs used four fresh AMD EPYC VMs in turn, each with 32 vCPUs and one disk, which ran nothing else.

Cells list the runs in order, and none is omitted. Latencies are in ms. *Steal* is the mean number of cores that the hypervisor withheld. No answer failed a check, and no request failed unless a row says so.

## Targets

"Met" means in every run.

| Target | Result |
|---|---|
| Direct `fleet` at scale 1 inside the objective | **Met**: read p99 3.3-4.3 |
| The same at 28 µs per request | Missed: 33-36 |
| Batch rate 5, then 10 | Missed: read p99 5.7-9.6; 140-426. Rates 2 and 3 met the objective in two runs of three |
| Deployed at scale 0.1; 40 µs in a rack proxy, 160 in a host proxy | Missed: read p99 16-25; 68-69 and 184-188 µs |
| Aggregated behind 2.8 ms: reads 5 / 10 | **Met**: 4.4 / 7.7-8.0 |
| Deployed behind 2.8 ms: read p50 7.5 | **Met**, without a margin: 7.4-7.5 |
| Puts of 16 B, aggregated: 230,000/s | **Met**: 238,000-262,000 |
| Deployed: 240,000/s | Missed: 194,000-214,000 |
| 1.5 cores at scale 0.02 | Missed: 2.6-2.8 |
| Gets of 64 KiB through a rack proxy: 20,000/s | Missed: 9,450-10,500 |
| JSON gets: 25,000/s | **Met**: 37,600-43,900 |
| One lock at twice the rate of `concurrency.Mutex` | Missed with 100 direct waiters: 1.75-2.1 times. **Met** with 10,000 (2.4-2.6) and with 1,000 deployed (2.9-3.2). The mutex did not run with more |
| One commit and one event per grant | **Met** when holders do not queue again: 1.00 and 0.99 |
| Python: 400 handovers/s | Missed in one run: 369-426 |
| 30,000 waiters join in 2 s, at 1 KB each | **Met** directly: 0.9 s, 955-986 B. Not measured through proxies |
| 8,000 locks: 50,000 grants/s | **Met**: 71,700-77,700 |
| At 60 µs per grant | Missed: 89-96 directly, 64-66 deployed |
| With a handover p99 of 20 | **Met** directly: 6-14. Missed deployed: 25-35 |
| Semaphore: 480 grants/s | **Met** directly: 484-489. Not measured through proxies |
| `LockAny`: p99 50 | **Met** with 10 direct waiters: 10-18. Missed in one run with 10,000: 27-56. Not measured through proxies |
| Work queue: 50,000 jobs/s | **Met** directly. Missed deployed: 49,600-50,300 with waiting workers, 48,700-65,200 with waiting items |
| Claim p99 20 | Missed: 19.8-40 directly, 21-2,474 deployed |
| 3 requests per job | **Met**: 2.0-2.8 |
| A counter at half of the put rate | **Met** directly: 101-110%. Not measured through proxies |
| A barrier of 100,000 in 0.3 s | Missed: the median is 274-330 ms directly, and 276-362 deployed |
| 200 leases for 8,000 partitions | **Met** directly |
| Single operations at 3 times etcd | **Met** for gets, puts, transactions and direct renewals: over 4 times. The other workloads were not measured |
| None slower than 0.4 | Missed for gets through a rack proxy: a median of 261,000 against 291,000. Direct renewals have 516,000 against 531,000, and one run of direct puts had 186,000 against 239,000. `0f4185e` was not measured |
| 830,000 small conditional writes/s | **Met**: 847,000-1,046,000 |
| 5 GiB with 2 GB of keys | **Met**: at most 4.2 GiB at the end of a run |
| Restart within 1.5 times a plain read | Missed with 2 GB: 2.3-3.0 times. Not measured with 10 GB |
| Rebuild in 6 s, or 15 s under load | **Met** with 2 GB: 1.8-2.3 and 2.7-3.4 s. Not measured with 10 GB |
| Backup at 700 MB/s | Missed in two runs: 473-1,068 |
| A lost site loses at most 2 s of writes | **Met** in one run: 0.76 s |
| A killed holder's successor starts in 100 ms | **Met**: 38-41 |
| A frozen leader under the packages: no failure, gap 300 | **Met** for calls and watches: at most 265. A renewal is delayed by 1,000 in Go, and by 305-313 in Python |
| p90 of the gap in writes: shutdown 50, kill 100, freeze 300 | **Met**: 9.5, 29 and 203, of ten trials |
| Cut off: 300 | Missed: 311 |
| 6,000 lists in 12 s | **Met** in one run of each topology: 6.4 s |
| 600,000 direct workers, a replica dies: watches in 3 s, no lease endangered | Missed in one run: 28 s, and 211,721 leases lost |
| All restart: normal after 5 s | Missed in one run: not normal after 13 s, and 92,130 leases lost |
| No lease lost at 3 and 10 times the capacity | Not measured at those factors. None was lost in single runs at 1.4 times the goodput directly, and at 2.1 and 7.1 times behind proxies |
| A third of a million leases due at once | Not measured |
| 10 GB in 20 GiB; 3,000 password sessions through a restart; 60 s without a quorum | Not measured |
| No failed request behind proxies under faults; 16 KiB per idle connection; stalled watchers | Not measured |
| [Separate machines](where-the-time-goes.md#release-05): the deployed fleet, and rate 10, inside the objective | Missed: reads 22 / 504 and 35 / 377 |
| `broadcast`: p99 250 | Missed: 10,551-13,959 on 60 load machines |
| `endurance`: 5 bad seconds | Missed: 1,600. No lease was lost |
| 60,000 lists through proxies in 15 s | Missed: 22.5 s |

## Part 1: throughput and latency

Five replicas have three cores each, with mutual TLS and auth. The builds alternate.

### `fleet`, `previous-fleet` and `rates`

All are direct. The four batch rates follow each other on one cluster.

| Run | Thousand requests/s | Read p50 | Read p99 | Write p99 | Watch p99 | Send lag p99 | Replicas' cores | Largest RSS, MiB | Steal | Objective |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.5, 60 s | 344 | 1.98, 1.87, 1.84 | 4.29, 3.41, 3.26 | 6.62, 4.74, 6.43 | 43, 37.4, 33.5 | 0.15, 0.13, 0.12 | 12.28, 11.53, 11.30 | 3,987, 4,032, 4,068 | 0.04, 0.02, 0.01 | Met, met, met |
| 0.4, 60 s | 344 | 2.27, 1.95, 1.93 | 8.32, 6.21, 6.5 | 7.49, 5.92, 6.75 | 44.3, 38.4, 38.9 | 0.14, 0.13, 0.13 | 13.92, 13.65, 13.61 | 4,001, 4,063, 3,972 | 0.03, 0.01, 0.01 | All missed |
| Batch rate 2, 60 s | 687 | 1.83, 1.65, 1.61 | 5.5, 3.94, 3.69 | 7.58, 7.55, 7.65 | 22.8, 22.8, 22.4 | 0.18, 0.15, 0.16 | 12.67, 13.21, 13.12 | 4,141, 4,147, 4,080 | 0.52, 0.03, 0.02 | Missed, met, met |
| Rate 3, 60 s | 1,031 | 2.13, 1.98, 1.89 | 6.01, 4.13, 3.95 | 7.74, 5.12, 4.83 | 28.5, 26.5, 26 | 0.18, 0.18, 0.16 | 13.33, 13.49, 13.38 | 4,223, 4,183, 4,159 | 0.21, 0.02, 0.01 | Missed, met, met |
| Rate 5, 10 s | 1,718, 1,720, 1,719 | 2.93, 2.75, 2.78 | 9.6, 7.26, 5.73 | 8.57, 7.26, 6.27 | 39.7, 40.2, 36.6 | 0.27, 0.21, 0.21 | 13.80, 13.72, 13.83 | 4,231, 4,200, 4,160 | 0.02, 0.01, 0.01 | All missed |
| Rate 10, 4 s | 3,287, 3,369, 3,404 | 26.5, 11.9, 14.1 | 301, 140, 426 | 260, 121, 340 | 336, 219, 328 | 268, 76.8, 170 | 12.74, 12.79, 12.78 | 4,310, 4,345, 4,263 | 0.06, 0, 0 | All missed |
| 0.5, scale 0.02, 8 s | 6.9 | 0.48, 0.49, 0.43 | 0.98, 0.96, 0.85 | 1.88, 1.86, 1.63 | 2.13, 2.67, 1.71 | 0.2 | 2.83, 2.80, 2.60 | 267, 294, 297 | 0.01, 0.01, 0 | All met |
| 0.4, the same | 6.9 | 0.50, 0.49, 0.46 | 1.04, 1.05, 0.96 | 1.81, 1.87, 1.67 | 1.98, 1.96, 1.85 | 0.2 | 2.92, 2.85, 2.75 | 286, 273, 281 | 0 | All met |

At rate 10 the send lag shows that the generator is saturated too. Batch rate 1 did not run. On a busier host, with 1.6 cores of steal, the first row's read p99 was 18.

### `operations`

Thousands a second, then the p99s, in closed loops of 2 s. A proxy has one core; etcd's is its `grpc-proxy`, through which renewals fail with auth.
Steal was at most 0.1, except in etcd's first round (0.2 to 1.6) and in one later run (0.2).

| Workload | 0.5 | 0.4 | etcd |
|---|---|---|---|
| Direct `get` | 904, 1,039, 993; 1.8, 1.6, 1.6 | 872, 938, 936; 1.9, 1.8, 1.8 | 43.9, 50.4, 50.4; 43, 39, 41 |
| `put`, 256 B | 186, 272, 289; 32, 6.9, 5.7 | 239, 278, 254; 6.9, 6.3, 6.6 | 25.3, 27.9, 28.4; 66, 69, 69 |
| `txn`, 16 B, 8,000 clients | 847, 1,024, 1,046; 34, 17, 67 | 869, 987, 923; 18, 18, 16 | 20.2, 22.5, 24.7; 618, 569, 582; with 23,579, 34,543 and 33,215 refusals |
| `keepalive` | 515, 530, 516; 2.9, 2.7, 3.0 | 470, 531, 531; 3.3, 2.9, 2.6 | 35, 41.5, 45; 130, 77, 143 |
| One rack proxy: `get` | 258, 261, 315; 6.4, 5.4, 4.5 | 292, 291, 288; 5.1, 4.7, 5.2 | 25, 26.3, 29.6; 90, 86, 76 |
| `put`, 256 B | 117, 123, 178; 13, 11, 9.3 | 83.8, 82.4, 94.2; 18, 18, 17 | 25.7, 28.2, 30.8; 87, 73, 82 |
| `txn`, 16 B | 182, 178, 192; 9.1, 8.1, 8.3 | 101, 98.6, 91.8; 16, 15, 17 | 20.3, 21.2, 24; 97, 87, 110 |
| `keepalive` | 265, 302, 303; 5.6, 5.0, 4.8 | 232, 264, 290; 6.7, 5.4, 4.9 | |

The slow first run of direct puts had no steal, and its cause was not traced. Neither was that of the slower gets through a proxy.

### `proxies`

Runs last 3 s, with at most 0.08 cores of steal. The rows with a delay have three replicas of two cores, and 2.8 ms of round trip.

| Row | 0.5 | 0.4 |
|---|---|---|
| Puts of 16 B a second, aggregated | 238,062, 257,198, 261,525 | 83,120, 108,018, 89,858 |
| Deployed | 193,780, 214,473, 199,240 | 191,010, 212,600, 197,437 |
| Gets of 64 KiB a second | 9,841, 10,471, 9,451 | 8,815, 9,616, 8,907 |
| JSON gets a second | 37,625, 43,877, 40,397 | 12,617, 15,127, 14,113 |
| Delay, aggregated at rate 3: read p50 / p99 | 4.4 / 8.0, 4.4 / 7.7, 4.4 / 7.8 | 18.7 / 23.6, 18.3 / 21.9, 18.4 / 21.6 |
| Its writes | 8.0 / 9.6, 8.0 / 9.4, 8.1 / 9.9 | 9.7 / 15.0, 9.5 / 13.4, 9.5 / 13.2 |
| Delay, deployed: read p50 / p99 | 7.5 / 8.6, 7.4 / 8.4, 7.4 / 8.6 | |

| Deployed `fleet` of 0.5 at scale 0.1, 60 s | Runs |
|---|---|
| Read p50 / p99 | 2.2 / 23.6, 2.0 / 24.8, 2.0 / 16.1 |
| Write p50 / p99 | 3.4 / 31.5, 3.2 / 27.0, 3.1 / 18.9 |
| µs per request in the replicas | 97, 101, 102 |
| In a rack proxy | 68, 69, 69 |
| In a host proxy | 188, 188, 184 |
| Steal | 0.28, 0.03, 0.02 |

So steal does not explain this miss.

## Part 2: locks and queues

Three replicas have four cores each. A run lasts 3 s, after 2 s of warm-up. Steal was at most 0.07 where a row gives none.

| `locks-direct`, with `WAITER_COUNTS="100 10000"` | Runs | Steal |
|---|---|---|
| Handovers/s, 100 waiters: package | 780, 818, 968 | |
| `concurrency.Mutex` | 370, 468, 510 | |
| 10,000 waiters: package | 711, 726, 806 | |
| `concurrency.Mutex` | 277, 298, 315 | |
| 30,000 waiters: package; seconds to join; bytes per waiter | 685, 698, 739; 0.90, 0.85, 0.89; 958, 955, 960 | |
| 60,000 waiters | 440, 617, 613; 1.84, 1.65, 1.78; 957, 915, 939 | |
| 30,000 lean waiters that do not queue again, at 1.00 entries per grant | 1,125, 1,146, 1,131; 0.32, 0.27, 0.34; 975, 986, 970 | |
| Python, 10 waiters, 5 s, no TLS | 369, 426, 405 | |
| 8,000 locks: grants/s; handover p99; µs per grant | 77,732, 77,506, 77,028; 6.2, 14, 11.5; 89, 96, 96 | 0.01, 0.02, 0.40 |
| Leases of 200 clients with 8,000 locks | 200, 200, 200 | |
| Semaphore, grants/s | 487, 484, 489 | |
| `LockAny` p99, 10 waiters | 10, 17.7, 11.8 | |
| 10,000 waiters | 46.6, 56.3, 27.4 | 0.02, 0.03, 0.22 |
| 60,000 workers: jobs/s; claim p99; requests per job | 50,194, 50,222, 50,066; 19.8, 29.7, 39.7; 2.58 | 0.02, 0.07, 2.09 |
| 1,000,000 items: jobs/s; requests per job | 52,017, 63,582, 52,352; 2.0 | 0.01, 0.01, 0.69 |
| Counter, additions/s | 457,608, 460,584, 461,885 | |
| Puts of 16 B a second | 437,135, 456,926, 418,799 | |
| Barrier: median generation; slowest | 289, 274, 330; 365, 356, 428 | |

A grant of one lock took 0.98 to 1.0 events in every run. With holders that queue again and all renewals, the package had 1.7 log entries per grant at 100 waiters, and 7.6 to 9.7 at 60,000.

| `locks-deployed`, three rack proxies, with `WAITER_COUNTS=1000 LOCK_GROUPS=handover,many,queue,barrier` | Runs | Steal |
|---|---|---|
| Handovers/s, 1,000 waiters: package | 642, 691, 667 | |
| `concurrency.Mutex` | 221, 214, 208 | |
| 8,000 locks: grants/s; handover p99; replicas' µs per grant | 74,338, 72,343, 71,663; 25.1, 34.6, 30.3; 66, 64, 65 | 0.18, 0.14, 1.10 |
| 60,000 workers: jobs/s; claim p99; requests per job | 50,282, 50,347, 49,581; 20.7, **2,474**, 30.6; 2.58, 2.8, 2.6 | 0.34, 0.16, 1.97 |
| 1,000,000 items: jobs/s | 48,668, 65,208, 49,607 | 0.28, 0.05, 0.20 |
| Barrier: median generation; slowest | 322, 276, 362; 365, 315, 401 | |

The second run with 60,000 workers had **113,033 refusals**. Its cause was not traced.

## Part 3: recovery and failures

Time allowed three runs only of the first two groups. Their third runs, the cut-off and `overload` were on the fourth VM.

| Group | Row | Runs | Steal |
|---|---|---|---|
| `recovery`: 2.1 GB of snapshot, three replicas, no TLS | Restart, s; plain read | 2.67, 2.48, 2.10; 0.97, 0.84, 0.90 | 0.25, 0, 0.01 |
| | Rebuild, s: idle; under load | 2.34, 2.08, 1.83; 3.37, 2.71, 3.05 | |
| | Backup, MB/s | 473, 609, 1,068 | |
| `frozen-leader`: no call failed | Longest gap of any call or watch: Go; Python | 260, 249, 252; 265, 257, 260 | 0.73, 0.02, 0.01 |
| | Delay of a renewal: Go; Python | 1,002, 999, 1,000; 310, 305, 313 | |
| `successor` | From the kill to the successor's command | 39, 38, 41, 40 | 0.01 |
| `failover` with `TRIAL_COUNT=10`: no lease was lost | Shutdown, sorted | 6.4, 6.9, 8, 8, 8.5, 8.7, 9.1, 9.3, 9.5, 11.3 | 0.02 |
| | Kill | 14.4, 15.3, 18.3, 20.4, 20.8, 20.9, 21.6, 22.9, 28.9, 30.7 | 0.02 |
| | Freeze | 174, 178, 181, 184, 198, 201, 202, 203, 203, 209 | 0.02 |
| | Cut off | 176, 198, 219, 233, 246, 254, 288, 296, 311, 320 | 0.08 |
| `site-loss` | Writes lost; until the standby served | 0.76 s; 6.8 s | 0 |
| `herd`: all 6,000 got their list | Direct | The last after 6.4 s; 1,453 refusals | 0.1 |
| | Deployed | The last after 6.4 s; 725 timeouts | 1.0 |
| `overload`: 9,000 requests/s for 20 s, at servers with a CPU limit; no lease was lost | Goodput: direct; replicas behind proxies; a rack proxy | 6,482; 4,253; 1,259 | 0.01 |

The direct clients of the fault suite's background load get errors when their replica fails: 10,000 in the ten cut-offs.

| 600,000 direct workers, one run each | Leases; locks lost | Renewals, p99 / max, s | Watches resume, p50 / max, s | Refused; errors; dropped | Reconnections | Steal |
|---|---|---|---|---|---|---|
| `storm-one` | 211,721; 1,911 | 15.3 / 26.0 | 6.6 / 27.8 | 297,980; 146,813; 465,580 | 64,883 | 0.18 |
| `storm-all` | 92,130; 1,135 | 12.6 / 18.9 | 10.0 / 19.0 | 97,340; 88,595; 445,671 | 64,425 | 0.05 |

Before the replica's death the read p99 was already 260 to 550 ms. After the restart of all, writes resumed within 5.7 s, but the first replica's `/readyz` succeeded only after 16 s.
Neither run recovered within its 20 s. [Earlier runs](reconnect-storms.md) of a death also collapsed in some cases and lost nothing in others.

**Attempts without a figure.** The first two runs of the cut-off failed, because those VMs lacked `nft`; only the second one's message was kept. It passed once nftables was installed.
A mass expiry beside a million workers did not start, because `fleet` accepts a scale of at most 12.5. `large-recovery` did not run.

## Two further checks

**Gets through a rack proxy** did not become slower with the last changes. In six alternating runs each, `c64b2df4` served 222,000 to 296,000 a second and the release 224,000 to 281,000.

**The semaphore on two cores.** A trial with the generator, its 1,050 package clients and all three replicas on two shared cores once failed the check `orphaned_lock`, while renewals timed out.
That check reports a free slot beside waiters, or a remaining key, after 15 s. Which of the two it was is not recorded.
Of 30 repetitions, 15 finished without a violation and 15 stalled until they were stopped after about 70 s. The profile of one stalled run was led by the cryptography of TLS handshakes, in the clients and in the replicas.
`TestKnownIssueFailoverHandshakesOnSaturatedReplicasEndLocks` shows such a stall with a CPU quota: all 1,000 locks ended in three runs of three. None ended with 600 clients, or if the spare connections were open before the quota began.
A stall of 15 s would explain the failed check, but that is not proven.
