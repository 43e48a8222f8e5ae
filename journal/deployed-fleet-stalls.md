# Where the deployed fleet's time goes, and its stalls

**Problem.** `run-local --topology deployed -- fleet --scale 0.1` had a read p99 of 17 to 39 ms against 5. [one-core-rack](one-core-rack.md) and [rack-proxy-stages](rack-proxy-stages.md) had not found why.
Latencies are in ms. *Steal* is the cores that the hypervisor withheld. [trace.py](experiments/proxy-stalls/trace.py) makes the profiles.

## The table

`c677ac27`, which has the fixes of 0.6 and no change for speed. The AMD column has six runs of 30 s, and the Intel column one of 20 s with a profile of 4 s.

| | AMD EPYC | Intel Xeon, family 6 model 207 |
|---|---|---|
| Read p50 / p99; steal | 2.0-3.1 / 17-39; at most 0.23 | 0.8 / 21; 1.05 |
| The limit of a read: four hops of a TCP echo | About 0.3 / 2, from [the echo's 0.08 / 0.9 per hop](where-the-time-goes-one-machine.md#the-table); not measured here | |
| µs per request: rack proxy; host proxy | 66-70; 180-205 | 36; 103 |
| Their limits, from [the relay and the packets](one-core-rack.md#result) | 32; 118-132 | Not measured |
| Use of the 16 shared cores: host proxies; generator; rack proxies; idle | 6.4; 3.6; 2.3; 3.7 | 3.6; 3.1; 1.2; 8.1 |
| A rack proxy: sending; receiving; polls and scheduler; computing, with TLS | | 37%; 6%; 11%; 46% |
| A host proxy: the same | | 16%; 6%; 29%; 49% |
| Why the slowest were slowest | For 100 to 150 ms about every 5 s, the host proxies use 35 to 45% more CPU time and the shared cores are full. The rack proxies then get less than usual | |

**Wrong guess: the rack proxy's capacity alone.** On Intel it uses 0.4 of its core, and the p99 was as bad. The same stalls appear there with two rack proxies, all proxies and the generator on eight cores,
and three replicas on three. That layout is called *small* below.

- A trace of the scheduler showed 310 wake-ups a second in each host proxy. They waited for a core 2.3 times as long as they ran, and preempted the rack proxies 3,700 times a second.
- In the busiest intervals, the host proxies' deliveries took 4.6 times their usual time, and their probes 6 to 15 times. No collection of a host proxy appeared.

So there are two steps. An event for all hosts, such as the global put, left the rack proxy in one burst. That woke 300 processes, which made 6,000 socket writes and took the cores of the rack proxies.
Reads were then late, and each host added lateness checks and probes of its standby. On its own machine a rack proxy has the first step too: 100 sends of 25 µs ahead of all responses.

## Decision

A one-core proxy that [paces its clients](one-core-rack.md#what-a-request-cost) writes small feed updates a few at a time, between its polls, so that the longest queue takes 25 ms.
Updates for a connection that is still waiting share its packet. Replies, gaps, revocations, grants, marks and updates above 1 KiB do not wait. Neither does anything under light or closed-loop load.

An earlier delay of these updates waited for the next response on the same connection, and gained nothing. It moved a burst without spreading it, and ended when [feeds got connections of their own](calls-behind-events.md).

| Read p99, and steal | Before | After |
|---|---|---|
| Small, 12 s, one run each; spread over 30, 20 and 30 ms, the last two with other variants | 8.2 (0) | 1.5, 1.6, 1.7 (0) |
| Small, earlier runs beside a busy neighbor, with 20 or 30 ms | 17.9 (0), 459 (0.85) | 78 (0.63), 157 (2.9), 10.9 (0.21), 17.8 (0.4) |
| Small, later runs of 10 to 40 s with 20 ms | | 61, 5.7, 4.3, 17 (at most 0.09); 96 (0.47), 328 (0.81) |
| AMD, 25 s, alternating, with equal seeds | 18.4 (0.58), 24.7 (0.05), 33.8 (0.51) | 6.5 (0.34), 34 (0.53), 25.5 (0.10) |
| The median second of those | 9, 8, 14 | 5, 7, 10 |
| AMD, 20 s, a later machine | | 3.9 (0.05), 8.8 (0.07), 95 (6.9) |

**The gain is in the ordinary second. Stalls of 30 to 100 ms are rarer, but remain.** [figures-0.6](figures-0.6.md) has the runs of 60 s.

**Cost.** Under that load an event reaches a worker about 9 ms later at the median: 19 instead of 10. Its p99 is 31 to 33 in runs without a stall, against 18 to 25. The CPU time per request did not change.

## What failed

| Variant | Result |
|---|---|
| [Probes of the standby from 25 ms of silence instead of 5, and one lateness check per threshold instead of four](experiments/proxy-stalls/fewer-probes.patch) | 15.9, 5.4 and 24.6 in the alternating runs above, so no gain that they resolve. With it, seed 28 of the proxy simulator exceeded its 3 s, in the way of [a known issue](read-order.md#the-rate-in-3000-seeds), and no other of 500. Without it none did. Not kept |
| No hedging at all, as the bound of that | 5.5 and 5.9 against 4.0 and 7.5 in the small layout; 4.8 against 6.8 in one pair on AMD |
| [The upstream read only with the clients](experiments/proxy-stalls/paced-upstream.patch) | A rack proxy takes 66 µs instead of 71, and a read 1.9 / 4.4 instead of 1.7 / 3.9 |
| Clients every 900 µs instead of 600; both | 66 µs and 1.9 / 7.1; 62 µs and 2.4 / 14.8. One quiet run each. Eight of these twelve runs had 4 to 7 cores of steal |
| Time slices of 100 µs for rack proxies; of 20 ms | 16.6 and 11.3 in the small layout; 19.2 on AMD |
| `SCHED_BATCH` for host proxies, so that they preempt no rack proxy | 6.4 and 3.2 in the small layout. On a real host it would let workers delay their proxy |
| A generator that yields or sleeps instead of polling | 6.6 and 6.4; 5.6 and 7.1. It [now sleeps](generator-cost.md), which halves its CPU time on Intel and saves a fifth on AMD |
| No rebalancing | 2 µs less in a rack proxy, and the same stalls |

Not built: a host proxy that waits in its own `epoll` call. That would save about a sixth of its time, but either holds its only processor against all other goroutines, or wakes the runtime's monitor thread at every return.

## What stands in the way

- **40 and 160 µs are met on Intel and missed on AMD, by the same program.** On AMD a packet to a sleeping process costs its sender 25 µs, over half of it to wake the receiver's virtual core, and a request needs about 1.4 packets.
  Fewer packets to the replicas save at most 9 µs, and cost the tail more than they gain.
- **The tail on AMD.** A rack proxy needs 0.8 of a core, and the 16 shared cores are three quarters full. Any loss of CPU time starts a backlog that takes tens of milliseconds to clear.
  A collection is one such loss: on Intel, one of a rack proxy took 85 ms and 29 ms of CPU time. Which stalls it starts was not traced.
- **Separate machines** would show the tiers without shared cores. Earlier runs there were [bound by the network and by steal](where-the-time-goes.md), so none was made.
