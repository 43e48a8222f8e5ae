# Flow control, routing and shorter encodings beside `5c152d4`

Five replicas and 30 load machines, each a VM with 8 vCPUs on shared hosts; 2 GB, mutual TLS and auth, no server as root. Both clusters ran on the same machines, one idle while the other
had the load. Two replica machines with 2 cores of steal were replaced before the runs. The overload rows had another 26 machines and empty clusters.
*New* is `5665d86` unless it says `127b4e1`, which differs only by a cache of verified renewal tokens. Latencies are in ms, as p50 / p99. The idle echo was 2.3-2.7 / 5-9, and 11-18 before three runs.

## Measurement errors found

- **Bytes were counted 2.5 times.** The generator reads the machine's IP output counter. On one replica its 24.0 GB were 8.9 on the interface, 10.0 of the tunnel's outer packets and 5.1 on loopback.
  So the 318 B per request of `5c152d4` are 130. The figures here are the interface's; by the old counter the new build sends 210.
- **A deployed run needs `--machines`.** Without it one hop is missing, and the rack proxy showed 63 µs per request instead of 44, in both builds.
- A machine's steal changes from minute to minute, and moves a p99 by more than most changes do.

## Rates

Each row is one run of 15 s, or 10 s at rate 20, in the order of the runs. None met the objective, and none had a violation or lost a lease.

| Load | Build | Read | Lock | Watch p99 | µs: replicas, rack, host | Bytes | Refused | Leader's steal, cores |
|---|---|---|---|---|---|---|---|---|
| Rate 10 | `5c152d4` | 23 / 70 | 22 / 64 | 91 | 4.0, 17.6 | 129 | 578 | 0.2 |
| | New | 21 / 60 | 34 / 475 | 307 | 4.3, 18.1 | 79 | 7,928 | 0.3 |
| | `5c152d4` | 20 / 53 | 25 / 55 | 103 | 3.7, 17.7 | 130 | 0 | 0.3 |
| | New | 21 / 61 | 33 / 178 | 114 | 4.2, 18.2 | 77 | 0 | 0.4 |
| | `5c152d4` | 25 / 74 | 31 / 77 | 122 | 3.9, 17.4 | 130 | 0 | 0.6 |
| | New | 17 / 43 | 22 / 59 | 57 | 4.3, 18.1 | 78 | 0 | 0.2 |
| Rate 14 | `5c152d4` | 34 / 115 | 45 / 130 | 249 | 3.2, 13.8 | 127 | 0 | 0.3 |
| | New | 27 / 69 | 100 / 475 | 375 | 3.5, 13.9 | 75 | 186,754 | 0.4 |
| Deployed | `5c152d4` | 19 / 60 | 22 / 64 | 67 | 19, 43, 154 | 163 | 0 | 0.3 |
| | New | 19 / 40 | 23 / 45 | 55 | 22, 46, 166 | 114 | 0 | 0.6 |
| | `5c152d4` | 20 / 51 | 23 / 54 | 60 | 20, 44, 159 | 164 | 0 | 0.3 |
| | New | 19 / 56 | 19 / 55 | 62 | 22, 46, 170 | 116 | 0 | 0.0 |
| Rate 20 | New | 68 / 432 | 537 / 4,096 | 4,014 | 3.1, 11.5 | 84 | 3,538,533 | 0.1 |
| | `5c152d4` | 69 / 1,892 | 81 / 1,147 | 1,204 | 2.8, 10.7 | 124 | 751,969 | 0.1 |
| Rate 10, just after a restart | `127b4e1` | 22 / 58 | 51 / 179 | 140 | 4.1, 17.3 | 77 | 0 | 0.8 |
| Rate 14, profiled | `127b4e1` | 33 / 108 | 116 / 639 | 561 | 3.4, 13.7 | 77 | 150,745 | 0.8 |
| Rate 10 | `5c152d4` | 19 / 53 | 37 / 186 | 82 | 4.3, 16.9 | 130 | 0 | 0.2 |
| | `127b4e1` | 20 / 82 | 17 / 46 | 98 | 4.4, 17.8 | 83 | 0 | 0.0 |
| Rate 14, profiled | `5c152d4` | 26 / 88 | 44 / 167 | 129 | 3.5, 14.0 | 129 | 0 | 0.1 |
| Rate 10 | `127b4e1` | 19 / 49 | 19 / 46 | 86 | 4.4, 18.1 | 79 | 0 | 0.1 |
| Rate 20 | `127b4e1` | 74 / 586 | 113 / 565 | 590 | 2.9, 11.2 | 80 | 858,113 | 0.0 |
| Rate 3, three zones | `127b4e1` | 13 / 29 | 14 / 28 | 42 | 9.2, 37.7 | 89 | 0 | 0.0 |
| Rate 14 | `127b4e1` | 34 / 117 | 31 / 238 | 222 | 3.6, 14.2 | 80 | 0 | 0.0 |

**Replicas send 40% fewer bytes and the reads' tail is shorter, but writes are slower from rate 10 on, and replicas use about 10% more CPU.** That describes `5665d86`.
`127b4e1` had the fastest writes while its leader had no steal, and was still slow while it had 0.8 of a core. These runs therefore do not separate the cache's gain from the machine's.

Single runs of `127b4e1`, without `5c152d4` beside them:

- **Zones.** No follower sent a byte to another zone's proxies. The leader sent them 2 MB/s, 3% of all bytes to proxies.
- **Rate 10 with `--machines` lost 116 leases**, with a read p99 of 4 s. These hosts have no proxy of their own, so nothing limits what they send into a saturated network. `206f3ca` lost none in one run.
- **Unexplained: 600,000 workers did not start.** Process 0 needed 102 s for its watches and leases, while its rack proxy kept leaving upstreams as unresponsive or slow. Not all processes had reached the start barrier
  after 3.5 minutes, and their logs were not kept. On `3fe1256`, with 200 MB and other machines, that step took 50 s and the run completed. `broadcast` was to follow, and did not run.

## One slow machine

Aggregated at rate 3, one run per build, with each fault for 7 s. Each figure is the worst load machine's p99 in the worst second. Between faults that p99 was usually 20-50 in the new build's run,
and 35-90 in that of `5c152d4`, whose leader had more steal.

| Fault | New: read, lock, watch | `5c152d4` | New leader after; `5c152d4` kept its leader |
|---|---|---|---|
| A follower loses 3% | 66, 34, 232 | 647, 103, 664 | |
| It sends 50 ms late | 67, 36, 93 | 220, 70, 365 | |
| It has 100 Mbit/s | 74, 34, 56 | 226, 134, 303 | |
| It has 0.8 of a core | 67, 69, 114 | 309, 137, 183 | |
| It is frozen for 8 s | 66, 31, 207 | 737, 89, 766 | |
| The leader sends 50 ms late | 175, 659, 692 | 129, 174, 183 | 1.2 s |
| It loses 3% | 81, 639, 643 | 215, 651, 350 | 1.6 s |
| It has 0.8 of a core | 165, 1,196, 1,229 | 2,621, 2,343, 2,556; 5,833 refusals | 1.2 s |
| It has 100 Mbit/s | 958, 1,794, 1,630; 40,917 refusals | 6,947, 6,455, 6,783; 3.4 million refused or dropped | 1.3 s |

With a slow leader, the new build's locks were normal from the fourth second at the latest, and those of `5c152d4` were slow throughout. Reads stayed at 55-85 while the former leader lacked CPU or bandwidth.

| One trial | `127b4e1` | `5c152d4` |
|---|---|---|
| The leader is cut off for 12 s at rate 7 | Gap of 694 ms, no failure. Locks 901 for a second at its return, and 249 ten seconds later | Gap of 1,643 ms, 47,659 refusals. Reads 900-1,000 for 3 s, from 7 s after its return |
| Five of 60 rack proxies are stopped for 150 of every 200 ms, for 10 s; deployed, scale 0.5 | Reads 39-99 in all seconds but one of 169 | Not run |

The new builds changed the leader once without a fault, in about 25 minutes: two seconds into a run at rate 7, when followers measured 46-55 ms to it and 3 ms among themselves.
Locks took 1 s, and 13,598 requests were refused. No overload run changed the leader.

## Overload

`burst` with etcd's Go client, a deadline of 2 s and one retry; one run each. The burst is a multiple of *that build's* closed loop, so `5c152d4` was often offered more.
Cells are the closed loop and the burst's goodput in thousands per second; sessions lost; seconds until normal, of 6 observed. Quotas have a period of 20 ms unless stated.

| Bottleneck | Burst | New | `5c152d4` |
|---|---|---|---|
| One rack proxy with 10% of a core; 76 hosts, 760 workers | 3x, 60 s | 9.7, 22.7; 0; 1 | 49.7, 0.5; 760; never |
| Three with 2% per 50 ms; 45 hosts, 900 workers | 3x, 25 s | 9.4, 15.6; 0; 5 | 15.8, 0.4; 815; never |
| One rack proxy's link, 20 Mbit/s; 76 hosts | 10x, 60 s | 14.9, 11.4; 0; never | 14.3, 0.1; 752; never |
| The same, 50 Mbit/s, 87 hosts, on `9368448` and other machines | 3x, 14 s | 40.3, 40.4; 0; 3 | 39.3, 5.0; 55; never |
| Replicas with 30% per 100 ms, behind 15 hosts and 15 racks | 3x, 25 s | 63.8, 170; 0; 1 | 74.5, 159; 0; never |
| The same with 10% | 3x, 60 s | 17.0, 35.6; 0; never | 33.9, 16.0; 0; never |
| Replicas with 25%, 300 direct workers. etcd: 1.2, 0.03; 300; never | 3x, 60 s | 48.9, 41.0; 0; 3 | 48.0, 68.0; 565; never |
| The same with 10%, and without `GOMAXPROCS=2` | 3x, 25 s | 5.2, 2.8; **213**; never | 3.7, 5.6; 197; never |

| `bulk` through 30 host proxies, 12 s | New: MB/s; p99 of small gets, puts | `5c152d4` |
|---|---|---|
| 120 writers | 47; 45, 234 | 9.6; 477, 1,622 |
| 960 writers | 49; 47, 274 | 0.4; both time out |

- **The p99 of admitted requests is 1-2 s**, against a target of 250 ms. A proxy queues a call until its deadline is near.
- **A rack proxy with a small quota serves less than half of what `5c152d4` served before it collapsed**: 22,700 against 49,700. With 20% of a core, `206f3ca` served 104,000 against 119,000. The cause was not profiled.
- Bulk writes follow the leader's link. On other machines, earlier builds reached 56, 57 and 92 MB/s with 120 writers.

## What runs of the unfinished builds found

| Build | Finding |
|---|---|
| `0d13b12`, `206f3ca` | At rate 10, stalls of a few hundred ms became 74,000-592,000 refusals, where `5c152d4` had none |
| `25fd814`, `206f3ca` | The start of rate 10 replaced the leader in three of three runs |
| `25fd814` | Proxies stayed on a follower that lost 3%. A leader's delay of 50 ms caused 13,000 refusals |
| About `206f3ca` | A host proxy panicked when it had lost every upstream on a saturated link |
| `3fe1256`, `a166d8b` | 600,000 workers had a watch p99 of 465 ms. In `broadcast` the replicas sent 455 MB/s, and the p99 was 15 s |

Not measured on the finished build: any run over 136 s, memory over time, `--skew 0` (108 B per request on `25fd814`), a killed or frozen leader between machines, a rebuild, and etcd with a slow leader.

## After the second pass: `9c3c0c4`

Of 65 VMs, a 9 s load showed steal of 0 to 1.8 cores. The best 35 had the rates, and the next 22 the overload rows. A VM with over a core of steal sets the fleet's p99 by itself: on unselected VMs,
`49e6138` had a read p99 of 62 and 72 ms at rate 10, and of 569 deployed, where most machines had 18-50 and those around two slow ones 400-700. Runs lasted 10-12 s and alternated.

| Load | Build | Read | Lock | Watch p99 | µs: replicas, rack | Bytes | Refused or dropped |
|---|---|---|---|---|---|---|---|
| Rate 10 | New | 13 / 31, 33, 37 | 18 / 37, 39, 40 | 54, 54, 60 | 2.8-3.0, 15.8-16.5 | 69 | 0 |
| | `5c152d4` | 14 / 45, 35, 40 | 20 / 52, 45, 56 | 60, 62, 68 | 3.3-3.5, 16.5-16.8 | 130 | 0 |
| Rate 14 | New | 18 / 50 | 24 / 49 | 85 | 2.5, 12.5 | 69 | 0 |
| | `5c152d4` | 21 / 52 | 38 / 87 | 86 | 2.8, 13.3 | 128 | 0 |
| Rate 20 | New | 45 / 272, 289, 243 | 64 / 293, 220, 255 | 336, 299, 256 | 2.0-2.3, 9.5-9.9 | 68 | 244,000, 367,000, 122,000 |
| | `5c152d4` | 45 / 430, 299, 193 | 99 / 1,458, 1,131, 406 | 1,499, 1,098, 404 | 2.1-2.4, 10.2 | 125 | 145,000, 2,300, 2,000 |
| Deployed | New | 18 / 44 | 21 / 46 | 57 | 14, 28 | 99 | 0 |
| | `5c152d4` | 19 / 46 | 22 / 45 | 57 | 14, 28 | 157 | 0 |

- **The rack proxy's gain in [isolation](proxy-cpu.md), from 17 to 11 µs, did not appear here.** The cause is unknown. With `--cores 2`, `49e6138` used 13.7 instead of 16.2.
- At rate 20 the leader's VM lost about 2 cores to steal in each run. The guess that 130 MB/s fills a link was wrong for these VMs: `5c152d4` sent 224.
- The idle echo's p99 was 84 to 106 ms before three runs, and 12 before another, which made the generator report them as inside the objective. The manual uses the usual 7-8.
- The population's slow start was the creation of 30,000 users, four at a time per replica. Moves of feeds were a wrong guess. It then ran on `2f5463d`, as did `--skew 0`, `broadcast`, the rack proxy's CPU row and the last two of `bulk`.
- A first `broadcast` ran with one load machine's link still limited to 20 Mbit/s. The streams behind it did not catch up, and failed the completeness check. It was repeated.
- **Three leader transfers had no fault.** Each fell in the setup of a run after the population's, in which every generator process grants a permission to the role of all 30,000 users.
  Such a change takes 104 ms of apply per 10,000 holders (`BenchmarkAuthChanges`), so 30 of them probably stalled it for seconds. No follower suspected the leader. This is not fixed, and was not reproduced alone.

| Overload; offered and served in thousands per second, sessions lost | New, 60 s | `5c152d4`, 20 s |
|---|---|---|
| Link of 20 Mbit/s | 150, 16.1, 0 | 150, 0.4, 600 |
| Rack proxy with 20% | 135, 68.5, 0 | 254, 17.1, 0. Its closed loop reaches 84.6, against 44.9 |
| Replicas with 10%, direct | 40.9, 20.1, 0 | 20.6, 2.8, 300 |
| `bulk`, 120 and 960 writers, MB/s | 57, and 30 to 54 | 8.7 and 1.2 |

Tiny quotas, on one VM each with `558da75` and periods of 100 ms: a rack proxy at 2% served 127 and 159% of its closed loop, and replicas at 3% and 5% behind proxies 123 and 217%. None lost a session.
Their p99 was 0.4 to 2 s before the burst as well, and none was normal within 5 s after it.

The manual's slow-machine rows are from earlier builds of that day: the followers and the leader's loss and CPU from before the rule that [a slow machine is no overload](flow-control.md#a-slow-machine-is-no-overload), and the others from `2993172`.
Its zone figure and etcd's rates are those of the first pass. A power loss of all five replicas with 200 MB, under a saturated generator, stopped writes for 3 s, with no violation or lost lease.
