# The write path at ten times the load

Figures are from a shared 32-core AMD EPYC VM, on cores that nothing else in the guest used. The disk and the host were shared.
A range in parentheses is that of three alternating runs.

## Roofline

| Resource | Need | Limit |
|---|---|---|
| The leader's link at 440,000 writes/s | 90 B per command, four copies: 1.27 Gbit/s | 2 Gbit/s, shared with its responses |
| Each WAL at that rate | 40 MB/s, and the snapshots about as much | 290 MB/s |
| Apply, one thread, at that rate | 2.6 µs per command in a profile between machines | 2.3 µs |
| Apply at 750,000 conditional writes/s | 1.6 µs | 1.33 µs |
| The read barrier's mutex at 3M reads/s | One acquisition per batch message or 64 reads | It did not appear in a profile of 3.1M reads/s on one replica, and was left alone |

## Groups

Each proposal took one mutex and was copied under it. Each result took its poller's mutex on the apply thread. Now a poller builds a group,
and admission is one comparison and an append under the lock. The consensus stage owns the pending proposals and matches them when they *commit*,
so apply shares no list with it. Saturating renewals on one of three replicas went from 1.06M to 1.83M a second (one run each; the new build had other changes too).

A group is submitted after the poller has parsed its input, so a cancellation in the same socket is seen first. The first version
missed one that was over 256 KiB behind its request, because the poller flushed in between. A connection that was idle for 100 ms now gets a turn of up to 1 MiB.
A group that waited for a leader is checked again.

## Refusing the heaviest client

A client's limit on the *total* pending cost rises by an eighth of the capacity for each halving of its own. A threshold proportional to the free space
was rejected by arithmetic: 16 clients that arrive one after another each take half of what is left. Clients are charged only above an eighth of the
capacity, so the usual path touches no map. Large commands wait outside the log beyond 6 MiB, where small ones overtake them.

A client with 200 small transactions a second beside each load; three replicas, one run each:

| Load | Refused before → after, of about 810 | p99 before → after, ms |
|---|---|---|
| 32 connections that put 1 MiB | 274 → 0 | 164 → 63 |
| One connection with 64 such puts | 212 → 0 | 154 → 89 |
| 500 connections with 100,000 renewals outstanding | 119 → 0 | 98 → 68 |

## Compression

Blocks of a `fleet` log with a user per host, per command:

| Codec | Ratio at 1 / 10 / 64 KiB | Encoding at 10 KiB | Decoding |
|---|---|---|---|
| **S2** | 1.75 / 1.95 / 2.08 | 125 ns | 49 ns |
| S2, better | 1.76 / 2.04 / 2.20 | 246 ns | 52 ns |
| zstd, fastest | 1.81 / 2.24 / 2.42 | 757 ns | 110 ns |

That takes the leader's log traffic to 0.65 Gbit/s. zstd would take a third of the consensus thread. Much of the rest is random: lease IDs, session secrets and values.

## Apply

`txn --client batch --value-size 16 --clients 8000`, direct with TLS and auth, three replicas of three cores, in the first 5 s of a cluster. Each row adds to the one before.

| Change | Thousand requests/s |
|---|---|
| Groups and compression | 414 (380-416) |
| Apply gets a core of its own from 160,000 commands/s | 535 (499-563) |
| The version chains of 16 keys are prefetched in lockstep | 607 (545-630) |
| One decoding serves the prefetch and the execution | 617 (552-627); within the noise, though the profile lost a 7% item |

The first row's limit was a wrong assumption: apply shared its core with consensus and storage, while two pollers idled.
After 22 s, with a full history to reclaim, the last build did 561,000 (one run).

Under `fleet`, three Go map lookups (user, caller ID, lease) took over a quarter of apply. An index that can be prefetched replaced them.
At 216,000 writes/s on one replica, apply went from 2.26 to 1.94 µs per command (one profile each). That is half of the expected gain:
the misses overlap only within one level of pointers.

What remains is flat. Decompression and decoding are 17% of apply, and reclamation 12%. A decoding thread was not built: it could gain at most that 17%,
less the misses on structures that another core wrote. Reclamation changes the indexes, which have one writer.

## Result

Three alternating runs of `237f258` and `ba4179e` on a machine that ran nothing else, in thousand requests/s. The first two runs had 1.7 to 4.3 cores of steal.

| Load | Before | After |
|---|---|---|
| `txn --value-size 16 --clients 8000`, five replicas on 15 cores, direct, plaintext, 6 s; 7% of the compares fail | 375, 379, 418 | 636, 676, 698 |
| The same as numbered writes over the batch protocol, with TLS and auth | | 446, 473, 493 |
| `get --client batch`, one replica on 2 cores, direct with TLS and auth, 3 s | | 973, 978, 996 |
| The same on 16 cores, of which it used 9, while the generator used 12 to 14 of its 16 | | 5,120, 6,442, 6,780 |

The target of 750,000 is missed.

## Cycles at light load

Each peer message costs tens of microseconds of system time on each side, and at light load nearly every request has its own. Long cycles
([patch](experiments/light-load-cycle.patch)) share them. Five replicas on ten cores, direct with TLS and auth, one run each with 0.1 to 0.5 core of steal:

| `fleet --scale 0.02`, stock client | Cores | Read p50, ms | Lock p50 / p99 | Cores at scale 0.1 |
|---|---|---|---|---|
| **No cycle** | 3.1 | 0.66 | 1.5 / 6.7 | 6.3 |
| 400 µs | 2.6 | 1.3 | 2.4 / 8.4 | 4.6 |
| 800 µs | 2.0 | 1.9 | 2.8 / 8.0 | 4.1 |
| etcd 3.7.4 | 6.0 | 4.3 | 4.3 / 18.6 | saturated |

A third of etcd's CPU costs three times the median read latency, and slows every client that waits for each answer. It saves 0.2 core
on each of five mostly idle machines. Latency was kept.

## The leader's pollers behind proxies

At rate 14 between machines they took 14.7 s of a 10 s profile for writes, twice as much as apply. With 30 to 100 ms of commands in flight, everything that a command touched had left the cache.

| Seconds | Cause | Now |
|---|---|---|
| 4.4 | A pooled object per command, and results that apply's core had written | The group holds its commands by value, and prefetches them and the results |
| 2.0 | Two maps of charges, at admission and at the refund | One sender's consecutive charges touch no map. A worker is charged only once its proxy holds 1/32 of the capacity, or nears its share |
| 1.2 | Each caller's resolution, certificate and token | Bursts of 64 |

They were measured [only together](apply-time.md#after-bursts).

At rate 20 the leader then refused at least 117,000 writes. A conditional one counted as 1.5 KiB, so 30 proxies could have 36,000 pending, or 110 ms, while their windows tolerate a queue of about that length.
A small write now counts as 512 B. The cost is that one client can queue 49,000 of them. That change was not measured between machines.

## Changes of users

Creating 30,000 users between machines took 45 to 60 s. Wrong guess: that apply was linear in their number. The log had 3.7 changes per entry, because a replica still allowed only four pending ones,
a limit from the time when each cloned all users. Changes now count by the bytes that they process. In namespaces with a round trip of 5 ms, 30 generators created about 560 users a second before and 870 after, one run each.
Each user also takes a TLS handshake, and all processes shared 14 cores.
