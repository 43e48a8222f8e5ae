# Comparisons with `237f258` on one machine

[measure.py](experiments/one-machine/measure.py) alternated both, with mutual TLS and auth. [The manual](../docs/performance.md) has the method and etcd's figures.

## The final build

This is `a167c5f`. The direct and rack figures of `range` and the 64 KiB `get` are of `2f991ef`, which changed their socket writes: before it, `range` had 131 against 137 direct and 16.6 against 23.4 through the rack proxy.
The manual's failover, recovery, expiry, client and 369,000 requests/s overload figures are of `2f991ef` too.

Thousands a second, new / old: the median and range of three alternating runs. The first old direct run had up to 3.1 cores of steal. Bold medians are below the old range.

| | Direct | Rack proxy | Host proxies |
|---|---|---|---|
| `get` | 909 (900-917) / 846 (733-910) | 475 (473-529) / 322 (260-347) | 632 (630-633) / 443 (395-484) |
| `range`, 100 keys | 164 (160-173) / 155 (119-161) | 26.1 (22.7-27.1) / 24.9 (21.8-27.4) | 54.8 (52.2-55.3) / 48.8 (43.1-50.9) |
| `put` | 251 (248-277) / 253 (205-270) | 250 (224-259) / 206 (205-240) | 267 (252-287) / 268 (240-275) |
| `txn` | 211 (208-235) / 197 (177-212) | 214 (197-230) / 161 (153-200) | 216 (214-232) / 225 (205-241) |
| `txn`, 16 B, 8,000 clients, 3 s | 899 (887-965) / 377 (362-395) |  |  |
| `keepalive` | 448 (435-480) / 472 (391-476) | 445 (443-476) / 261 (250-333) | 467 (441-480) / 316 (260-333) |
| `watch-catch-up`, deliveries | 23,500 (23,000-24,200) / 13,000 (12,200-14,500) | 3,970 (3,950-5,110) / 1,300 (1,230-1,450) | 12,100 (12,000-14,000) / 3,860 (3,400-4,130) |
| `lock`, 100 waiters | 0.69 (0.687-0.691) / 0.589 (0.555-0.612) | 0.832 (0.803-0.849) / 0.607 (0.606-0.61) | 0.821 (0.66-0.93) / 0.662 (0.603-0.68) |
| `get`, 64 KiB | 85.9 (85.2-90.1) / 83.3 (76.2-84.4) | 11.2 (9.89-12.1) / 10.3 (10.1-10.4) | 31.3 (30.2-32.2) / 32.5 (31.2-34.1) |
| `get`, 1 MiB | 6.11 (6.01-6.38) / 4.95 (4.72-5.03) | 0.768 (0.615-0.773) / 0.495 (0.464-0.541) | 1.93 (1.76-1.96) / 1.92 (1.69-1.94) |
| `put`, 64 KiB | **4.33 (3.91-4.81) / 5.19 (4.74-5.45)** | **4.47 (3.92-4.47) / 5.44 (5.18-6.04)** | **5.86 (5.45-6.46) / 6.08 (6.05-6.73)** |
| `put`, 1 MiB | 0.378 (0.325-0.398) / 0.331 (0.243-0.359) | 0.402 (0.394-0.408) / 0.324 (0.256-0.337) | 0.404 (0.356-0.428) / 0.382 (0.381-0.395) |
| `get`, stock client | 165 (162-172) / 175 (151-175) |  |  |
| `put`, stock client | 145 (138-149) / 145 (130-148) |  |  |
| `get`, JSON | 80.2 (78.7-84.8) / 77.3 (61.7-77.9) |  |  |
| `put`, JSON | 60.1 (57.1-60.6) / 58.5 (47.1-62.4) |  |  |
| `get`, one client | 2.57 (2.4-2.97) / 2.38 (1.91-2.49) | 2.03 (2-2.34) / 2.19 (1.82-2.22) | 2.28 (2.21-2.32) / 2.39 (2.11-2.44) |
| `put`, one client | 1.11 (0.997-1.12) / 1.01 (0.96-1.04) | 1 (0.969-1.04) / 0.922 (0.914-0.937) | 1.1 (1.1-1.11) / 0.959 (0.95-1.08) |
| `keepalive`, one client | **1.05 (1-1.1) / 1.14 (1.12-1.2)** |  |  |
| `lock`, one client | **0.436 (0.436-0.454) / 0.47 (0.441-0.488)** |  |  |

The direct 64 KiB put also has a worse p99, 49-72 ms against 26-41. Its cause and that of the slower lone clients were not found.

| Three runs | New | Old |
|---|---|---|
| Direct fleet with 2 GB: lock p99, ms | 14.8, 17.0, 19.2 | 12.5, 6.9, 18.4 |
| Read p99 | 18.8, 18.9, 13.4 | 16.9, 9.7, 28.5 |
| Watch p99 | 47, 43, 34 | 45, 40, 39 |
| Replica cores | **13.2, 12.7, 12.9** | 12.3, 12.4, 12.6 |
| Steal, cores | 0.4, 1.3, 0.6 | 1.3, 0.3, 0.1 |
| Largest RSS, MiB | 3,973, 4,032, 4,036 | 4,494, 4,392, 4,491 |
| Scale 0.02: lock p99; cores | 3.0, 3.2, 2.8; 2.5-2.7 | 4.5, 2.9, 2.9; 3.2-3.3 |
| Scale 0.1 | 37, 34, 31; 3.8-4.0 | 41, 35, 41; 6.0-6.1 |
| `get` on 2 cores, thousands a second | 612, 654, 654 | 440, 439, 461 |
| On 16 cores | 2,920, 2,907, 2,966 | 2,144, 2,491, 2,457 |
| `broadcast` on 2 cores, millions a second | 34, 35, 37 | 23, 24, 24 |
| On 16 cores | 249, 158, 262 | 25, 26, 25 |

Reads scale by 4.5 from 2 to 16 cores. There are 2 and 12 pollers, all saturated, so 6 would need no loss at all. Each of the 12 serves 243,000 a second against 327,000; that loss was not profiled.

## Single operations of `b7dbc42`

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

## The direct fleet of `b7dbc42`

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

Three replicas on one core were offered 729,000 requests/s. `b7dbc42` lost 6,349 leases on the idle machine, and 5,533 and 7,325 on the saturated one, where the old build lost none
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
