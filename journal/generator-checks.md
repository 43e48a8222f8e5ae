# The generator set its own p99

The first attempt blamed the deliveries, and is below. [The real causes](#the-real-causes) were the heap and that attempt's checker thread, which is deleted.

**Problem.** `fleet`'s global put delivers one event to every worker at once. A shard read and checked all of them on the thread that sends its requests.
At scale 1 with `--client batch` on two shards, the read p99 was 20.5 ms and the send lag 17.7. Without that put they were 2.5 and 1.2.

All runs are against one replica of 0.4 on three cores, direct with TLS and auth, with two shards on three more cores. The machine had a load average of 15 to 35, so single runs vary widely.

- **A:** `fleet --client batch --data-scale 0.01`, 10 s. A shard has 30,000 workers, eight times as many as with 16 shards.
- **B:** `--scale 0.125 --rate 10`, 5 s, with 10 connections per shard. That is a shard's load at rate 10 with 16 shards and five replicas.

## Profile

A delivery cost the shard about 1.2 µs: 0.4 in HTTP/2 (two cache misses, for the stream table and the stream), 0.15 for the shard's mutex, clock and stream, and 0.65 for decoding and checks.
With the checks skipped altogether, A's read p99 was 5.2 ms in one run. That bounds what any move of them can gain.

## Change

1. **The content of equal messages is checked once.** A shard keeps the last message of each watch ID, and compares bytes. The first copy is decoded and its checksum verified.
   Its revision is published at once, so a read that is sent next is checked against it, as before.
2. **A checker thread per shard follows each watcher:** range, order, versions, lock history and the histogram. It gets a batch every 5 ms. The shard takes the arrival time, so the checker's delay is in no latency.
3. **A pacer that is behind flushes 128 requests together**, not 16. It sends as many between two polls as before.

A delivery now costs the shard 0.8 µs and the checker 0.1. The requests, connections and streams are unchanged.

The p99s in ms, in alternating runs:

| | A: read | A: send lag | B: read | B: send lag | Generator cores |
|---|---|---|---|---|---|
| Before | 30.0, 29.2, 34.6 | 17.0, 25.9, 29.7 | 5.5, 5.7, 6.1 | 4.0, 4.1, 4.3 | 2.01 |
| 1 and 2 | 2.1, 15.8, 6.7 | 0.7, 8.6, 4.9 | 15.5, 3.2, 4.3 | 2.9, 1.7, 2.0 | 2.06 |
| 3 alone | 25.9, 24.2, 84.5 | 16.5, 21.2, 27.3 | 105, 4.5, 6.2 | 62, 3.2, 3.4 | 2.01 |
| All | 38.1, 6.5, 13.9 | 9.3, 3.8, 8.5 | 3.2, 4.3, 3.3 | 1.3, 2.0, 1.5 | 2.06 |

1 and 2 were not measured apart. 3 gains a fifth of B's send lag at best, and stays because it made the loop simpler. A shard polls, so it always shows as one core.
At `--rate 20`, B saturates at 690,000 to 840,000 requests a second in all four variants. So a shard's capacity is about 380,000, and rate 10 needs 215,000 from each of 16.

## What failed

- **Sending for as long as the last poll took.** A's send lag fell from 16.6 to 1.9 ms, but its read p99 went from 19.6 to 24.2: the responses waited behind the events in the socket instead.
  It would have charged the generator's delay to the server, and hidden it from `send_lag`.
- **A fast path for long varints** in the decoder: 150-171 ns per response against 157-187, of about 3,000 per request.
- **Deferring whole messages** was rejected unbuilt. The generator would learn a delivered revision late, which weakens `stale_read`.
- The guess that the checks are most of the burst was wrong. They were about half, and the rest cannot leave the thread that owns the connection.

## What remains

A shard still spends 0.8 µs per worker on each global put, and responses on the same connection wait for that: 3 ms with 16 shards, 24 ms with two.
Connections of their own for the watches would remove it, but the server would then see another load.

## On 32 cores

`fleet --client batch --data-scale 0.1 --duration 10s`, each release with its own generator, alternating. The host withheld CPU in most runs. The p99s are in ms.

| | Read, 0.4 | Read, 0.5 | Send lag, 0.4 | Send lag, 0.5 |
|---|---|---|---|---|
| Rate 1 | 27, 13, 4.4 | 6.4, 11, 5.0 | 2.9, 2.7, 0.4 | 1.0, 2.5, 0.6 |
| Rate 5 | 28, 221, 27 | 29, 38, 29 | 14, 200, 12 | 15, 23, 12 |

These runs show no gain beyond their noise, and at rate 5 the generator still sets the p99. Reading the deliveries, which stayed on the sending threads, is the next thing to move.

## The real causes

That conclusion was wrong too, as the roofline shows. With 16 shards the global put costs each 3,750 × 0.8 µs = 3 ms, five times a second. That cannot make a p99 of 12 ms.
So each phase of a shard's loop was timed, with its page faults and context switches ([the patch](experiments/generator-stalls.patch)). No long iteration had many deliveries.

1. **Page faults.** On a few cores, each iteration above 4 ms had exactly one fault: the first touch of a huge page, 5 ms on a virtual machine. The heap grows throughout the load, because the collector is suspended.
2. **Collections.** With `--client batch` it grows by 60 to 85 bytes per request: 16 MiB of dictionary for each of 160 streams, and 400 bytes per numbered write. It doubled within seconds, which ended the suspension.
3. **The checker thread.** A shard passes through the Go scheduler every 7 ms. About 1,000 of these yields in 10 s took over 0.7 ms, against almost none without the checker.
   The likely mechanism: the checker that the shard has just woken takes its thread, and the thread that should take over the shard waits behind another polling shard.

Now the heap is made resident before the load, with room for the expected growth, and the shard checks its own deliveries again. Equal messages are still decoded once.

`run-local --topology direct -- fleet --client batch --data-scale 0.1` on a quiet 32-core machine, 7 or 8 s, with the timers compiled in. The first two rows alternated; the others are single runs. Send lag p99 in ms:

| | Rate 5 | Rate 10 |
|---|---|---|
| Before | 31 (1.4 cores of steal), 12.9, 9.9 | 721, 130, 108 |
| The heap is resident up to the next collection | 11.2, 7.1, 9.6 | 76, 78, 84 |
| And no collection (H) | 2.1 | |
| H, other threads kept off the shards' cores (C) | 1.3 | 95 |
| H, `runtime.goyield` instead of `Gosched` (Y) | 1.2 | |
| H, C and Y | 0.72 | 83, 10.5 |
| H, C, no checker | 0.48 | |
| H, no checker; a later build without the timers, 6 s | 1.3, 1.3 | 80 |
| H, Y, no checker | | 6.9 |
| H, C, Y, no checker | 0.32 | 11.3 |

C and Y were first left out, on the guess that the checker had caused most of what they cure. The row without them disproved that, so all four are kept.
Y applies to every loop, and C to `fleet --client batch` without a scenario. The last row was not repeated on the final build.

**The floor.** At rate 10 a shard has 215,000 requests and 170,000 deliveries a second. Sending costs it about 1 µs, and a response or a delivery about as much, with the system calls.
That is 60% of its core, so the rate is sustained, without a dropped request. What remains of the send lag comes from polls of 1.2 ms, in which a shard reads a backlog of 256 KiB.
The replicas then use 13 of their 15 cores and answer in bursts. At rate 5 the read p99 is still 17 to 21 ms, whatever the send lag.

**The connections are unchanged.** A proxy opens its feed on its first data connection, beside batch streams, so watches on connections of their own would not be its load.
Sending in the middle of a poll was not built: it would move the delay from `send_lag` to the responses.
