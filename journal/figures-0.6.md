# Release 0.6 on one machine: every run, and its targets

0.6 is `47620caa`, and 0.5 is `5fa978d6`. They ran alternately, 0.5 first, three times each, both with the generator of 0.6. Each section used one fresh AMD EPYC VM with 32 vCPUs, which ran nothing else.

Cells list the runs in order, and none is omitted. Latencies are in ms. *Steal* is the mean number of cores that the hypervisor withheld. No answer failed a check, and no request failed.

## Targets

"Met" means in three of three runs of 60 s. The host withheld 1.8 to 2.6 cores during most of the second round of 0.6.

| Target | Result |
|---|---|
| Deployed `fleet` at scale 0.1 inside the objective | Missed: two of three. Read p99 3.0 and 2.8, and 27 at 2.2 cores of steal. 0.5 met it in none |
| 40 µs in a rack proxy, 160 in a host proxy | Missed: 65-70 and 172-214 |
| Direct `fleet` inside the objective, also with half a core of steal | Missed: two of three. Read p99 3.2 and 4.0, and 5.2 at 0.31 cores of steal |
| The same at 28 µs per request | Missed: 33-36 |
| Batch rate 3 | Missed: two of three. Read p99 2.9 twice, and 15 at 1.8 cores of steal |
| Rate 5 with 2 GB | Missed: one of three. Read p99 4.1; 5.9 without steal; 16 at 2.6 cores |
| Rate 10 | Missed: read p99 20-74, in runs of 4 s |
| `broadcast` no worse | Holds in three runs of 8 s: delivery p99 79-87 against 83-87, and 58-60 ns per delivery against 63-66 |
| A starved host regains a quarter of its deliveries | Not measured here. [Partly regained](starved-host-deliveries.md) |

**What became worse.** Through both tiers, a watch event takes 17-22 ms at the median instead of 8-10. The probable cause is that a busy one-core proxy now spreads small updates over 25 ms; these runs do not isolate it.
The largest RSS at rate 5 is 5% higher, after a longer load. Through proxies, a grant of 8,000 locks costs the replicas 64-68 µs against 64-65. A restart with 2 GB was slower in each pair, with a median of 2.9 s against 2.5; the ranges barely overlap, and the cause was not traced. No throughput fell by more than its noise.

## The fleet

Five replicas have three cores each, with mutual TLS and auth. A build's direct rows follow each other on one cluster with 2 GB, as `run-local --topology direct --server-cores 0-14 --client-cores 15-31 -- fleet + fleet --client batch --rate 3 + …`, printed by [measure.py](experiments/one-machine/measure.py).

| Run | Thousand requests/s | Read p50 | Read p99 | Write p99 | Watch p99 | Send lag p99 | Replicas' cores | Largest RSS, MiB | Steal | Objective |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.6, 60 s | 344 | 2.02, 1.86, 1.95 | 5.21, 3.20, 3.97 | 8.45, 4.67, 5.95 | 39.2, 34.3, 36.6 | 0.17, 0.12, 0.15 | 12.23, 11.49, 12.03 | 4,119, 4,087, 4,061 | 0.31, 0.01, 0.10 | Missed, met, met |
| 0.5, 20 s | 344 | 2.37, 1.94, 5.31 | 9.98, 3.66, 20.9 | 31.6, 5.09, 29.4 | 52.5, 36.9, 67.6 | 0.34, 0.14, 3.33 | 12.80, 12.08, 12.29 | 4,066, 3,974, 4,027 | 0.79, 0.03, 3.09 | Missed, met, missed |
| 0.6, rate 3, 60 s | 1,031, 1,030, 1,031 | 1.93, 2.19, 1.88 | 2.93, 15.1, 2.85 | 4.64, 20.4, 4.42 | 16.6, 32.5, 16.4 | 0.15, 2.22, 0.14 | 10.90, 9.95, 10.79 | 4,130, 4,165, 4,156 | 0.02, 1.83, 0.01 | Met, missed, met |
| 0.6, rate 5, 60 s | 1,717, 1,716, 1,717 | 2.33, 4.05, 2.08 | 5.86, 16.3, 4.05 | 7.87, 19.7, 6.08 | 21.0, 39.4, 18.9 | 0.19, 1.22, 0.16 | 12.08, 10.41, 11.41 | 4,393, 4,357, 4,389 | 0.01, 2.61, 0 | Missed, missed, met |
| 0.5, rate 5, 20 s | 1,717, 1,719, 1,717 | 3.39, 2.90, 5.95 | 14.0, 8.38, 26.8 | 13.4, 8.57, 25.9 | 46.3, 41.5, 64.0 | 0.20, 0.17, 1.61 | 13.19, 13.80, 11.29 | 4,207, 4,117, 4,159 | 0.45, 0.01, 2.14 | All missed |
| 0.6, rate 7, 8 s | 2,405, 2,402, 2,405 | 2.94, 8.83, 2.40 | 5.95, 36.1, 5.50 | 7.81, 31.7, 7.71 | 25.5, 58.1, 23.9 | 0.23, 4.48, 0.19 | 12.90, 11.26, 12.12 | 4,447, 4,451, 4,462 | 0.01, 2.99, 0 | All missed |
| 0.6, rate 10, 4 s | 3,433, 3,441, 3,436 | 6.24, 13.6, 3.54 | 20.4, 74.2, 36.9 | 18.9, 69.1, 34.3 | 82.9, 120, 76.3 | 0.49, 5.44, 0.32 | 13.06, 12.82, 12.29 | 4,465, 4,461, 4,470 | 0.02, 1.52, 0 | All missed |

| `run-local --topology deployed -- fleet --scale 0.1` | 0.6, 60 s | 0.5, 20 s |
|---|---|---|
| Read p50 / p99 | 1.5 / 3.0, 3.1 / 26.8, 1.4 / 2.8 | 1.9 / 8.6, 1.8 / 6.7, 2.1 / 14.7 |
| Write p50 / p99 | 2.4 / 4.5, 5.2 / 34.0, 2.3 / 6.8 | 3.0 / 10.7, 2.8 / 8.6, 3.2 / 18.0 |
| Watch p50 / p99 | 17.3 / 30.7, 22.3 / 55.0, 18.4 / 31.4 | 9.9 / 34.8, 8.2 / 15.9, 8.9 / 24.6 |
| µs per request in the replicas | 108, 90, 104 | 106, 106, 102 |
| In a rack proxy | 67, 70, 65 | 70, 69, 70 |
| In a host proxy | 175, 214, 172 | 195, 187, 199 |
| Steal | 0.01, 2.19, 0 | 0.04, 0.02, 0.12 |
| Objective | Met, missed, met | All missed |

## The short rows

`measure.py SEED smallDirect,smallRack`: thousands a second, then the p99s, in closed loops of 2 s. Steal was below 0.05 in every run.

| Workload | 0.6 | 0.5 |
|---|---|---|
| Direct `get` | 996, 970, 959; 1.7, 1.7, 1.7 | 923, 981, 981; 1.7, 1.6, 1.6 |
| `put`, 256 B | 284, 256, 260; 5.8, 6.9, 6.7 | 240, 269, 271; 9.0, 6.4, 6.6 |
| `txn`, 16 B, 8,000 clients | 1,077, 939, 968; 28, 25, 22 | 871, 943, 1,015; 37, 22, 17 |
| `keepalive` | 567, 542, 528; 2.5, 2.6, 2.8 | 523, 503, 544; 2.7, 3.0, 2.6 |
| One rack proxy: `get` | 313, 272, 327; 4.9, 6.8, 4.5 | 294, 278, 285; 6.0, 5.6, 5.9 |
| `put`, 256 B | 131, 205, 171; 10, 7.6, 10 | 147, 133, 136; 11, 13, 11 |
| `txn`, 16 B | 219, 192, 197; 6.9, 8.1, 7.4 | 190, 169, 198; 7.9, 8.5, 8.3 |
| `keepalive` | 289, 309, 315; 5.3, 4.6, 4.7 | 290, 327, 291; 4.9, 4.5, 4.7 |

| Deployed `broadcast --hosts 150 --direct-share 0.95`, 8 s, 60 million deliveries/s | 0.6 | 0.5 |
|---|---|---|
| Delivery p50 / p99 | 57 / 84, 52 / 79, 58 / 87 | 55 / 84, 57 / 87, 55 / 83 |
| Host proxies' ns per delivery | 58, 58, 60 | 66, 66, 63 |
| Steal | 0.03, 0.01, 0.03 | 0.01, 0.04, 0.02 |

The locks use commands of [queued-locks.sh](experiments/queued-locks.sh), with the placement and the 3 s of the groups `locks-direct` and `locks-deployed` of [release-figures.sh](experiments/release-figures.sh). A dash is a run that printed no steal.

| Row | 0.6 | Steal | 0.5 | Steal |
|---|---|---|---|---|
| Direct: handovers/s, 10,000 waiters | 826, 861, 809 | 0, -, 0.01 | 781, 855, 824 | 0, 0, 0 |
| 8,000 locks: grants/s; handover p99; replicas' µs per grant | 77,832, 78,122, 77,838; 5.2, 4.3, 5.6; 97, 93, 95 | 0.05, 0.01, 0.03 | 77,986, 77,635, 77,723; 6.8, 20, 11; 93, 91, 97 | 0.03, 0.02, 0.03 |
| 60,000 workers: jobs/s; claim p99; replicas' µs per job | 50,205, 50,140, 50,205; 11, 18, 13; 136, 135, 139 | 0.02, 0.01, 0.03 | 50,177, 50,189, 50,053; 20, 18, 19; 139, 140, 138 | 0.02, 0.01, 0.01 |
| Deployed: handovers/s, 1,000 waiters | 732, 766, 711 | 0, 0, 0 | 739, 699, 707 | -, 0, 0 |
| 8,000 locks | 75,657, 75,435, 75,361; 18, 21, 20; 64, 67, 68 | 0.03, 0.10, 0.21 | 76,307, 75,445, 75,550; 13, 24, 24; 64, 64, 65 | 0.01, 0.03, 0.03 |
| 60,000 workers | 49,956, 50,084, 49,977; 18, 18, 30; 97, 93, 93 | 0.07, 0.02, 0.12 | 50,659, 50,009, 49,822; 28, 18, 82; 94, 97, 87 | 0.08, 0.04, 0.04 |

`TRIAL_COUNT=3 release-figures.sh failover` ran three times, on 0.6 only, with 0.01 cores of steal each. No lease was lost.

| The leader | Longest gap in writes, sorted within each run |
|---|---|
| Shuts down | 5.5, 6.7, 7.7; 6.8, 7.4, 8.6; 5.6, 7.3, 7.9 |
| Is killed | 16, 19, 25; 14, 20, 32; 13, 14, 25 |
| Freezes | 171, 196, 196; 173, 183, 203; 193, 193, 213 |
| Is cut off | 208, 222, 270; 171, 212, 249; 214, 217, 225 |

## Recovery

[`recovery-time/measure.py`](experiments/recovery-time/measure.py) ran the steps `restart rebuild backup`, with 2.1 GB of snapshot, three replicas and no TLS. Steal was about 0.01 in every run.

| Row | 0.6 | 0.5 |
|---|---|---|
| Restart, s; plain read | 2.86, 2.92, 2.52; 0.93, 0.90, 0.85 | 2.54, 2.18, 2.46; 0.82, 0.81, 0.88 |
| Its peak RSS, MiB | 3,241, 3,324, 3,060 | 3,121, 3,015, 2,993 |
| Rebuild, s | 2.31, 2.05, 2.04 | 1.93, 2.16, 1.98 |
| Backup, MB/s | 997, 580, 986 | 952, 576, 1,085 |

## Not measured again

Every other figure of [release 0.5](release-0.5.md), including etcd's, and all runs on [separate machines](where-the-time-goes.md#release-05).

## On an Intel host

`4ff18d06` and 0.5 alternated on 32 vCPUs of an Intel Xeon (family 6, model 207), with 2 GB and the same generator. Its hypervisor withheld up to nine cores, so these runs are not in the manual.
Single tests and builds ran on the core of the disk's interrupts during parts of the first two rounds.

| Load | Build | Seconds | Read p50 | Read p99 | Steal | µs per request: replicas, or rack and host proxy | Objective |
|---|---|---|---|---|---|---|---|
| Deployed | 0.6 | 60 | 0.7; 0.8; 0.9 | 1.3; 5.4; 548.9 | 0.01; 0.83; 3.62 | 34.0 and 100; 38.5 and 112; 38.6 and 120 | met; missed; missed |
| Deployed | 0.5 | 20 | 0.8; 0.9; 0.8 | 2.4; 8.0; 4.5 | 0.31; 1.07; 0.01 | 38.1 and 109; 39.2 and 116; 36.6 and 107 | met; missed; met |
| Direct | 0.6 | 60 | 1.6; 2.2; 1.5 | 294.9; 1548.3; 20.1 | 5.10; 9.29; 0.72 | 20.0; 21.1; 19.1 | missed; missed; missed |
| Rate 3 | 0.6 | 60 | 1.0; 1.4; 1.0 | 1.8; 10.0; 16.9 | 0.01; 1.01; 0.61 | 8.1; 8.7; 7.9 | met; missed; missed |
| Rate 5 | 0.6 | 60 | 1.5; 2.1; 1.6 | 2.9; 593.9; 3.7 | 0.01; 3.97; 0.02 | 5.3; 5.6; 5.5 | met; missed; missed |
| Rate 5 | 0.5 | 20 | 2.2; 5.6; 1.3 | 20.4; 7667.7; 3.8 | 1.06; 6.12; 0.01 | 6.8; 6.0; 6.5 | missed; missed; met |
| Rate 7 | 0.6 | 10 | 1.9; 2.2; 2.2 | 8.3; 5.7; 23.0 | 0.01; 0.02; 0.01 | 4.1; 4.5; 4.5 | missed; missed; missed |
| Rate 10 | 0.6 | 5 | 3.5; 4.4; 3.5 | 60.2; 286.7; 19.7 | 0.01; 0.89; 0.01 | 3.8; 3.6; 3.6 | missed; missed; missed |

No answer failed a check. The direct runs with 5.1 and 9.3 cores of steal dropped 191 and 701,967 requests, and the latter had 44,659 refusals. The deployed run with 3.6 had 1,709 refusals.
The third run at rate 5 missed only the p99.9, with 155 ms; the generator's own send lag was 147.

The targets for CPU time, 28, 40 and 160 µs, are met on this machine, by 0.5 too. They say more about the cost of a wake-up on the host than about the program.
