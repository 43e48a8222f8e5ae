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
- **`endurance`** [collapsed after the leader's freeze](renewal-collapse.md). Before any fault, 22 of 48 seconds were bad: apply was 60% busy, and each rack proxy moved its 12,000 subscriptions to another replica every 5 to 10 s.

## After the changes

They are [speculative reads](speculative-reads.md), [the renewals' retries and the expiry heap](renewal-collapse.md), and [the feed's own upstream](endurance.md#large-feeds-moved-with-the-reads).
The hosts were busier than in the first runs. `broadcast` ran at `43f82a6f` on 60 unselected load machines. The others ran at `2e207a13`, on the 35 of those 65 machines that had lost the least, which did not last.
Deployed hosts list two rack proxies, as the manual advises. Each load machine ran, with the flags of `internal/bench/doc.go` for several machines:

```sh
quorate-bench fleet --topology deployed --machines ... --rack-machines 2 --shards 2 --duration 120s
quorate-bench fleet --topology aggregated --rate 10 --shards 3 --rack-proxy 'bin/quorate --cores 3' --duration 120s
quorate-bench broadcast --topology deployed --machines ... --rack-machines 2 --shards 2 --duration 30s
quorate-bench endurance --shards 3 --duration 30m --fault-command ...
```

The replicas' machines injected their faults by the clock, at the workload's times.

| | Deployed `fleet`, 120 s | Aggregated, rate 10, 120 s | `broadcast`, 30 s | `endurance`, 30 min |
|---|---|---|---|---|
| Limit, with a barrier | 13.1 / 70 | 6.4 / 25 | 12.6 / 55 | 10.6 / 52 |
| The objective's p99 for it | 32 | 33 | 250 | 250 in each second |
| Read; a delivery in `broadcast` | 19 / 338 | 16 / 268 | 85 / 8,913 | 17 / 371 |
| Write | 27 / 377 | 19 / 274 | 23 / 2,720 | 26 / 510 |
| Refused or dropped | 0.2% | 1.9% | 0 | 1.4% |
| p99 of the median machine; at 90%; the last | 54; 404; 2,998 | 64; 289; 860 | 2,294; 3,785; 12,780 | 191; 408; 1,548 |
| Replicas, %: computing; kernel; idle; withheld | 7; 18; 68; 7 | 21; 23; 50; 7 | 6; 18; 62; 14 | 19; 24; 46; 11 |
| Load machines, likewise | 19; 31; 33; 17 | 33; 31; 27; 9 | 14; 24; 45; 17 | 23; 23; 42; 13 |
| Replicas' disks busy, % | 32 | 53 | 45 | 43 |
| Cores of 8 that the last machine lost | 2.7 | 4.4 | 3.3 | 5.1 |

**`endurance`** ([plot](endurance.svg)) had 1,773 bad seconds, no violation, and replicas that stayed at 5.2 GiB. One load machine is 3% of the requests, so its stalls alone make a second bad.

| Load machines | Bad seconds of their own | Leases lost |
|---|---|---|
| The best; the median | 122; 171 | 0 |
| One that lost 5 cores for the last 7 minutes | 508 | 98,853, all in those minutes |
| One that lost 5.1 cores on average | 1,730 | 163,455 |

On a load machine without steal, 97 seconds had a p99 above 250 ms. Four followed the leader's freeze, three the stalled disk, and none the proxies' restart or the backup.
46 fell in two minutes in which replicas lost 2.2 to 3.6 cores, and 17 in one in which two lost over 2. The leader changed four times without a fault of a replica.
The destroyed replica was rebuilt in 35 s; in an earlier run it had not finished after 72. The check that the lost hosts' leases expire failed for up to 4,614, probably in a starved generator.

**`broadcast`.** Seven machines that lost 2.3 to 3.8 cores fell behind, and their hosts' writes took 3 s on the connections that carry their events.
A delivery counts from its write's scheduled time, so those writes gave every machine a p99 of 2.2 s. The machines that kept up had a median of 71 to 155 ms, of which up to 50 are the pause between rounds.

### Other runs

All are single runs of `43f82a6f` on unselected machines, of 20 to 40 s.

| Run | Limit | Read | p99 of the median machine; the last | Finding |
|---|---|---|---|---|
| Deployed, one rack proxy per host | 16.9 / 72 | 20 / 561 | 107; 3,768 | The best machine had 7 / 14 |
| Two rack proxies | 17.2 / 58 | 18 / 326 | 51; 2,130 | Hosts leave a slow rack proxy, but not their own machine |
| The same on 60 load machines | 26.0 / 109 | 19 / 457 | 54; 4,620 | More machines include a worse one |
| Aggregated, rate 1 | 9.4 / 31 | 9.5 / 50 | 23; 106 | The median reaches the limit, which counts a barrier. Writes took 17 ms instead of 13; the leader's added packets may be the cause |
| Rate 10; on 60 load machines | 11.5 / 40; 16.4 / 59 | 24 / 338; 28 / 238 | 77; 827 and 108; 1,065 | A machine that loses 1.3 cores can no longer serve its 113,000 requests a second |
| Deployed; rate 10, with an idle-priority spinner on every core | 18.6 / 70; 10.1 / 61 | 33 / 254; 50 / 274 | 91; 1,163 and 234; 524 | Wrong guess: that the steal is the wake-up of halted cores. It halved, and the medians doubled |
| `herd` of 60,000 through both tiers | | Lists after 5.0 s at the median, and 25 s at most | | All finished, after 36,000 timeouts |

## What stands in the way

- **The machines.** The bare path's p99 is above the objective in every deployed run, and the overall p99 is that of the one to three machines whose cores were withheld. A verdict needs dedicated machines.
- **At rate 10 the median is 2.5 times its limit,** also on machines without steal, where a rack proxy uses 2 of its 3 cores. That is the product's part, and it was [traced later](rack-proxy-stages.md) on one rack.
- **A host's writes share a connection with its events.** A connection of their own would confine a starved host's delay to its own watchers. That guess was [mostly wrong](calls-behind-events.md).
- **A rack proxy that is starved for minutes loses leases,** because [the generator moves its hosts back and forth](starved-proxy.md).

## Release 0.5

**Questions.** Do [the pause of events during a confirmation](calls-behind-events.md) and [the earlier start of a rack proxy's calls](rack-proxy-stages.md) remove the product's part above at full size?
What are the release's figures on machines that were not selected? The cluster is again five replicas and 30 load machines.

The build is `81b5c8d6`, and the commands are those above. Each column is one run. The hosts were busier again, and the leader's machine lost 1.6 to 2.3 cores during both `fleet` runs.

| | Deployed `fleet`, 120 s | Aggregated, rate 10, 120 s | `broadcast`, 30 s | `endurance`, 30 min |
|---|---|---|---|---|
| Limit, with a barrier | 18.2 / 77 | 12.2 / 55 | 16.3 / 105 | 15.3 / 55 |
| The objective's p99 for it | 38 | 48 | 250 | 250 in each second |
| Read; a delivery in `broadcast` | 22 / 504 | 35 / 377 | 6,095 / 29,884 | 21 / 279 |
| Write | 32 / 582 | 40 / 498 | 651 / 5,112 | 28 / 340 |
| Refused, failed or dropped | 0.2% | 2.6% | 3.0% | 0.3% |
| p99 of the median machine; at 90%; the last | 86; 418; 2,687 | 303; 492; 643 | 14,156; 31,326; 32,113 | 151; 338; 762 |
| Replicas, %: computing; kernel; idle; withheld | 8; 20; 57; 15 | 22; 18; 41; 18 | 8; 14; 65; 12 | 19; 23; 39; 19 |
| Load machines, likewise | 21; 32; 30; 17 | 33; 28; 29; 10 | 29; 41; 15; 15 | 23; 23; 39; 16 |
| Replicas' disks busy, % | 40 | 52 | 40 | 48 |
| Cores of 8 that the last machine lost | 4.4 | 3.2 | 5.1 | 3.9 |

**The proxies alone.** Those of `c64b2df4` and the new ones alternated before the same replicas, twice each.

| | `c64b2df4` | New |
|---|---|---|
| `broadcast` on 60 load machines: write p99 | 3,080; 3,064 | 1,212; 1,122 |
| Delivery p99 of the median machine | 2,572; 2,589 | 791; 729 |
| Of all deliveries | 14,025; 11,141 | 13,959; 10,551 |
| Rate 10 for 20 s: read | 23 / 362; 29 / 446 | 20 / 504; 40 / 330 |
| Refusals, in millions | 4.4; 3.3 | 2.4; 2.3 |

- **A starved machine now delays the others' deliveries by a third as much.** Its own watchers lag as before, and they set the overall p99.
- **On 30 machines, which `broadcast` saturates, the result is worse than the first table's:** a median of 6.1 s against 3.2, and 7,060 watches were cut off.
  These machines lost three times as much CPU time, and the pause of events costs a saturated host a quarter of its deliveries. The two causes were not separated.
- **The rack proxy's gain at rate 10 does not show here.** Runs of one build differ by more than the builds do.
- **`endurance` ([plot](endurance-0.5.svg)) lost no lease and no lock,** although two load machines lost about four cores on average; the worst had lost five in the earlier run. All seven faults took effect.
  It had 1,600 bad seconds, 150 of them before the first fault. The best load machine had 93 of its own, the median one 137, and the last 1,537.
  The last one's watches fell over 25 s behind, and 357,413 were cut off with an error; all other machines had 16.
  The destroyed replica was verified after 17 s, with a snapshot of 2.9 GiB, and the backup took 93 s.
  The leader changed once without a fault.
- **Rates.** The deployed `fleet` served 342,000 requests/s. `broadcast` made 0.79 billion deliveries/s on 30 load machines, and 1.17 billion on 60, where the new proxies' delivery p50 was 93 and 111, and the last machine's p99 12,714 and 20,316. In `endurance` a replica used at most 2.2 cores on average, and 5.4 GiB.
- **`herd`:** all 60,000 had their list after 22.5 s, and half after 5.0 s, with 33,908 timeouts. 113 calls ended with a stream reset.

What stands in the way is still the machines: the bare path's p99 exceeds the objective of both `fleet` rows. Below that, a host proxy's cost per delivery limits `broadcast`.
