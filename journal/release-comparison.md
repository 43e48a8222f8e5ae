# `b7dbc42` against `237f258` on one machine

[measure.py](experiments/one-machine/measure.py) alternated both, with mutual TLS and auth. [The manual](../docs/performance.md) has the method and etcd's figures.

## Single operations

Thousands a second, new / old. Direct figures are medians of three runs. The proxies' are one run: three more, on a machine that tests saturated, varied by a factor of two or more.

| | Direct | Rack proxy | Host proxies |
|---|---|---|---|
| `get` | 938 / 933 | 459 / 327 | 607 / 340 |
| `range` | 155 / 153 | **11.7 / 22.2** | 47 / 34 |
| `put` | 276 / 274 | 214 / 221 | 258 / 215 |
| `txn` | 222 / 205; **p99 12.7 / 7.9 ms** | 198 / 177 | 200 / 194 |
| `txn`, 16 B, 8,000 clients | 627 / 413 | | |
| `keepalive` | **444 / 489** | 410 / 263 | 416 / 236 |
| `watch-catch-up` | 26,400 / 15,200 | 4,259 / 1,110 | 8,400 / 2,772 |
| `lock` | 0.77 / 0.60 | 0.94 / 0.64 | **0.48 / 0.56** |
| `get`, 64 KiB | 92 / 80 | **7.6 / 10.0** | **13 / 26** |
| `get`, 1 MiB | 5.4 / 5.2 | 0.58 / 0.57 | **0.74 / 1.28** |
| `put`, 64 KiB | **4.1 / 5.8** | **4.3 / 5.8** | **3.4 / 5.1** |
| `put`, 1 MiB | **0.26 / 0.34** | 0.32 / 0.28 | **0.25 / 0.36** |
| `put`, stock client; JSON | **142 / 150; 61 / 66** | | |

Large puts pay for the [limit on the WAL](snapshots.md). A large read that finds its batch stream backlogged is sent again as a call of its own.
Pooling that call's buffers took a rack proxy from 9.1 to 13.3 thousand lists, 5.1 to 8.8 thousand 64 KiB reads and 369 to 620 reads of 1 MiB a second
(one run each; the old build also ran 22 to 41% faster in the second). Yielding before each flush, so that such calls share system calls, gained nothing.

## The direct fleet

| Read p99 at scale 1, ms | New | Old |
|---|---|---|
| 3,000 connections, 2 GB | **244, 791, 717** | 13, 103, 56 |
| Its send lag | 229, 774, 705 | 1.7, 90, 38 |
| Its replica cores | **13.4** | 12.3-12.5 |
| 200 MB, generator not pinned | **31, 20, 21** | 20, 15, 14 |
| Its steal, cores | 1.1, 1.8, 1.2 | 0.2, 0.3, 0.5 |
| 60,000 connections | 528, 416, 481 | 328, 428, 1,147 |

We guessed that the new build sent more and smaller packets. It sends 5% more, but the cause was the instrument: the virtual disk interrupts only core 31,
and a pinned shard of the generator was on it in 16 of 17 runs. With a shard forced onto that core, the lock p99 was 334 ms and the send lag 317 ms.
With none there, the same build had 8.2 and 6.5 ms, against 18.3 and 7.4 ms for `237f258`. Why the old build saturated that shard less was not measured.
The new build always ran first, which may explain its steal.

## Overload without proxies

Three replicas on one core were offered 729,000 requests/s. The new build lost 6,349 leases on the idle machine, and 5,533 and 7,325 on the saturated one, where the old build lost none
in either run. Its write p99 was 11 to 12 s against 9 to 10 s, with a TTL of 10 s. An earlier run, whose core answered more, lost none. [overload](overload.md#direct-clients-at-several-times-the-capacity) has the causes.

## `c0d3c90` against `237f258`

Three alternating runs, direct, with at most 0.4 core of steal. The fleet had 3,000 connections and 20 MB, and ran for 5 s.

| | New | Old |
|---|---|---|
| `fleet`: lock p99, ms | 11.2, 13.2, 7.3 | 14.8, 15.2, 13.8 |
| Read p99 | 17.7, 20.7, 10.0 | 25.0, 23.3, 20.0 |
| Watch p99 | 35, 40, 30 | 43, 45, 41 |
| Replica cores | **13.4, 13.3, 13.1** | 12.7, 12.5, 12.4 |
| `keepalive`, thousands a second | 479, 527, 491 | 497, 503, 492 |
| `put`, stock client | 143, 156, 149 | 154, 154, 149 |
| `put`, JSON | **61, 62, 61** | 61, 63, 64 |
| `get` on one replica with 2 cores | 713, 682, 738 | 463, 510, 523 |
| Its cores | **1.9, 2.0, 1.9** | 1.1, 1.0, 1.1 |
