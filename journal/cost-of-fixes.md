# What the fixes after `0f4185e` cost

`0f4185e` and `48552e0` ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores. Each run is `quorate-bench run-local` for 5 s, and none had a violation.
The fixes were measured together, so no row belongs to one of them.

| Arguments | Figure | `0f4185e` | `48552e0` | Change of the median |
|---|---|---|---|---|
| `--tls --auth -- put --value-size 16` | Thousand requests/s | 379, 447, 443 | 407, 418, 397 | -8%, within the earlier range |
| `--tls --auth -- get --hot-keys` | Thousand requests/s | 905, 971, 945 | 938, 936, 922 | -1%, within the earlier range |
| `--tls --auth -- lock` | Acquisitions/s | 684, 752, 748 | 776, 726, 759 | None |
| `--topology deployed -- put --value-size 16` | Thousand requests/s | 239, 252, 256 | 201, 202, 206 | **-20%** |
| `--topology deployed -- fleet --scale 0.05` | Read p99 in ms | 3.6, 3.4, 3.6 | 3.4, 3.7, 3.8 | +0.2 ms |
| | Lock p99 in ms | 4.7, 4.4, 4.5 | 4.7, 4.9, 4.8 | +0.3 ms |

The likely cause of the loss through proxies is [the confirmation of each write](write-order.md). Direct writes also [read the clock](stale-credentials.md).
An earlier comparison, on a host that withheld about a fifth of the CPU time, varied by a factor of two and showed nothing.

## With confirmed writes over TCP

The same method, with `0f4185e` and `4b9e674`. The figures are thousand requests/s.

| Arguments | `0f4185e` | `4b9e674` | Change of the median |
|---|---|---|---|
| `--tls --auth -- put --value-size 16` | 400, 416, 418 | 378, 386, 388 | -7% |
| `--tls --auth -- get --hot-keys` | 938, 885, 824 | 861, 872, 908 | -1%, within the earlier range |
| `--topology deployed -- put --value-size 16` | 241, 242, 235 | 184, 183, 201 | **-24%** |
| `--topology deployed -- get --hot-keys` | 280, 272, 250 | 229, 256, 276 | -6%, within the earlier range |
| `--topology aggregated -- put --value-size 16` | 232, 225, 225 | 103, 103, 110 | **-54%** |

In the last row the clients reach a proxy over TCP, where each write now waits for [two PINGs](write-order.md). That row was not measured on `48552e0`.

## With one transport, and separate connections for large reads

The same method, with `0f4185e` and `7fb9453`.

| Arguments | `0f4185e` | `7fb9453` | Change of the median |
|---|---|---|---|
| `--tls --auth -- put --value-size 16` | 383, 424, 400 | 389, 362, 394 | -3%, within the earlier range |
| `--tls --auth -- get --hot-keys` | 915, 911, 883 | 822, 862, 935 | -5%; the ranges overlap |
| `--topology deployed -- put --value-size 16` | 237, 255, 237 | 177, 163, 192 | **-25%** |
| `--topology aggregated -- put --value-size 16` | 199, 176, 236 | 82, 84, 93 | **-58%** |

## With windows for watch events, and the whole fleet

The same method, with `0f4185e` and `0d5bc36`. The host withheld CPU time during the first run of `0d5bc36`.

| Arguments | `0f4185e` | `0d5bc36` | Change of the median |
|---|---|---|---|
| `--tls --auth -- put --value-size 16` | 350, 393, 402 | 317, 360, 376 | -8%, within the earlier range |
| `--tls --auth -- get --hot-keys` | 878, 903, 897 | 517, 885, 908 | -1%, within the earlier range |
| `--topology deployed -- put --value-size 16` | 207, 220, 248 | 141, 177, 188 | **-19%** |
| `--topology aggregated -- put --value-size 16` | 193, 177, 214 | 87, 93, 98 | **-52%** |

`fleet` ran at scale 1, with `--topology direct --server-cores 0-14 --client-cores 15-31 -- fleet --duration 10s --warmup 3s`.
Every run served 344,000 requests/s without a violation, a refusal, an error or a lost lease.

| Figure | `0f4185e` | `0d5bc36` |
|---|---|---|
| Read p99 in ms | 18, 12, 12 | 23, 16, 18 |
| Lock p99 in ms | 20, 12, 14 | 21, 16, 16 |
| Watch p99 in ms | 54, 45, 48 | 61, 53, 52 |
| Replicas' CPU time per request in µs | 38.7, 39.8, 39.5 | 39.7, 40.6, 40.5 |

## After the last fix

The same `fleet`, with `0f4185e` and `67f0a08`. Every run served 344,000 requests/s without a violation, a refusal, an error or a lost lease.

| Figure | `0f4185e` | `67f0a08` |
|---|---|---|
| Cores that the host withheld | 2.3, 0.2, 0.3 | 0.2, 0.8, 0.3 |
| Read p99 in ms | 20, 7, 14 | 10, 16, 13 |
| Lock p99 in ms | 27, 7, 197 | 10, 21, 11 |
| Watch p99 in ms | 56, 43, 197 | 45, 54, 48 |
| Replicas' CPU time per request in µs | 37.1, 39.9, 39.4 | 40.7, 39.9, 40.7 |

In a first comparison the host withheld 3 to 9 cores, and one run of `0f4185e` timed out. The others had no violation, and a read p99 of 39 to 180 ms.
The rates of puts varied by a factor of ten there, so those of `0d5bc36` are the latest.
