# Where the time goes between machines

**Questions that one machine cannot answer.** Does the user's fleet, with 3,000 host proxies, meet the objective on machines that were not selected for low steal?
Does ten times its load? What sets the tail of `broadcast`? Do a million workers survive `endurance`?
The host proxies alone need about 70 cores, so the smallest cluster is five replicas and 30 load machines of 8 cores.

## Method

The machines are VMs on shared hosts, not selected, and joined by a user-space tunnel that takes about 0.8 of a core of a busy machine. 2 GB, mutual TLS and auth; one run of each load.
[`sample.py`](experiments/machines/sample.py) runs on every machine. It records the kernel's counters each second, and times a bare TCP echo to each replica's machine ten times a second, *during* the load.

**The limit** is the sum of as many of those echoes, drawn independently, as the request needs round trips: two for an aggregated read or write, and three for a deployed one.
It charges nothing for computing or for the disk. Latencies are in ms, as p50 / p99. "Machines" are the load machines, ordered by their own p99.

## Before the changes: `94afbd5d`

| | Deployed `fleet`, 40 s | Aggregated, rate 1, 20 s | Aggregated, rate 10, 30 s | `broadcast`, 30 s | `endurance`, 8 min |
|---|---|---|---|---|---|
| Limit | 13.7 / 46 | 8.1 / 30 | 10.0 / 45 | 12.8 / 54 | 14.4 / 71 |
| The objective's p99 for it | 39 | 37 | 36 | 250 | 250 in each second |
| Read; a delivery in `broadcast` | 21 / 136 | 10.3 / 37 | 29 / 237 | 3,195 / 20,316 | 52 / 2,720 |
| Write | 26 / 157 | 12.9 / 34 | 28 / 251 | 1,090 / 3,801 | 82 / 22,938 |
| p99 of the median machine; at 90%; the last | 99; 241; 1,892 | 23; 92; 168 | 109; 214; 1,655 | 7,700; 19,100; 23,700 | 2,605; 3,310; 3,686 |
| Replicas, % of their cores: computing; kernel, mostly sending; idle; withheld by the hypervisor | 9; 22; 62; 8 | 9; 22; 60; 8 | 27; 22; 41; 10 | 7; 15; 66; 11 | 33; 20; 34; 12 |
| Load machines, likewise | 21; 33; 36; 10 | 11; 14; 70; 5 | 35; 30; 31; 5 | 32; 46; 17; 5 | 27; 21; 47; 4 |
| Replicas' disks busy, % | 45 | 51 | 60 | 48 | 41 |
| Why the last were last | Slower machines | A slower machine | A slower machine | More work than they have cores for, and then more bytes | A fault, and then a feedback loop |

- **The bare network's p99 exceeds the objective of both `fleet` rows.** The allowance comes from an idle echo, and a loaded tunnel is slower.
- **Deployed requests mostly wait for the network:** the limit is two thirds of the median. The six load machines that lost under 0.35 of a core, as did their rack proxy's, had a read p99 of 50 to 55 ms.
  The other 24 had 55 to 1,892. The last two shared one machine, whose own generator was up to 0.7 s late. Each host had one rack proxy, so it could not leave a slow one.
  Release 0.4 had 23 / 262 in the next run.
- **At rate 10** the last machine lost 2.1 cores, and its generator sent 811 ms late. Machines that lost none had 21-25 / 68-133.
- **`broadcast` saturates the load machines,** each of which runs 100 host proxies: 110 cores in all, for 59 GB/s to local sockets. A rack proxy whose hosts kept up sent 50 MB/s, and one whose hosts lagged up to 115. Writes share those connections.
- **`endurance`** [collapsed after the leader's freeze](renewal-collapse.md). Before any fault, 22 of 48 seconds were bad: apply was 60% busy, and each rack proxy moved its 44,000 subscriptions to another replica every 5 to 10 s.
