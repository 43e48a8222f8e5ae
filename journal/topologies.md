# Topologies in the benchmark

The benchmark ran proxies only in plaintext, on one machine, as root and with one shared token. Its merged report kept the proxies of the first process and divided
their CPU time by the requests of all, so with 20 machines it showed a twentieth of the cost.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Who starts the proxies | Each generator process, for its own hosts. One machine and several then share all code | The local launcher, which needs a second mechanism between machines |
| Replicas' CPU time on other machines | Process 0 scrapes the process metrics, which etcd has too | An agent beside each replica |
| Collecting results | Through the cluster, at an end barrier. That also keeps rack proxies up until their last user ends | Copying files, which remains for a cluster that has collapsed |
| A credential for each of 30,000 hosts | A certificate, exchanged for a token | Passwords: `UserAdd` costs a bcrypt hash. They remain for etcd and `237f258` |
| The batch client | The proxy's own `Channel` and `Session`, converted back to etcd's encoding for the unchanged checks | A second codec |

## Measurement errors found

- **The idle echo was not idle.** When one run followed another at once, its p99 was 31-91 ms instead of 4-8, which tripled into the objective. A per-second echo showed
  stalls of about 75 ms in the first 4 s after the previous generators had exited, and none later. Leave 10 s between runs.
- **Renewals during the final checks counted as writes.** When watches lagged by a minute, half of the write samples came from idle servers: at `--rate 4` the write p50 read 33 ms, and the lock p50 69.
- **etcd's `grpc-proxy` ignores a requested watch ID**, which looked like wrong events. The fleet now lets the server assign IDs.
- **The machines' clocks differed by -27 to +79 ms**, which made the watch p99 98 ms at `--rate 1`. Each process now adopts the first echo server's clock. The next run had 32 ms.

## Across a network

Five replicas and 20 or 40 load machines, each a VM with 8 AMD EPYC vCPUs on shared hosts, joined by user-space tunnels. Some replicas lost 10-34% of their time to their neighbors.
The idle echo had a p50 of 2.2-3.2 ms, and usually a p99 of 4-10. Each row is **one run** of 15 s with mutual TLS and auth, in milliseconds as p50 / p99. **None met the objective.**

| Build | Topology; rack proxies × cores | Requests/s | Read | Lock | Watch p99 | µs per request: replicas / rack / host | Failures |
|---|---|---|---|---|---|---|---|
| `237f258` | Aggregated, 80 × 1 | 171,827 | 34 / 75 | 32 / 66 | 90 | 42 / 100 | |
| | | 343,643 | 20 / 64 | 20 / 60 | 1,499 | 26 / 76 | |
| | | 685,448 | 45 / 137 | 43 / 125 | 12,059 | 19 / 48 | |
| | | 1,366,337 | 74 / 242 | 69 / 218 | 47,710 | 12.8 / 31 | |
| | | 2,017,381 | 143 / 786 | 132 / 709 | 67,109 | 10.4 / 24 | 0.7% |
| | Deployed, 40 × 1 | 344,229 | 36 / 108 | 35 / 105 | 44,040 | 33 / 57 / 141 | |
| `1e743fa`: batches | Aggregated, 20 × 4 | 343,500 | 29 / 58 | 18 / 30 | 9,437 | 30 / 74 | |
| `e263b49`: new watches, paced Raft | | 343,608 | 14 / 30 | 13 / 21 | 98 | 23 / 69 | |
| | | 1,369,140 | 27 / 116 | 33 / 115 | 2,179 | 8.8 / 31 | |
| | | 3,226,490 | 158 / 1,802 | 148 / 696 | 2,572 | 5.4 / 18 | 3.5% |
| `70c2a52`: paced batches, one clock | | 343,648 | 12 / 28 | 10 / 18 | 32 | 24 / 65 | |
| | | 1,371,331 | 17 / 99 | 13 / 105 | 2,523 | 8.9 / 31 | |
| | | 2,393,619 | 24 / 208 | 16 / 104 | 1,974 | 6.5 / 22 | |
| `d11b0fe`: indexed feed log; other replicas, 40 load machines | Aggregated, 40 × 2 | 343,558 | 14 / 33 | 16 / 28 | 40 | 22 / 71 | |
| | | 1,370,944 | 18 / 55 | 20 / 40 | 71 | 8.3 / 29 | |
| | 40 × 3 | 2,396,189 | 21 / 61 | 21 / 48 | 87 | 6.1 / 25 | |
| | | 3,391,655 | 28 / 110 | 73 / 226 | 240 | 4.8 / 20 | |
| | The same, leader killed | 2,393,344 | 28 / 95 | 26 / 245 | 260 | 6.5 / 24 | |
| | 600,000 workers | 1,030,640 | 20 / 77 | 18 / 58 | 477 | 12.6 / 52 | |
| | Deployed, 40 × 1 | 343,812 | 19 / 48 | 20 / 46 | 57 | 21 / 36 / 185 | |
| | Byte relays as host proxies | 86,258 | 14 / 115 | 13 / 39 | 74 | 70 / 103 / 162 | |
| etcd 3.7.4, 40 MB, 10 s | Direct | 17,187 | 19 / 52 | 15 / 40 | 34 | 720 | |
| | | 34,344 | 57 / 198 | 42 / 158 | 157 | 535 | Collapse at 51,000 |
| | 20 `grpc-proxy`, no auth | 17,027 | 18 / 47 | 14 / 36 | 33 | 681 / 1,278 | Write p99 2,589 |
| | | 33,842 | 42 / 212 | 30 / 156 | 152 | 462 / 906 | 749 leases lost, 2 early |

The limits, in the order in which they appeared:

1. **Packets.** A replica's tunnel saturated at 40,000-65,000 inbound packets/s, whatever their size, already at `--rate 1`. Pacing the batches cut that to 6,000-19,000.
2. **Lagging watchers in a rack proxy.** After a stall, each decoded the whole feed log: 64% of the CPU time of a proxy that stayed 3 s behind.
3. **Apply.** At `--rate 10` it takes 0.89 of a core on the leader, 40% of it in prefetching, while the replicas use 3-3.7 of their 8 cores.

A generator needs three shards for 85,000 requests/s over TLS: with two, its send lag had a p99 of 86 ms. `broadcast` saturated 20 load machines at 287M deliveries/s.
Sending reads past a slow follower (`b48d070`) showed no gain in one pair of runs at `--rate 4`: a read p99 of 39 ms before and 44 after.

### Why a read takes 14 ms on a 2.8 ms round trip

| Load, aggregated, 20 × 2 | Read p50 | Bare echo p50 |
|---|---|---|
| None | | 2.5-3.2 |
| 3,000 reads/s; `fleet --scale 0.02` | 8.2; 8.0 | |
| 300,000 reads/s, no writes | 9.1 | |
| `fleet` | 13-18 | 3.2-7.6 |
| `fleet --rate 4` | 14-16 | 6.1-6.8 |

A read takes three idle round trips with almost no load. Under load the round trip itself doubles, and a read takes 2.0-2.6 of those at `--rate 4`.

| Variant, 8 s runs | Read p50 at rate 1 | Lock p50 | Read p50 at rate 4 | Lock p50 |
|---|---|---|---|---|
| 8 batches per latency | 16.6, 15.2 | 23.8, 19.5 | | |
| **4** | 14.7, 18.3 | 21.2, 23.6 | 16.0, 16.0, 13.6 | 19.3, 16.9, 16.3 |
| 2, at most 10 ms apart | 14.5, 12.9 | 19.1, 14.9 | 15.1, 13.8, 14.8 | 16.5, 15.9, 17.4 |
| 4, one core per proxy | 17.8, 14.0 | 24.3, 17.5 | | |
| 4; Raft sends 1, 2 or 8 times per round trip instead of 4 | 16.8; 13.4; 13.2 | 19.7; 15.6; 17.4 | | |

Two batches won four of five alternating pairs, by little more than the noise, and lost the one deployed pair (34 against 29 ms, on saturated load machines). Four stay.
Raft's pacing showed no trend, and stays.

### Renewals on a frozen follower

With a follower frozen for 12 s, two deployed runs each had two `late_expiry` violations, one before and one after `4d0a006`. The likely cause was a renewal that a proxy had abandoned there.
Since the proxy resets the stream that it leaves, two runs have had none.

## The runs of `b7dbc42`

docs/performance.md has its figures. `237f258` ran on the same machines, and its deployed runs alternated with the new build's.

| `237f258` | Requests/s | Read | Lock | Watch p99 | µs per request: replicas / rack / host | Failures |
|---|---|---|---|---|---|---|
| Deployed | 343,705 | 20 / 45 | 20 / 44 | 12,124 | 29 / 48 / 181 | |
| | 343,607 | 20 / 43 | 20 / 42 | 16,450 | 30 / 49 / 186 | |
| | 343,702 | 27 / 52 | 26 / 49 | 6,521 | 28 / 45 / 179 | |
| Aggregated, 80 × 1, `--rate 4` | 1,362,268 | 88 / 410 | 81 / 346 | 35,914 | 12.5 / 34 | 307 errors |
| Aggregated, 120 × 1, `--rate 10` | 2,474,387 | 506 / 2,064 | 453 / 1,171 | 38,797 | 9.6 / 30 | 13.2M refused, 271,093 errors |

So at scale 1 the gain is in watches and in the CPU of replicas and racks. Reads, locks and the host proxy's CPU are unchanged within the noise.

- Two runs at `--rate 10` printed "objective: met". They started with no pause after the replicas, so the idle echo had a p99 of 87-116 ms. Against a true idle echo both miss.
- At `--rate 1` on `0b47719`, the replicas' own metrics gave a mean of 8-10 ms for a read's barrier and 10 ms for a write, of which the WAL's sync took 1 ms. The clients' p50 was 14 and 18.
- **Unexplained:** in the third run at `--rate 10`, writes on the leader queued for 0.4 s while reads on the followers did not. The leader's busiest thread ran 49% of the time. It may have shared its pinned core with the tunnel.
- **Unexplained:** after the frozen leader, the lock p99 stayed above 100 ms for the remaining 20 s, and resident memory rose with each failure: 5.4, 6.6 and 7.3 GiB.
- **Unexplained:** when all five replicas were last stopped, erased and started without waiting for each other, the cluster was not ready within 40 s. The logs were not kept, and the population run that was to follow did not happen.
- `broadcast` on `0b47719` reached 708M deliveries/s with a p99 of 14 s and 265 errors. The host proxies took 155 of the load machines' 320 vCPUs, and the replicas 6.7 cores.
