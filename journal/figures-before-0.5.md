# The manual's figures before release 0.5

The manual keeps only the current release's figures. These are the tables that it had for release 0.3 and earlier builds, beside etcd 3.7.4.
[network-comparison](network-comparison.md) and [release-comparison](release-comparison.md) have the runs behind most of them.

## On separate machines

Five replicas and 30 load machines, each a VM with 8 AMD EPYC vCPUs on shared hosts, hold 2 GB. They were the 35 of 65 VMs that lost the least CPU time to other guests ("steal").
Each load machine runs one rack proxy, with `--cores 3` if aggregated. Every hop has mutual TLS, each host has its own user, and no server runs as root.
[Benchmarking](../docs/benchmarking.md) has the commands, and [the journal](network-comparison.md) has each row's build, the previous release, and worse runs on unselected VMs.

User-space tunnels join the machines. An idle echo has a p50 of 2.3 ms and a p99 of 7-8, so the objective allows a p99 of about 27 ms for reads, 32 for writes and 72 for watches.
**Only the run with 600,000 workers stayed within that.** Latencies are in ms, as p50 / p99 of every run. A run lasted 10-15 s. None had a violation or lost a lease.
Aggregated hosts use their own machine's rack proxy, and deployed ones another machine's.

| `fleet` | Requests/s | Read | Lock | Watch p99 | µs per request: replicas, rack, host | Bytes that replicas send per request | Failed |
|---|---|---|---|---|---|---|---|
| Deployed, 3,000 host proxies | 344,000 | 18 / 44 | 21 / 46 | 57 | 14, 28, 158 | 99 | 0 |
| Aggregated, `--rate 10` | 3,420,000 | 13 / 31, 33, 37 | 18 / 37, 39, 40 | 54, 54, 60 | 2.9, 16 | 69 | 0 |
| With `--skew 0` | 3,420,000 | 13 / 31 | 10 / 123 | 51 | 3.4, 16 | 99 | 0 |
| With another machine's rack proxy, which saturates the network | 3,250,000 | 81 / 836 | 81 / 827 | 913 | 2.9, 11 | 72 | 4% |
| `--rate 14` | 4,770,000 | 18 / 50 | 24 / 49 | 85 | 2.5, 13 | 69 | 0 |
| `--rate 20`; the leader has 2 cores of steal | 6,740,000 | 45 / 272, 289, 243 | 64 / 293, 220, 255 | 336, 299, 256 | 2.2, 9.7 | 68 | 0.2-0.5% |
| 600,000 workers: `--scale 10 --data-scale 1 --rate 0.3` | 1,030,000 | 11 / 25 | 15 / 29 | 39; the global put 71 | 8.0, 48 | 81 | 0 |
| etcd, direct, scale 0.1, 40 MB, on unselected VMs; it collapses at scale 0.15 | 34,300 | 57 / 198 | 42 / 158 | 157 | 535 | | 0 |

A replica's resident memory peaked at 4.8 GiB. With three zones at `--rate 3`, 3% of the bytes to the proxies crossed one. Runs of over three minutes have not been measured for this version.

`broadcast` on 52 load machines made 1.19 billion checked deliveries a second, with a p50 of 64 ms and a **p99 of 4.4 s**. In the eighth second, 48 machines had a p99 below 150 ms, and one of 5.7 s.

### One slow or failed machine

Aggregated at `--rate 3` on unselected VMs, with one trial of 7 s for each fault. Each figure is the p99 of the worst load machine in the worst second, in ms. Without a fault, that p99 was 20-130.

| Fault | On a follower: read | Lock | Watch | On the leader: read | Lock | On etcd's leader, at scale 0.05: lock |
|---|---|---|---|---|---|---|
| 50 ms of delay | 75 | 72 | 118 | 215 | 252 | 144-176 throughout |
| 3% packet loss | 94 | 101 | 98 | 97 | 98 | 181-206 in four seconds |
| Half a core | 133 | 130 | **255** | 387 | 1,237; **3,330 refusals** | |
| A link of 100 Mbit/s | 127 | 101 | 120 | 1,012 | 999 | Its load fits |
| Frozen for 8 s | **189** | 88 | **270** | | | |

A slow leader was replaced within 1.6 s, and locks were normal again within 3 s. At `--rate 7`, with nearly saturated load machines and one trial each:

| Fault | Result |
|---|---|
| The leader is killed | No request fails. It serves again 12 s after its restart |
| It is cut off for 12 s | No request fails. Locks take 403 ms for a second |
| It is frozen for 12 s | Locks take 1.4 s, and **15,000 requests are refused** |
| A replica is rebuilt from an empty disk | No request fails. It serves after **72 s** |

### Overload

[`burst`](../docs/benchmarking.md) for 60 s with 300 to 600 instances of etcd's Go client, on 22 other such machines. A CPU quota or a link limit makes the server small. Each row is one run.
Rates are per second, without the retries. The p99 is that of the successful requests in the burst's median second; in the first three seconds it is up to 2 s. **No session was lost.**

| Bottleneck | Offered | Served | p99 before; during | Normal after |
|---|---|---|---|---|
| A rack proxy's link of 20 Mbit/s, behind 60 host proxies | 150,000 | 16,100 | 50; 229 ms | 1 s |
| Its CPU, 20% of a core | 135,000 | 68,500 | 68; 434 ms | 1 s |
| Replicas with 30% each, behind both tiers; the generator lags too | 360,000 | 254,000 | 165 ms; 1.1 s | 5 s |
| Replicas with 10% each, direct | 40,900 | 20,100 | 1.7; 2 s | **Not within 6 s** |

With 25% per replica and three times its peak of 1,200, etcd served 27 requests a second and lost every session.

`bulk` through 30 host proxies fills the leader's link. It wrote 57 MB/s with 120 writers, and 54 with 960, or 30 and 35 when a slower VM led. Small puts on the same hosts had a p99 of 274, 185, 432 and 268 ms.

## On one machine

Five replicas have 3 cores each of one AMD EPYC VM with 32 vCPUs and one disk, with mutual TLS and auth, and not as root. Its host is shared, and withheld up to 7 cores in the worst runs.
[These scripts](experiments/one-machine) have all flags, and [the journal](release-comparison.md) has further sizes and the earlier releases.

```sh
make build bin/etcd
journal/experiments/one-machine/measure.py 1 direct,clients,light quorate=bin/quorate etcd=bin/etcd
```

### Single operations

Thousands a second, as the median (and the worst) of three alternating closed-loop runs of 0.7 s; then the median p99 in ms. Values have 256 B unless stated.
The proxies use three replicas of two cores. A lone renewal is faster on etcd, which does not save it.

| Workload | Direct | etcd | One rack proxy, one core | Four host proxies, three cores |
|---|---|---|---|---|
| `get` | 893 (334); 2.0 | 29.2 (28.5); 67 | 277 (210) | 391 (352) |
| `range`, 100 keys | 120 (53.1); 5.0 | 12.9 (10.4); 56 | 14.3 (13.7) | 39.5 (29.2) |
| `put` | 218 (126); 11 | 15.8 (12.3); 127 | 128 (102) | 180 (162) |
| `txn` | 230 (105); 8.6 | 12.8 (10.3); 133 | 124 (96.6) | 155 (154) |
| `keepalive` | 437 (134); 4.1 | 9.11 (3.15); 498 | 244 (206) | 338 (267) |
| `watch-catch-up` | 23,200 (14,700); 46 | 597 (588); 598 | 3,840 (3,320) | 9,650 (9,230) |
| `get`, 64 KiB | 84 (33.9); 2.5 | 9.2 (8.52); 29 | 6.37 (6.01) | 22.7 (22.2) |
| `put`, 64 KiB | 2.51 (1.98); 69 | 1.18 (1.18); 142 | 2.15 (2.14) | 2.55 (2.45) |
| `txn`, 16 B, 8,000 clients, 3 s | 922 (826); 19 | | | |
| `get`, stock client | 124 (121); 59 | 34.7 (29.1); 57 | | |
| `put`, stock client | 104 (98.8); 35 | 17 (15.2); 105 | | |
| `get`, JSON | 65.4 (52.6); 15 |  | | |
| `put`, JSON | 42 (35.2); 22 |  | | |
| `keepalive`, one client | 0.81 (0.46); 2.7 | 1.09 (0.89); 1.8 | | |

### The fleet

The range of the p99, in ms, over three or four direct runs of 3 to 5 s, most of them of a slightly earlier build. Only the first row met the objective. No run of Quorate had an error or lost a lease.

| `fleet` | Read | Lock | Watch | Replica cores |
|---|---|---|---|---|
| Scale 0.02, stock client | 2.0-4.9 | 2.8-6.6 | 2.8-34 | 2.6-3.0 |
| The same on etcd, one run | 21 | 20 | 20 | 9.1 |
| Scale 0.1, stock client | 30-35 | 30-34 | 28-31 | 3.9 |
| The same on etcd | 289-434 | 214-336 | 201-342 | 13.5 |
| Scale 1, 3,000 connections, 200 MB | 5.4-8.8 | 4.7-8.5 | 37-39 | 13.5 |
| With `--client batch --rate 5` | 14-32 | 14-31 | 38-58 | 10.5 |
| Scale 1, 60,000 connections, 20 MB | 69-151 | 61-141 | 266-348 | 14.6 |

### Failures and limits

Each figure is one run. A gap is the longest pause in a client's writes, as p50 / p90 / maximum of [20 trials](../docs/fault-suite.md) at scale 0.02 on 8 cores, as root.
*Busy* means that other programs loaded the machine; those trials ran at scale 0.1.

| Event | Result |
|---|---|
| Gap when the leader shuts down | 20 / 30 / 33 ms |
| When it is killed | 45 / 55 / 90 ms; busy, 82 / 151 / 228 |
| When it freezes | 198 / 210 / 227 ms; busy, 272 / 389 / 439 |
| When it is cut off | 236 / 296 / 300 ms; busy, 720 / 921 / 1,035 |
| A follower with 2 GB, one of three on four cores each, without TLS; [three runs](recovery-pipeline.md) | Restarts in 2.0-2.5 s. It is rebuilt in 1.9-2.4 s, and in 3.3-4.4 s beside 133,000 requests a second. Its backup runs at 560-860 MB/s |
| One with 10 GB and `--memory-limit 20GiB`; busy, all replicas on four cores | Restarts in 5.8 s, and is rebuilt in 9 s. If it is full and behind the WAL, its start takes 37 s. No replica exceeded 12.8 GiB |
| 30,000 streams resume from a million revisions behind | 0.85 s; other reads have a p99 of 29 ms |
| 3,000 watches of one client resume after a proxy restart | 1.9 s |
| Light clients beside 13 kinds of expensive requests; three replicas on 14 cores | At most 287 ms beside transactions that copy megabytes, and otherwise 12-146 ms |
| One replica on 2 and on 16 cores | 457,000 and 3,450,000 reads/s. An overloading `broadcast` gets 26 million deliveries/s on 2 cores, and 228-241 million on 16 in three runs on an idle machine. A fourth, on a busy one, fell to **6 million** |
| A lone user; replicas of two cores | Package `client` locks and unlocks in 5 ms. `quorate get` takes 29 ms, and `quorate lock` 64 ms |

## The use behind the sizing table

| Resource | Use at 344,000 requests/s, deployed | At 3.4 million, aggregated | At 6.7 million, aggregated |
|---|---|---|---|
| The busiest replica's CPU | 1.4 cores | 2.3 cores | 3.3 cores |
| Its network output | 10 MB/s | 65 MB/s; 85 if all keys are read equally often | 125 MB/s |
| A rack proxy's CPU, for 100 hosts | 0.3 cores | 1.8 cores | 2.2 cores |
| A host proxy's CPU | 0.02 cores | Not measured | Not measured |

A rack proxy with 100 idle hosts used 0.04 cores. Beside many other busy processes, waiting for a core saturated one at 70% load.
