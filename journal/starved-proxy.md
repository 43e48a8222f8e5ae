# A starved rack proxy lost the leases of hosts that moved

## Problem

In [`endurance` between machines](where-the-time-goes.md), a load machine that lost 5 of its 8 cores lost 98,853 leases. Its hosts reconnected 25,862 times, and their handshakes timed out.

[`starve.sh`](experiments/reconnect-storm/starve.sh) runs that load with 20,000 workers through two rack proxies of one core, and stops a proxy at random for a share of the time.
The replica, the generator and each proxy have a core of a busy machine. A proxy needs about 0.6 cores. Every figure below is a single run.

## The loop

**Starvation alone does not start it.** With 20, 11 and 6% of a core, beside busy loops, no host reconnected, and the p99 of renewals was 0.3, 1.0 and 2.1 s.
At 6%, two runs lost 22 and 29 leases. Those whose history was printed were mostly just granted, so their streams probably waited at the stream limit.

1. The generator finds a proxy frozen when its own probe is unanswered for 2 s. It then cancels the streams of all that proxy's hosts, *before* they have another connection.
2. The other proxies are on the same machine. One gets 250 handshakes, 20,000 streams and 40,000 watches at once.
3. Its round over the sockets now takes over 2 s, so it is found frozen too, although it answers renewals. All hosts move back.

The full run's log shows those moves, several hundred hosts at a time, every 3 to 10 s. With one pause of 3 s and then 15% of a core, the script had 629 reconnections, 517 handshake timeouts and 5,238 lost leases.

Step 1 is the generator's policy. etcd's Go client never leaves a slow server, and [the packages](client-failover.md) and host proxies move only to a connection that has already answered.
The policy was left as it is, because it belongs to the workload. `--failover-timeout 0` turns it off.

Step 2 had a cause in the proxy. During a burst a poll reads sockets for 300 µs, so that small requests overtake. The watch shard ran between all those polls, for as long as the poll had taken including its pauses.
So the watches of the first hosts took up to three times the CPU time of reading, while the first renewals of the others were unread for 6 s.

## Variants

- **Long polls:** once a socket has waited 100 ms for its turn, the polls of a burst have their usual length.
- **Short queues:** meanwhile the creation, catch-up and removal of watches get only the basic quantum. Live events keep their share.
- **No idle time:** a handshake that was paused [leaves its core idle](handshake-burst.md), which protects a consensus that a proxy does not have.

The proxies have 15% of a core for 10 s, with pauses of 40 ms on average. In "Death" one is killed, and `--failover-timeout` is 0. In "Pause" one stops for 3 s, and the generator moves as it likes.
Leases are lost of the 10,000 that move. An asterisk marks a run in which the generator moved the hosts again.

| Variant | Death: leases lost | Renewals, p99 in s | Pause: leases lost |
|---|---|---|---|
| `c64b2df4` | 938, 1,270, 659 | 6.2, 6.2, 5.9 | 226, 5,020\*, 1,286 |
| **Long polls and short queues** | 39, 0 | 4.4, 3.8 | 329, 889, 111 |
| No idle time | 0 | 3.9 | 10,058\*, 15,394\*, with pauses of 100 ms for 15 s |
| No idle time, long polls | 0 | 4.1 | |
| No idle time, short queues | 0, 1,478, 0 | 2.3, 6.1, 3.5 | 2,210\*, 8,693\* |
| All three | 0, 0 | 1.8, 3.1 | 0, 17, 3,439\* |

The first two were kept, and only together: long polls lengthen the shard's quantum, and short queues still run between every two sockets. Neither was run without another change.
The cost is that the moved watches return later while the starvation lasts: after 6 to 8 s at the median, instead of 3 to 5.

The final build gained less. In two alternating pairs of "Death", `c64b2df4` lost 0 and 930 leases with a p99 of 4.9 and 6.1 s, and the final build 0 and 237 with 4.2 and 5.7 s.
While the machine had 2 to 5 cores of steal, it lost 563 and 476 in "Death" and 4,623 in "Pause", with no run of `c64b2df4` beside them. So the change raises the threshold a little, and the known issue remains.

**Wrong guess:** that the handshakes were the problem, because they timed out. Removing the idle time ends their timeouts and is best after a death.
But then all first inputs arrive at once, the probe waits behind them, and step 3 follows in most runs. It was not kept.

Holding back live events too made no clear difference.

## Replicas

Short queues and no idle time were also run on replicas, with 600,000 direct workers on 32 cores ([`storm.sh`](experiments/reconnect-storm/storm.sh)). They showed no gain, so only a proxy with one core has the change.

| Fault | `c64b2df4`: leases lost; watches, max | With both |
|---|---|---|
| All restart, and serve after 5.1 and 4.3 s | 30,226; 14.9 s | 66,583; 24.9 s |
| A death, and the survivors run 85% of the time | 0; 2.5 s, with 2,334 hosts on the dead replica | 0; 12.9 s, with about 9,000 |
| The same, with steal | Unfinished after 75 s, with about 2.4 cores | 218,188; 35 s, with 1.5 |

The deaths are not comparable, because the dead replica's share of the hosts varies fourfold. Both deaths in the last column have the loop above: the generator moved hosts off living replicas.

## With longer leases

The same two cases with the [extension of leases](leases-under-overload.md), alternately on a busy host that is faster than the one above. Leases lost, and the longest renewal in seconds:

| Build | Death | Pause |
|---|---|---|
| `afa18316` | 0, 0, 244; 5.8, 4.4, 7.7 | 0, 1,071, 430; 6.8, 8.8, 8.1 |
| `51bd4a04` | 0, 0, 0; 6.7, 4.8, 5.0 | 0, 0, 0; 5.8, 9.6, 8.0 |

Renewals are as late as before, and no longer cost the lease. [Repeated renewals](repeated-renewals.md) are now merged too.

## Not built

- **Merging the repeated renewals of a lease.** A repeat cannot use the answer of one that was sent before it arrived. So it would wait for that answer, and on a slow disk take two commits instead of one.
  Holding only a third request halves the gain. The generator repeats no renewal, so none of the runs above would change.
- **Deferring expiry after a restart** needs a new entry and a mark in each lease. It would keep the leases of the first row, and the jobs of holders that chose to be suspended.

**Tests.** reactor: `OverdueInputLengthensPollsOfBurst`, `BackloggedSocketThatHasItsTurnsIsNotOverdue`. watch: `OverdueInputLimitsQueuesButNotLiveEvents`.
