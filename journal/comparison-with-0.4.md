# Queues, the executor and the proxy's order, together beside 0.4

Each table is from one 32-core machine, with TLS and auth, alternating runs of `1a5c2a9d` and the new build, and the new generator for both.
Each change's own gain is in [replica-cpu](replica-cpu.md), [proxy-speed](proxy-speed.md), [herds](herds.md) and [queue-prefetch](queue-prefetch.md).

## Single operations

`quorate-bench run-local --topology direct -- WORKLOAD --duration 3s --warmup 1s` at `c9467fb6`, with at most 0.2 cores of steal. Thousands a second:

| Workload | 0.4 | New |
|---|---|---|
| `put` | 240, 259, 239 | 249, 254, 242 |
| `get` | 893, 876, 868 | 947, 945, 915 |
| `txn` | 248, 252, 233 | 248, 249, 235 |
| `keepalive` | 490, 496, 499 | 518, 522, 492 |
| `txn --value-size 16 --clients 8000` | 897, 902, 872 | 957, 916, 906 |

Python handed one lock over 491, 463 and 414 times a second.

## Through proxies

[`proxy-speed.sh`](experiments/proxy-speed.sh), on another such machine. The first `fleet` run of 0.4 had much steal.

| | 0.4 | New |
|---|---|---|
| Aggregated puts of 16 B, thousands a second | 64, 79, 85 | 154, 177, 195 |
| Deployed | 165, 165, 178 | 171, 147, 184 |
| Deployed `fleet` at scale 0.1 for 12 s: read p99, ms | 130, 60, 31 | 22, 26, 19 |
| µs per request in a rack proxy; a host proxy | 63-73; 248-256 | **76-77**; 212-235 |

## The fleet

`journal/experiments/replica-cpu/fleet.sh bin/quorate fleet --duration 60s` at `11bb63e0`. Every run missed the objective. The host withheld so much CPU that the builds cannot be compared.

| Build | Steal, cores | Read p50 / p99, ms | Write p99 | Watch p99 | µs per request |
|---|---|---|---|---|---|
| 0.4 | 3.4 | 9.8 / 63 | 76 | 128 | 37.7 |
| New | 2.2 | 4.1 / 24 | 21 | 57 | 38.2 |
| 0.4 | 2.2 | 7.5 / 36 | 32 | 69 | 39.1 |
| New | 0.15 | 2.0 / 6.4 | 6.9 | 40 | 37.2 |
| 0.4 | 4.9 | 13.8 / 143 | 119 | 165 | 35.8 |
| New | 10.1 | 30.7 / 155 | 132 | 179 | 28.4 |

In the quiet run, three single seconds had a read p99 of 35, 56 and 73 ms, and the first 16 seconds one of 6 to 12. Most others had 3 to 5.
Two earlier runs of 60 s, on a quieter machine, had a read p99 of 4.2 ms, which met the objective, and of 6.2.

## Herds and queues

Also at `11bb63e0`, with **4 to 10 cores of steal** in all runs but one.

| Workload | Result |
|---|---|
| `herd`, 6,000 workers, deployed, 15 s | All had their list after 12.0 and 12.1 s. In a third run, 50 had none |
| The same, direct | Not measured: with either build, the generator could not start its sessions. One process needs 30,000 connections for that, which is the suspected cause |
| `work-queue --workers 60000 --jobs-per-second 50000`, three replicas | 32,700, 36,300 and 34,600 jobs a second |
| `work-queue --items 1000000` | 34,300, 32,800 and 26,600 |
| `barrier --participants 100000`, p50 in ms | 438, 362 (with 0.5 cores of steal) and 614 |

So the effect of the queue's prefetching on a whole cluster is unknown.
