# The first release's figures

This was the performance page of `237f258`. Most figures are for plaintext and root, and they come from eight commits.

Unless a section says otherwise, the machine is one AMD EPYC VM with 32 vCPUs and one virtio disk. Five replicas have 3 cores each and
share that disk; the generator has 15 or 16 other cores and uses loopback. [Benchmarking](../docs/benchmarking.md) defines the workloads and the latency objective.

The VM's host is shared. When the hypervisor withholds a third of a core or more ("steal"), the p99s can miss the objective; at several cores they are
tens of times higher. `quorate-bench` reports steal. The host's speed also varies by a fifth between days, so compare only runs that alternated.
`baseline` is commit `6cf0d1f`, the [first that ran the whole job](baseline.md). The replicas ran as root, so their loops had [priority](../docs/configuration.md) over the collector.

## The fleet

```sh
make build bin/etcd
bin/quorate-bench run-local --client-cores 15-30 -- fleet --duration 10m --rate 1.5
bin/quorate-bench run-local --client-cores 15-30 --system etcd=bin/etcd -- fleet --scale 0.1 --data-scale 0.01 --duration 8s
```

Scale 1 is 344,000 requests/s, 60,000 leases and watch streams, and 2 GB. Quorate **met the latency objective for an hour at that load, and for ten minutes at 1.5 times its rate**.
The lock target holds only with little steal. No run in this table had an error, a lost lease or a violation. Each cell lists the runs in order; misses are bold.
Quorate is commit `7974e63` unless stated.

| Run at scale 1 | Steal, cores | Read p99, ms | Write p99 | Lock p99 | Watch p99 | Replica CPU per request, µs |
|---|---|---|---|---|---|---|
| Objective and targets | | 5 | 10 | 3 | 50 | 30 |
| One hour | 0.16 | 3.2 | 4.4 | **4.4** | 37 | 25.0 |
| 10 minutes at `--rate 1.5` | 0.03 | 2.7 | 2.8 | 2.8 | 35 | 20.1 |
| 10 minutes; `c50c68b`, on another day | 0.36, 0.01, 0.01 | **5.9**, 2.3, 2.9 | 7.2, 2.6, 3.0 | **7.2**, 2.64, **3.06** | 39, 37, 37 | **30.4**, 28.1, 29.7 |
| 15 s, alternating with the next two rows | 0.01, 0.02, 0.02 | 1.6, 2.1, 2.0 | 2.0, 2.2, 2.6 | 2.0, 2.3, 2.6 | 37, 39, 38 | 24.1, 24.0, 23.7 |
| `baseline`; 15 s | 0, 0.01, 0 | 4.4, **6.0, 6.0** | 5.5, 7.8, 6.8 | **5.5, 7.7, 6.8** | 26, 31, 19 | **30.2, 31.6**, 29.0 |
| `--read-mode lease`; 15 s | 0.01, 0.03, 0.02 | 1.3, 1.5, 3.1 | 2.0, 2.6, 3.1 | 2.0, 2.6, **3.2** | 37, 39, 38 | 22.5, 24.2, 26.0 |
| `--connection-per-worker`; 10 s, 200 MB | 0.46, 1.0, 0.19 | **70, 69, 56** | **48 to 62** | **62, 62, 49** | **297, 315, 274** | **31.3 to 32.7** |
| Client and peer TLS, auth on; 20 s; `9a984fc` | 0.05 | **9.8** | **10.3** | **11** | 39 | **34.5** |

Over the hour, the medians were 1.2 ms for a read and 1.4 ms for a lock, and the worst p99.9 was 45 ms (watch). Memory and disk use are flat from minute 15:

| Minutes | 0-10 | 10-15 | 15-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|---|
| Largest RSS of a replica, GiB | 4.44 | 4.58 | 4.58 | 4.59 | 4.60 | 4.60 | 4.60 |
| Largest data directory, GiB | 3.51 | 3.55 | 3.55 | 3.56 | 3.56 | 3.55 | 3.55 |

**What limits the lock p99.** A lock needs a WAL sync, two consensus cycles and several wake-ups, and steal can delay each of them. Over the hour:

| Steal in a 5 s window, cores | Below 0.03 | 0.03-0.1 | 0.1-0.3 | Above 0.3 |
|---|---|---|---|---|
| Seconds | 961 | 1,282 | 918 | 439 |
| Median of their lock p99s, ms | 2.1 | 2.5 | 3.4 | 5.2 |

A second in which a replica collects garbage has a lock p99 of 4 to 14 ms (`c50c68b`). In one half minute of the hour, single seconds had a lock p99 of up to 165 ms
and a read p99 of at most 10 ms, which points to the disk.

**With a connection per worker**, nearly every watch delivery needs a socket write of its own. The global put alone then takes one thread of each replica
an estimated 120 ms, on a core that also serves reads. A [host proxy](../docs/proxy.md) avoids that.

### Load against latency

![Read p99 against load, for Quorate and etcd](latency.svg)

Each point is one run; the lines join the medians. The systems alternated. Quorate has the full population and 2 GB at every `--rate`, and runs for 15 s
(8 s at the highest). etcd runs for 8 s with a tenth of the data of its `--scale`. Steal was at most 0.34 core for Quorate and 0.47 for etcd.

| | Requests/s | Read p99, ms | Write p99, ms | Replica CPU per request, µs |
|---|---|---|---|---|
| etcd, `--scale 0.02` | 6,900 | 4.2, 4.4, 7.0 | 3.0, 3.2, 4.4 | 903 |
| etcd, `--scale 0.1` | 34,400 | 35, 31, 30 | 21, 18, 19 | 279 |
| etcd, `--scale 0.2`, the highest that it sustained | 69,000 | 120, 141, 122 | 96, 104, 88 | 173 |
| etcd, `--scale 0.3`: refusals and dropped requests | 28,000-70,000 of 103,000 | 4,900-5,600 | 5,600-11,500 | 297 |
| Quorate, `--rate 1` (lock p99 2.85, 2.96, 2.94 ms) | 344,000 | 2.1, 2.0, 2.2 | 2.8, 2.9, 2.9 | 24.4 |
| Quorate, `--rate 1.25` | 429,000 | 2.0, 2.2, 4.6 | 2.7, 2.9, 5.6 | 21.7 |
| Quorate, `--rate 1.5` | 516,000 | 2.5, 2.5, 2.7 | 2.9, 2.5, 2.8 | 19.9 |
| Quorate, `--rate 1.75`, the highest with every run inside the objective's limits | 602,000 | 4.7, 4.2, 3.9 | 4.3, 3.6, 3.7 | 18.4 |
| Quorate, `--rate 2` | 687,000 | 4.8, 5.3, 5.1 | 3.8, 3.7, 4.4 | 17.5 |
| Quorate, `--rate 2.5`, the highest that it sustained | 859,000 | 23, 24, 143 | 10, 9.3, 52 | 15.4 |
| Quorate, `--rate 3`: the generator is saturated | 1,026,000 of 1,031,000 | 229, 758, 680 | 181, 651, 520 | 13.2 |

Quorate sustains 12 times etcd's rate; both limits are known only to the nearest step of this table.
At `--rate 2` the replicas use 12 of their 15 cores, and the pollers have little idle time in which to absorb a stall;
two thirds of their time is the kernel's TCP path. From `--rate 2.5`, the generator's send lag is a large part of the latency.
At low load the replicas run consensus rounds back to back for the sake of latency, so five of them use 2 to 8 cores well below their capacity.
For a few seconds after a bulk load, the snapshots of five replicas can saturate a shared disk.

### The floor

| Cost | Floor on this machine | Quorate |
|---|---|---|
| A point read, 340,000/s on 3,000 connections; three alternating runs | TCP echo: 19.0-19.2 µs, p99 0.5-0.7 ms | 27.4-27.8 µs (1.44x), p99 1.3-1.4 ms |
| A write or renewal | The same exchange, and a share of one 4 KiB sync per replica: 0.3 ms, p99 0.7 ms, 140 µs of CPU | Median 1.8 ms at scale 1; about 3 µs to apply on each replica |
| A watch delivery | 10 µs for a socket write of its own | About 3 µs, because most share a write |

The kernel's TCP path takes about half of the replicas' CPU at scale 1. The journal has the [profile](threading.md) and [each change's gain](loop-scheduling.md).

## Single operations

Five replicas on 3 cores each and the generator on the 17 other cores of one 32-vCPU AMD EPYC VM, over loopback, all on one disk.
Each figure is the median and range of three alternating runs of 1.5 s of Quorate, etcd 3.7.4 and `baseline`. Quorate is commit `7974e63`.
Steal was at most 1.09 core. No run had an error or a violation. Unless a row says otherwise: 256 B values, 100,000 uniform keys, 100 connections, a closed loop of 1,000 clients
(256 for `range`, 64 for `watch-catch-up`). Flags in parentheses belong to `compare`. Ratios to etcd below the target of 3 are bold.

```sh
bin/quorate-bench compare --repeats 3 --server-cores 0-14 --client-cores 15-31 -- put --duration 1.5s --warmup 0.4s + get --duration 1.5s --warmup 0.4s
```

| Workload | Quorate, per second | etcd, per second | Ratio | Quorate p99, ms | etcd p99, ms | `baseline`, per second | `baseline` p99, ms |
|---|---|---|---|---|---|---|---|
| `put` | 309,000 (301,000-331,000) | 42,100 (41,900-44,100) | 7.3 | 19.2 (6.72-19.6) | 50.7 (48.9-52.2) | 325,000 (304,000-334,000) | 4.83 (4.83-5.31) |
| `get` | 1,200,000 (1,150,000-1,220,000) | 133,000 (129,000-136,000) | 9.0 | 1.34 (1.33-1.42) | 19.5 (18.6-19.5) | 1,200,000 (1,150,000-1,300,000) | 1.62 (1.47-1.64) |
| `range` | 202,000 (184,000-208,000) | 25,400 (24,200-26,700) | 7.9 | 2.04 (1.99-2.51) | 35.3 (33.8-37.9) | 148,000 (137,000-155,000) | 3.54 (3.38-4) |
| `txn` | 246,000 (227,000-253,000) | 34,900 (34,400-38,400) | 7.0 | 8.96 (7.93-10.7) | 52.7 (48.1-55) | 240,000 (218,000-244,000) | 10 (9.92-14) |
| `keepalive` | 681,000 (584,000-705,000) | 70,100 (69,800-71,300) | 9.7 | 3.49 (2.46-4.25) | 38.7 (37.4-39.9) | 665,000 (606,000-680,000) | 2.37 (2.29-2.73) |
| `watch-catch-up` (deliveries) | 30,000,000 (25,300,000-31,200,000) | 507,000 (480,000-518,000) | 59.2 | 103 (97.3-161) | 2,590 (2,570-2,590) | 16,000,000 (15,700,000-16,400,000) | 187 (180-212) |
| `put --client stock` | 298,000 (264,000-298,000) | 42,700 (41,400-43,400) | 7.0 | 12.1 (11.5-13.4) | 53.5 (53.2-57.1) | 239,000 (235,000-245,000) | 11.9 (11.6-12.5) |
| `get --client stock` | 358,000 (328,000-373,000) | 126,000 (120,000-146,000) | **2.8** | 12.7 (12.4-13.1) | 20.7 (19.3-22.8) | 355,000 (352,000-372,000) | 11.8 (11.8-12.8) |
| `range --client stock` | 134,000 (123,000-142,000) | 23,400 (23,100-23,600) | 5.7 | 9.15 (8.96-9.6) | 36.1 (34.8-41.2) | 120,000 (119,000-121,000) | 9.02 (8.83-9.15) |
| `txn --client stock` | 240,000 (231,000-244,000) | 33,700 (33,700-34,800) | 7.1 | 13 (11.8-13.1) | 59.1 (55.3-65.3) | 208,000 (197,000-211,000) | 12.9 (12.6-12.9) |
| `keepalive --client stock` | 445,000 (410,000-481,000) | 63,400 (59,500-69,600) | 7.0 | 4.67 (3.97-5.34) | 47.1 (40.7-52.5) | 503,000 (484,000-519,000) | 3.82 (3.69-4.19) |
| `put --client json --clients 200` | 98,000 (93,600-99,500) | 21,000 (19,700-23,400) | 4.7 | 5.09 (4.86-5.25) | 22.8 (21.4-23.4) | 55,600 (54,000-57,500) | 9.34 (8.57-10.3) |
| `get --client json --clients 200` | 194,000 (193,000-207,000) | 48,600 (48,000-54,100) | 4.0 | 5.25 (5.05-5.44) | 10.1 (9.92-10.8) | 109,000 (105,000-119,000) | 5.89 (5.54-6.4) |
| `lock` (acquisitions) | 735 (710-772) | 221 (209-255) | 3.3 | 1,410 (1,320-1,430) | 3,980 (3,880-4,000) | 726 (696-744) | 1,400 (1,390-1,450) |

`put` runs first, on an empty cluster. Its p99 is worse than `baseline`'s; the prefaulting of the growing heap is the probable cause.

Variants, with Quorate at commit `234f301`, on a slower day with up to 0.7 core of steal:

| Workload | Quorate, per second | etcd, per second | Ratio | Quorate p99, ms | etcd p99, ms | `baseline`, per second | `baseline` p99, ms |
|---|---|---|---|---|---|---|---|
| `get --value-size 16` | 830,000 (819,000-887,000) | 107,000 (102,000-112,000) | 7.8 | 1.86 (1.81-1.93) | 21 (20.6-22.7) | 904,000 (841,000-914,000) | 2.1 (2.08-2.32) |
| `put --value-size 16` | 395,000 (362,000-407,000) | 38,000 (36,600-38,900) | 10.4 | 3.68 (3.58-4.32) | 55 (54.3-59.1) | 346,000 (321,000-358,000) | 5.25 (5.18-5.54) |
| `get --hot-keys` | 843,000 (780,000-901,000) | 102,000 (102,000-108,000) | 8.3 | 1.94 (1.86-2.05) | 23.4 (21.1-23.4) | 879,000 (866,000-911,000) | 2.25 (2.11-2.33) |
| `put --hot-keys` | 314,000 (296,000-317,000) | 35,100 (34,700-36,700) | 8.9 | 4.51 (4.48-4.77) | 68.6 (63-69.1) | 257,000 (255,000-265,000) | 6.46 (6.4-6.5) |
| `get --connections 1` | 390,000 (357,000-417,000) | 57,400 (50,700-64,800) | 6.8 | 4.83 (4.54-4.99) | 38.9 (38.4-41.7) | 296,000 (280,000-344,000) | 5.92 (5.34-5.98) |
| `put --connections 1` | 241,000 (230,000-254,000) | 30,200 (28,200-31,200) | 8.0 | 6.5 (5.86-7.52) | 59.9 (59.1-64.8) | 177,000 (159,000-193,000) | 9.54 (7.97-10.5) |
| `get --connections 60000` (`--processes 4`) | 345,000 (335,000-352,000) | 63,700 (58,500-68,200) | 5.4 | 13.2 (12.6-14.2) | 37.9 (36.9-110) | 354,000 (345,000-366,000) | 8.26 (7.81-8.45) |
| `put --connections 60000` (`--processes 4`) | 229,000 (229,000-237,000) | 26,200 (24,700-28,600) | 8.7 | 8.57 (7.49-8.64) | 204 (202-227) | 158,000 (156,000-164,000) | 11.6 (11.4-13) |
| `get` (`--tls`) | 819,000 (769,000-820,000) | 50,200 (42,700-51,200) | 16.3 | 2 (1.98-2.03) | 39.2 (38.4-45.3) | 846,000 (842,000-884,000) | 2.27 (2.21-2.29) |
| `put` (`--tls`) | 312,000 (289,000-317,000) | 24,200 (23,600-25,300) | 12.9 | 5.12 (4.93-5.28) | 80.4 (78.3-86.5) | 247,000 (239,000-247,000) | 6.97 (6.91-7.42) |
| `get --client stock` (`--tls`) | 284,000 (279,000-287,000) | 43,400 (40,200-48,500) | 6.5 | 13.7 (13.7-14.2) | 48.6 (44.3-53.8) | 270,000 (270,000-284,000) | 14.8 (13.8-15.4) |
| `put --client stock` (`--tls`) | 221,000 (210,000-223,000) | 26,100 (22,000-27,500) | 8.5 | 13.8 (13.1-13.8) | 75.3 (75.3-92.7) | 180,000 (177,000-193,000) | 13.2 (13.1-14) |
| `get --value-size 1024 --keys 2000000`; two runs, `baseline` one | 806,000 (783,000-830,000) | 67,600 (64,100-71,000) | 11.9 | 2.02 (1.98-2.06) | 32.6 (27.3-37.9) | 804,000 | 2.46 |
| `put --value-size 1024 --keys 2000000`; two runs, `baseline` one | 204,000 (197,000-210,000) | 17,300 (4,400-30,200) | 11.8 | 8.73 (8.51-8.96) | 295 (98.8-492) | 160,000 | 13.6 |

Large values, with Quorate at commit `9c2b562`, the earlier commit `73a65fb` in place of `baseline`, and 15 generator cores. Steal was at most 0.44 core.
The plaintext gets share a cluster, as do the puts, in the order 1 MiB, stock client, 64 KiB.

| Workload | Quorate, per second | etcd, per second | Ratio | Quorate p99, ms | etcd p99, ms | `73a65fb`, per second | `73a65fb` p99, ms |
|---|---|---|---|---|---|---|---|
| `get --value-size 65536 --clients 100 --keys 1000` | 130,000 (123,000-162,000) | 41,500 (32,400-47,300) | 3.1 | 1.67 (0.95-1.91) | 6.24 (5.79-8.7) | 94,800 (86,100-114,000) | 1.77 (1.53-2.11) |
| `put --value-size 65536 --clients 100 --keys 1000` | 4,170 (3,850-4,700) | 988 (979-1,150) | 4.2 | 34.6 (31.2-86.5) | 251 (201-401) | 4,540 (4,010-5,000) | 34.3 (33.3-42) |
| `get --value-size 1048576 --clients 16 --keys 64` | 10,000 (9,040-11,500) | 4,900 (4,630-6,320) | **2.0** | 4.96 (3.94-5.09) | 11.6 (8.96-13.3) | 8,710 (8,580-10,700) | 5.21 (3.95-6.72) |
| The same with `--clients 64` | 14,200 (13,500-17,400) | 6,840 (6,410-9,050) | **2.1** | 13.1 (11-14.8) | 25.2 (18.8-25.3) | 14,900 (12,300-15,900) | 13.1 (12.5-21.4) |
| The same with 16 clients and `--client stock` | 6,480 (6,220-7,220) | 4,220 (3,830-5,020) | **1.5** | 6.08 (5.7-6.78) | 11.5 (8.64-12.3) | 7,230 (6,650-7,850) | 5.44 (5.31-6.33) |
| The same with 16 clients and `--client stock` (`--tls`) | 4,300 (3,880-5,050) | 2,290 (1,980-2,770) | **1.9** | 9.54 (7.29-9.73) | 17.7 (13.4-19.2) | 3,780 (3,700-4,790) | 9.34 (8.57-10.6) |
| `put --value-size 1048576 --clients 16 --keys 64` | 255 (240-257) | 115 (104-125) | **2.2** | 142 (136-157) | 231 (220-315) | 228 (209-277) | 175 (114-186) |
| The same with `--client stock` | 259 (221-263) | 81 (53-95) | 3.2 | 132 (131-138) | 672 (422-782) | 244 (241-295) | 147 (93.2-185) |

One idle client (`--clients 1 --connections 1`, 0.8 s; `234f301`), in ms:

| Workload | Quorate p50 | etcd p50 | `baseline` p50 | Quorate p99 | etcd p99 | `baseline` p99 |
|---|---|---|---|---|---|---|
| `put` | 0.963 (0.859-0.971) | 1.28 (1.15-1.61) | 1.1 (1.06-1.14) | 1.33 (1.13-1.38) | 1.78 (1.68-2.13) | 1.55 (1.42-1.57) |
| `get` | 0.367 (0.357-0.389) | 0.691 (0.611-0.971) | 0.603 (0.555-0.607) | 0.497 (0.487-0.535) | 0.971 (0.839-1.58) | 0.823 (0.735-0.851) |
| `keepalive` | 0.855 (0.827-0.991) | 0.182 (0.161-0.469) | 1.06 (1-1.07) | 1.14 (1.08-1.26) | 0.297 (0.273-0.715) | 1.35 (1.29-1.36) |
| `lock` | 1.14 (1.08-1.25) | 1.31 (1.31-1.77) | 1.25 (1.22-1.38) | 1.53 (1.41-1.63) | 1.83 (1.8-2.3) | 1.7 (1.61-1.75) |

**20 GB on one replica** (5 million keys of 4 KiB, 8 cores, data on tmpfs, one load, etcd not run): loaded in 65 s; `get` 383,000
(382,000-428,000) a second with a p99 of 5.7 ms; `put` 78,000 with a p99 of 29 ms in one run; 22.4 GiB resident.

**A point read against the TCP floor** (one server on 3 cores, 600 connections, one request per packet, a busy machine), in µs of server CPU:

| Load | Epoll echo | Goroutine echo | `get` | Ratio to epoll |
|---|---|---|---|---|
| 68,000/s, a replica's share of `fleet` | 18.7 (17.2-19.8) | 24.2 (22.1-27.9) | 23.5 (22.9-25.1) | 1.3 |
| Saturated by 600 clients | 9.7 (9.6-12.3) | 18.8 (15.9-20.6) | 22.4 (19.3-23.9) | **2.3** |

```sh
bin/quorate-bench compare --system floor=echo-server --replicas 1 --server-cores 0-2 --client-cores 3-8 -- echo --connections 600 --requests-per-second 68000 --value-size 128
bin/quorate-bench run-local --replicas 1 --server-cores 0-2 --client-cores 3-8 -- get --connections 600 --requests-per-second 68000 --value-size 64
```

Pipelined on 100 connections, a `get` costs the five replicas 9.2 µs against etcd's 111 µs: a twelfth.

### Single operations below the target

- **`get --client stock`, 2.8x.** The client is the limit: the replicas use 5.7 of their 15 cores, and serve the lean client at 3.3 times that rate.
- **1 MiB `get`, 1.5x to 2.1x.** On an idle plaintext connection the process copies nothing. Of a read's 1.6 ms, the kernel's send takes 0.5 ms, the read barrier
  0.55 ms and the wait for a sender 0.3 ms. A bare TCP exchange of the same bytes takes 0.3 to 0.7 ms, and `vmsplice` and `MSG_ZEROCOPY` are slower
  (`journal/experiments/send-cost`). With 0.45 ms for that and an idle barrier, 16 clients are bounded near 19,000 a second before any queueing; the target is 14,700.
  The stock client uses 1.2 to 1.4 ms of CPU per read, so its 15 cores are bounded at 10,400 to 12,600 a second; the target is 12,700.
- **64 KiB `get` meets the target by less than the noise.** The three pairs of runs had ratios of 2.6, 3.1 and 5.0.
- **1 MiB `put`, 2.2x.** Five logs write 1.3 GB/s to one disk that appends 1.4 to 1.9 GB/s (`journal/experiments/disk-bandwidth`),
  so the roofline is 275 to 370 a second, and the target 345. Under a sustained load, snapshots write retained values a second time: the rate is then 160 to 200 a second, and the WAL holds 3.5 GB (one run).
  The stock client's 3.2x is no better: etcd was slower in its cluster's second workload.
- **One idle `keepalive`, 0.86 against 0.18 ms.** Quorate commits a renewal to a majority's disks before it answers. etcd changes only
  its leader's memory. This is the price of the durability promise.
- **A saturated point read, 2.3x the floor.** 78% of that profile is the kernel, and 18% is waking other threads. Why a send costs more
  here than in the echo server was not found.

## Broadcast

With 3,000 compressed proxy feeds of 20,000 changes/s, three runs had a delivery p99 of 37-38 ms and a write p99 of 4.8-5.2 ms. The replicas used 6.3-6.6 cores.
[Host proxy](../docs/proxy.md) has a proxy's own cost, and [Separate machines](#separate-machines) has all 60,000 streams.

```sh
bin/quorate-bench run-local --repeats 3 --client-cores 15-29 -- broadcast --hosts 3000 --streams-per-host 1 --feed zstd --duration 6s
```

## Failover

The longest gap in writes, as the 90th percentile of 20 trials under `fleet --scale 0.1`, with five replicas on one 8-core VM. No lease was lost.
The two figures are from two VMs. [Fault suite](../docs/fault-suite.md) has the command.

| The leader is | Target, ms | Read-index mode | Lease mode |
|---|---|---|---|
| Shut down | 50 | 30; 23 | 30; 20 |
| Killed | 300 in read-index mode | 80; 50 | 1,109; 1,081 |
| Frozen | 1,500 | 1,210; 1,195 | 1,175; 1,133 |
| Cut off | 1,500 | 1,248; 1,242 | 1,266; 1,218 |

## Disturbances

Each is three runs of 10 s (14 s for `mass-expiry`) of `fleet --scenario NAME` at scale 1 with 2 GB, with at most 0.32 core of steal. The other traffic stayed inside the
objective's limits in every run, **except with `reconnect`**. Rows with a dagger are of commit `73a65fb` or earlier, on a busier host.
[Large requests and overload](../docs/limits.md) has the limits.

| Scenario | Target | Measured | Read p99 / p99.9, ms |
|---|---|---|---|
| `mass-expiry`: 20,000 leases | p99 at most 500 ms late | 281-283 ms | 1.8-2.1 / 5.6-9.2 |
| `reconnect`: 30,000 streams | 2 s | 0.38-0.49 s. From a million revisions behind, on one replica†: **5.2 s** | 4.6-**9.0** / 48-55, of which the generator's send lag is 36-38. Watch p99.9: **173-264** |
| `stalled-streams`†: 600 streams; one run | All cut off; 256 MiB; others' p99 within 20% | All cut off; 6 MiB more memory at `--rate 0.4`. The 20% are within that run's noise | 5.4 / 17 |
| `list`: a million keys | | 3.2-3.5 s | 2.3-4.1 / 24-71 |
| `list-stream`: a million keys | | 1.6-1.8 s | 2.0-3.7 / 17-23 |
| `range-delete`: a million keys | | Answered in 2 ms | 1.7-2.9 / 2.2-9.8 |
| Restart of a follower that was killed 4 s earlier, until it serves a linearizable read; full load and history, after the hour | 10 s | 6.0, 5.7, 5.2 s | |
| Rebuild of an empty replica, likewise; one run | 60 s | 16 s | |
| Three times the capacity of three one-core replicas†; three runs | 80% of peak; no lease lost | `get` 87-110%, `put` 84-126%, `fleet` **57**, 91 and 96% of its throughput at `--rate 0.6`; no lease lost | |

Under overload, `fleet` completes only **half** of what the same replicas answer 9 s late if they refuse nothing. Saturating 512 B puts, 200,000 to 300,000 a second for 20 s, took a single replica with 4 million keys to **5.5-5.9 GiB** (five runs, commit `7c4aec1`).

## Separate machines

Five replicas and ten load machines, each a VM with 8 AMD EPYC vCPUs on shared hosts. Their network is a user-space tunnel with
one thread per machine and a median round trip of 3.6 ms. That thread saturates near 250,000 requests/s, so these figures measure the network:
each has the p99 of a bare TCP echo at the same rate beside it. Runs last 15-20 s unless stated; a range covers several runs.
[The journal](separate-machines.md) lists them all.

```sh
quorate-bench echo --endpoints ... --connections 3000 --value-size 100 --requests-per-second 344000 --process-count 10 --process-index $I --start-at $T
quorate-bench fleet --endpoints ... --process-count 10 --process-index $I --start-barrier run1 --json $I.json
quorate-bench broadcast --endpoints $LOCAL_PROXIES --hosts 3000 --process-count 40 --process-index $I --start-barrier run2 --json $I.json
```

| `fleet` | Requests/s | Echo p99, ms | Read p99, ms | Write p99, ms | etcd 3.7.4 |
|---|---|---|---|---|---|
| `--scale 0.1` | 34,000 | 36 | 50 | 48 | Read p99 74-270, write p99 537-938 |
| `--scale 0.25` | 86,000 | 46-54 | 63-87; once 379 | 57-77; once 334 | Peaks at 54,000/s, with a p99 of 4.5 s and errors |
| `--scale 1` | 332,000-343,000 | 664-954 | 420-1,204 | 395-1,122 | |
| `--rate 2` | 665,000; 1% refused or failed | 2,327 | 1,966 | 1,835 | |
| `--rate 4` | 1,071,000; 19% refused | not measured | 2,982 | 2,998 | |
| `--connection-per-worker` | Collapses to 124,000, and loses leases | 12,000, at half the rate | 19,000 | 16,000 | |

**Thirty minutes at scale 1** (commit `c50c68b`) ran on five machines, each with a replica on five cores and a fifth of the load on three, so that only peer traffic crossed the tunnel.
The run was interrupted before the generators' final checks; their logs show no error or violation. From minute 15, RSS changed by at most 0.01 GiB. It was at most 4.61 GiB
on three followers, 4.94 GiB on the leader, which had sent snapshots during the load, and **5.01 GiB** on the follower that had received three.
The median second had a read p99 of 10-14 ms, and an echo between the machines, at 200 requests/s from each, 5-6 ms.

| `broadcast`, real proxies on 40 machines | Deliveries/s | Delivery p99, ms |
|---|---|---|
| 3,000 proxies and 60,000 streams; five voters and five learners; two runs of 60 s | 1.2 billion, all checked | 132, 144 |
| 2,000 proxies; five replicas | 0.8 billion | 154 |
| 3,000 proxies; five replicas | Collapses: each needs 2.1 Gbit/s, which saturates its tunnel | 22,000 |

Faults hit the leader, with 2 GB of data and `quorate-audit` recording. There was one trial of each, and no violation.
Without a fault the write p99 is about 60 ms at scale 0.25, and 400-1,100 ms at scale 1.

| Fault | Write gap, s, at scale 0.25 / 1 | Write p99 of the run, ms | Leases lost |
|---|---|---|---|
| Killed | 0.09 / 0.13 | 46 / 557 | 0 |
| Frozen for 12 s | 1.05 / 1.17 | 856 / 1,384 | 0 |
| Cut off with a follower | 1.08 / 1.26 | 938 / 1,761 | 0 |
| One-way partition | 1.14 / 1.07 | 909 / 1,253 | 0 |
| Power loss, with a follower | 0.76 / 0.87 | 404 / 1,532 | 0 |
| Power loss on all five | 6.6 / 7.1 | 6,259 / 7,504 | 0 |
| Wall clocks moved by ±1 h | - / 0.04 | - / 315 | 0 |
| Disk limited to 20 operations/s | 0.06 / 0.07 | 37 / 954 | 0 / 76, all of one stalled load machine |
| Disk full; the replica exits | - / 0.20 | - / 1,901 | 0 |
| 2% packet loss from all replicas | 0.03 / 0.07 | 39 / 356 | 0 |
| Machine destroyed and replaced | - / 1.02 | - / 2,228 | 0 |

A restart with 2 GB takes 3.3-9.5 s. Rebuilding an empty replica at scale 1 takes 30 s, or 57 s over 500 Mbit/s; over one path that carried only 50 MB/s it took 75 s.
