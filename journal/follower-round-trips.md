# Round trips and packets between replicas

## Problem

With five voters, a follower's read took two round trips between replicas: to the leader, and the leader's round. At low load
it also waited for the previous request and the previous round. Between machines, the replicas were also limited by packets:
the leader sent 20,000 to 25,000 a second at the fleet's load.

## Overlapped reads

The follower asks the leader for the read index and other voters for their term at the same time.

| Choice | Alternative, and why not |
|---|---|
| Ask only as many voters as a majority needs: one of three | Asking all triples the extra packets. With a request at every wake-up, each answer would also cause further requests |
| The leader still runs its round, and whichever ends first confirms | Without it a frozen voter needs a timeout. Losing that race is also the signal to ask another voter |
| The leader offers an index only if its membership is committed and the follower has saved it | The draft sent the voters in every answer |
| A new request or round may start 200 µs after an unanswered one | One in flight adds half a round trip on average |

Loopback, direct topology, mutual TLS and auth, five replicas on ten cores of a shared machine, three alternating runs; median and range.
The overlap and the 200 µs rule were measured together here.

| `get` | Before | After |
|---|---|---|
| 1 client, requests/s | 1,606 (1,352-1,633) | 1,764 (1,477-1,846) |
| 500 clients, requests/s | 410,000 (358,000-466,000) | 514,000 (467,000-532,000) |
| 500 clients, p99 ms | 4.1 (3.1-4.7) | 2.7 (2.5-3.1) |
| 500 clients, server µs per request | 12.4 | 12.1 |

Wrong guess: the three extra messages were expected to cost throughput on loopback.

## Pacing

It was [removed later](network-latency.md#raft-pacing).

A token bucket per link allows four sends per measured round trip, with a burst that lets a lone request through. It is off
below a round trip of 1 ms. The first threshold was 0.6 ms, which a loaded loopback reaches: 500 writers and 500 readers
each lost 3-4%, within the range of the runs.

Each change alone: network namespaces joined by a TUN relay that adds 2 ms per round trip, plaintext, as root, 3,000 requests/s,
three alternating runs on a shared machine. The relay's own delay was not measured.

| | Pacing only | Overlap only | Both |
|---|---|---|---|
| Read p50, direct, ms | 8.4, 10.0, 8.6 | 5.0, 5.8, 5.2 | 7.0, 5.9, 5.7 |
| Read p50, two proxy tiers, ms | 10.9, 14.3, 12.2 | 9.1, 10.5, 9.2 | 10.2, 9.9, 8.9 |
| Write p50, direct, ms | 9.6, 11.5, 11.8 | 8.5, 11.6, 8.8 | 11.0, 9.9, 8.9 |
| Leader's packets in the write run, thousands | 21, 19, 21 | 40, 30, 38 | 21, 23, 23 |

Pacing costs a read about 0.7 ms where packets are not the limit. In return, the packet rate no longer grows with the load.

With 2.5 ms, one proxy, 30,000 reads/s and 34,000 writes/s, a follower's barrier takes 3.7 ms at the median: 0.17 ms until
the consensus step, 3.45 ms until confirmed, and 0.02 ms until applied. The leader's own takes 3.6 ms. The client sees 9.0 to 9.5 ms.

[Letting an offer skip the leader's bucket](experiments/unpaced-read-offers.patch) took the barrier to 3.5 ms and the client to 8.3-8.7 ms
in three runs. It was dropped, because with sparse reads the simulated leader then sent over five messages per round trip.

## A write on a follower: not changed

It takes two round trips and a sync: to the leader, to the followers, their acknowledgements, and the commit index back. If the leader
and one other voter reported their syncs straight to the proposer, it would take one and a half. That was not built. It adds
messages for every batch to a path that packets limit, and proxies send writes to the leader, where they take one.
