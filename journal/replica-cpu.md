# The replicas' CPU and the read tail of `fleet`

## Problem

Direct `fleet` at scale 1 took 40 µs per request, and had a read p99 of 6 to 17 ms against an objective of 5.

[`fleet.sh`](experiments/replica-cpu/fleet.sh) makes one run and sorts a kernel profile by loop. [A patch](experiments/replica-cpu/variants.patch) has the variants and the traces.
Unless stated, figures are from quiet 32-core machines of AMD's family 25, with five replicas on 15 cores, TLS and auth, 40 MB of records and runs of 5 s.
Each table is from one machine. The replicas ran without the privilege to raise their loops' priority.

## One executor

Unary and batched calls had separate code for validation, admission, identification, evaluation and held writes. They now share `service/executor`.
The unary reads of one flush form one batch, with one pinned revision. A request is a struct with two branches and not an interface, because an argument
of an interface's method escapes to the heap. Before and after, at 1.7 to 2 cores of steal: 38.3 and 38.3 µs per request.

## Work or polling

Cores of `1a5c2a9d` at 344,000 requests/s:

| Loop | All | `sendto` | `recvfrom` | TLS | Other user code | `epoll_wait` and sleeps |
|---|---|---|---|---|---|---|
| Pollers | 9.1 | 2.3 | 1.35 | 0.8 | 4.1 | 0.25 |
| Writer loop | 2.0 | 1.4 | | 0.25 | 0.2 | 0.02 |
| Consensus | 1.35 | 0.45 | 0.1 | 0.1 | 0.4 | 0.2 |
| Storage, apply, the runtime | 1.4 | | | | | |

Polling is about 1.5 of the 40 µs. The rest is work: the clients' sockets take 14.5 µs in the kernel, TLS 3, and the pollers' own code 12. That code has no function above 2% of the
profile. On a machine of family 26, one replica with a fifth of the load took 24 to 26 µs with the same build.

## What the slowest reads wait for

| Cause | Evidence |
|---|---|
| The global put, each second | The pollers are 85 to 90% busy without it. Its 6,000 deliveries per poller add about 20% for 30 ms, so responses queue. With no steal, 12 of 38,101 barriers took over 3 ms while each second's p99 was 5 to 8 ms |
| The writer loop | When it wakes, it preempts consensus on their shared core, and keeps the core until its queue is empty. Up to 40 consensus steps a second took over 1 ms |
| The collector | A mark of 35 ms gave pollers a third to a half of their cores, and that second a p99 of 15 ms. Most runs of 6 s have one second of 15 to 30 ms |
| The disk | With 2 GB, all five replicas applied nothing for up to 87 ms at a time, for 0.35 s, about 3 s into the run. That alone is 1% of the writes of 35 s. The cause was not found; the snapshot of the bulk load is the suspect |
| Not the generator, apply or late timers | The send lag's p99 was 0.1 to 0.5 ms. Slow barriers waited 0.1 ms for apply. Without steal, a poller overslept by 1 ms at most twice in 4 s |

## Changes

µs per request, and the read p99 of the whole run in ms. A single collection decides a p99 of so short a run.

| Change | Before | After |
|---|---|---|
| A certificate keeps its user; the HPACK table and TLS settings are prefetched; a quiet link's `TCP_INFO` is read every 250 ms instead of 50 | 40.0, 40.5, 39.8; p99 8.4, 16.6, 14.1 | 38.8, 39.7, 38.8; p99 16.5, 8.6, 8.4 |
| A consensus cycle of 500 µs instead of 240, measured alone | 37.3, 37.7, 38.0 | 35.5, 35.3, 36.6 |
| No term queries, as the bound for spacing a follower's read requests | 36.1, 36.0, 35.7 | 34.3, 33.5, 33.3, but 0.3 to 1 ms more at the median |
| `runtime.goyield` instead of `Gosched`: cores in the scheduler | 0.22 to 0.27 | 0.06, in one profile. Within the noise end to end |
| The writer loop's queue holds 32 and starts at iterations of 250 µs, instead of 128 and 400. Responses that waited 2.5 ms, in 4 s | 62,956; 1,648 | 8,854; 764 |
| The writer loop yields its core after each write. Consensus steps over 1 ms, in 4 s | 279, 183, 153; read p50 3.07, 2.67, 2.40 | 58, 7, 5; read p50 2.88, 2.25, 1.88, for about 1 µs more |
| Apply takes a core of its own only if it is as busy as the pollers. `--client batch --rate 5`, read p50 | 6.1, 4.9, 4.7; p99 21, 16, 13; 10.7 cores | 4.3, 3.0, 2.5; p99 21, 17, 13; 12.3 to 13.8 cores |

- A longer cycle first saved nothing in consensus. Each term query woke a follower, whose step sent its own next query, so the followers ran at 200 µs whatever the leader did.
  A paced follower now makes one request per cycle.
- At rate 5, apply used 0.28 of a core, which kept the placement of the bulk load: consensus and storage ran on the pollers' cores while the third core was 70% idle.
  The p99 of a second without a collection fell from 12 to 16 ms to 4 to 10. The cores rose because shorter iterations make smaller batches.
- Not measured alone: prefetching a range in one call, one more level of prefetching for deliveries, one clock read instead of two for each write, and ending a TLS read after its only record.
  The last removes half of the allocations of `crypto/tls`, which were two thirds of all.

## What failed

| Variant | Result |
|---|---|
| Pollers every 400 µs instead of 150 | 12% less CPU on the faster machine. On saturated pollers, 36.1, 36.0, 35.7 against 35.5, 35.3, 36.6, and up to 0.9 ms more at the median |
| The writer loop only from iterations of 1.5 ms, or never | 1 to 2 µs less, a watch p99 of 52 to 57 ms, and no better read p99 |
| All read responses in each iteration, instead of a quarter | Read p50 2.88, 2.25, 1.88 against 2.16, 1.93, 1.78 |
| A time slice of 2 ms for the writer loop, instead of the yield | 225, 236 and 66 slow consensus steps |
| Threads without a loop kept off the pollers' cores | Connections failed over during the start, and the p99 was 29 ms |
| A cycle of 750 µs | 37.3, 36.2, 34.6 against 36.8, 38.6, 37.0, with 0.2 ms more at the median in the quiet round. The cycle is 600 µs, which lighter open-loop loads already had |

The guess that the writer loop caused the 40 µs, by moving connections between caches, was wrong: it costs about 1 µs.

Not built: a TLS record layer of our own (about 5% by the profile), and a lower priority for the collector's threads. A loop that moves to such a thread could not raise it again.

## Light load and queued locks

At scale 0.02 the replicas took 3.05 to 3.2 cores with a read p99 of 1.2 ms: consensus 1.3, pollers 0.76, storage 0.32. Sends to clients alone are 0.3 core, and the peers' sends, receives and waits 0.75.
A follower's read needs four messages between idle cores. Only pacing removes those, and it raises the p99, so 1.5 cores with no worse p99 was not attempted. [light-load](light-load.md) has the trade.

`queued-locks --locks 8000 --waiters 7 --hold 100ms` took 101 µs per grant: pollers 48, apply 30 on three replicas, consensus and storage 15.
A grant is two calls and the creation and cancellation of a watch, which takes a third of the pollers' time. No change aimed at it.

## Result

`1a5c2a9d` and `c78faed5` alternately, on one machine, with the same generator. The new build has other changes too. The first run of `1a5c2a9d` in each row with two
was disturbed by the hypervisor. Latencies are p50 / p99 in ms.

| | `1a5c2a9d` | New |
|---|---|---|
| Scale 1, 2 GB: read | 3.0 / 37 (20 s, 0.6 core of steal) | 1.85 / 4.2 and 1.96 / 6.2 (60 s each) |
| Write p99; watch p99 | 741; 729 | 6.1 and 7.3; 35 and 38 |
| Objective | Missed | **Met once, missed once** |
| µs per request | 39.7 | 35.5, 36.7 |
| Scale 0.02: cores; read p99 | 2.77; 1.0 | 2.70; 1.0 |
| `--client batch --rate 5`, 40 MB, 4 s: read | 5.5 / 15.8 | 2.9 / 8.6 |
| Rate 10: read | Not run | 17 / 130, with a send lag of 73 |
| Queued locks, µs per grant | | 95 |
| `put --value-size 16`, thousands a second, 2 s | 250, 409 | 390, 362 |
| `txn --client batch --clients 20000` | 435, 634 | 640, 575 |
| `get` | 535, 987 | 984, 903 |
| `put --value-size 65536` | 3.5, 4.9 | 4.5, 5.0 |

The last four rows are too few and too short to exclude a loss of up to 11%.

A plaintext TCP echo with the same connections and rate took 18.4 µs on that machine. TLS adds 3, and Raft, the WAL and apply about 5.5. So 28 µs would leave about 1 µs for
HTTP/2, reads and watches there, which now take about 9. The seconds of 10 to 35 ms decide whether a run meets the objective: 3 in the first run and 11 in the second.
In traced runs such a second had a collection or a pause of the disk.
