# Watch dispatch

A replica has 12,000 streams with 48,000 watches on 600 connections. It sees 20,000 changes/s and makes about
60,000 deliveries/s, on three cores that also serve 70,000 requests/s. A socket write costs 10-20 µs, so one write per
delivery would take a core. A replica's death sends all its watchers to the others at once.

All figures are from a 32-vCPU AMD EPYC VM that other jobs shared, with five replicas of three cores each.
Compare only figures of the same table.

The first sections describe the first engine. [Shards](#shards) replaced its goroutine and its pacing, and [pages](watch-catch-up.md) its cohorts.

## Structure

One goroutine owns every watcher. Apply posts one signal, and I/O goroutines post requests. The model test therefore
drives the real code with simulated time, and checks each response against a list of all events.

A watcher's cursor is implicit: the position of its cohort, unless its group holds unsent events. An idle watcher is
never touched, and is never reported compacted while its stream is open. `go test -bench Dispatch ./internal/watch`, without sockets:

| Streams | Deliveries per event | ns per event |
|---|---|---|
| 120 | 0.02 | 254 |
| 12,000 | 1.7 | 2,443 |
| 60,000 | 8.7 | 11,237 |

The cost follows the deliveries, about 1.3 µs each. The profile puts it in the first access to the watcher and its stream.

## Catch-up

The first plan was one scan of the history per range. A reconnect storm has about 10,000 distinct ranges, so that would
read the history 10,000 times; it was dropped before it was built. Lagging watchers instead form cohorts by position, each with its
own range index. A cohort that reaches the next one merges with it. Steps alternate between an ascending scan, which merges
everything, and the newest cohort, so that a watcher ten revisions behind does not wait for a scan of millions.

| Measurement | Result |
|---|---|
| `fleet --scenario reconnect`: 30,000 streams, under full load | All caught up in 0.40 s |
| `-bench Resume`: 30,000 streams on one hub, up to 40,000 revisions behind | 0.64 s |
| The same, up to 1,000,000 revisions behind (2.2 million deliveries) | 5.2 s |
| `watch-catch-up`, one 3 s run each | 19.7 million events/s; etcd 3.7.4: 0.48 million |

The third row is the known weakness. A step reads 4,096 events, which rarely hit one lock twice, so nearly every
delivery is a response of its own. Larger steps would coalesce, but delay live watchers.

## Compaction at the current revision

With cursors, `Compact(current)` can overtake a dispatcher that is a millisecond behind, and would cut off every live
watcher. etcd cannot have this race, because apply itself notifies. The hub therefore holds a store view at its
position, which keeps later events readable. The view must also be replaced after a compaction without a new revision, or
an idle replica never frees the memory; the first version missed that.

## Saving socket writes

**Coalescing rounds** was the obvious plan, and does little for `fleet` on paper: lock events go to random connections, about 45/s to
each, so a 5 ms round merges a tenth of them. But each connection is written 115 times a second for responses anyway.
Above 10,000 sends/s the hub now queues small responses and **defers its own flush** by 12 ms; most leave with another write.
Below that rate nothing is deferred, and the Lock service's streams never are. `fleet --data-scale 0.02`, alternating:

| | Read p99, ms | Watch p50, ms | Replica CPU per request, µs |
|---|---|---|---|
| Deferred | 21.8, 26.9, 21.9 | 11.8, 14.1 | 30.2, 31.3, 30.9 |
| Immediate | 28.0, 40.4, 33.8 | 7.0, 9.6 | 30.6, 32.3, 31.6 |

The CPU gain, 2%, is smaller than the estimate of 12%. The generator was near saturation in these runs, and fewer packets help it too,
so part of the latency gain may be the generator's.

**An interval per group** (40 µs per watcher, more for bulk data, at most 25 ms) coalesces a busy range without delaying others.
`broadcast --streams-per-host 1 --feed zstd`, one run each:

| | Cores of five replicas | Generator cores | Watch p99, ms |
|---|---|---|---|
| With intervals | 6.86 | 4.16 | 44 |
| Without | 8.25 | 5.54 | 27 |

The same writes with only 20 watchers take about 6.0 cores, so the intervals remove about 60% of the fan-out's cost.

**Queueing a whole fan-out before the first write** was a mistake for large responses. 600 uncompressed responses of 26 KB gave a
watch p99 of 141 and 342 ms and up to 601 MiB of RSS. Flushing every 512 KiB gives 40-42 ms and 186 MiB. Twenty streams on one connection also
filled its buffer with unflushed bytes and looked stalled, so the hub now flushes before it treats a stream as blocked.

**Spreading the writes of a fan-out** over up to 18 ms was expected to shorten the tail of other requests. It did not:
write p99 was 10.5 and 11.8 ms with it, 10.6 and 10.2 ms without, and the watch p99 rose by 4 ms. It is kept as
`experiments/watch-spread-flushes.patch`. The hub only yields the processor, every 32 writes or 256 sends.

## Cut-offs

A stalled watcher leaves its group and keeps only a cursor. In `fleet --rate 0.5 --scenario stalled-streams`, all 600 stalled streams received
their resync error and no other stream did. With all 600 on one replica (`--rate 0.03`, a stall timeout of 3 s), its peak RSS was 321 MiB against 306.

A revoked permission ends the whole stream with `Unavailable`. A cancellation with a reason reaches a Go application as a silent
close. After `Unavailable` the client creates its watches again, and the forbidden one is refused with the right error.

## A resync below the reported progress

The model test failed once in CI-sized runs: a stalled watcher was cut off at revision 23 after a progress response for 28. Its cursor was
taken from the group's first held event, which it had already received ahead of the group. No event was lost, but a client would have
resumed further back than it needed to. The cursor is now the first held event that the watcher lacks. 35,000 further schedules passed.

## Shards

Behind 45 proxies on separate machines, events were 18 s late at four times the fleet's load, because one goroutine did all the work.
Now each poller has a shard, and each shard scans the new events itself. One dispatcher that hands matches to the pollers would scan once, but needs a
queue per poller and one more wake-up per event; it was not built. The repeated scan took 0.3 core of an 8-core replica at that load.

Unless stated otherwise, the figures are from an idle 32-core AMD EPYC VM, direct, with mutual TLS and auth, three alternating runs.

| One replica, million deliveries/s at saturation | 2 cores (1 poller) | 16 cores (12 pollers) |
|---|---|---|
| `broadcast`, 100 and 800 hosts | 13.9, 15.3, 17.4 | 170, 177, 199 |
| `watch-catch-up` | 3.3, 3.6, 4.1 | 26.7, 27.9, 29.9 (the generator is saturated) |

About 80% of a poller's time there is encryption and system calls. The first engine wrote from a second thread, so on 2 cores it was faster:
19.4 and 4.3 million, in one run on another machine.

| `fleet --read-factor 0.5`, stall timeout 8 s | Watch p99, ms | Read p99, ms | Largest RSS, MiB |
|---|---|---|---|
| Undisturbed | 28.3, 27.1, 27.5 | 7.1, 6.1, 5.9 | 534, 559, 542 |
| 600 stalled streams, all cut off | 28.5, 27.4, 28.8 | 5.6, 6.8, 7.1 | 552, 552, 546 |

One machine cannot generate `--rate 4` at full scale. At `--scale 0.2 --rate 4 --read-factor 0.02`, through four rack proxies to three replicas on 14 cores, with the
leader killed, the watch p99 of the whole run was 31, 29 and 31 ms. It was 59-66 ms in the second of the kill and 27-30 ms in the next. Each run had one
later second at 61-65 ms, whose cause was not found.

### What went wrong

- **A cliff at 64 KiB.** A scan stopped once a group had 64 KiB, which is just above what a stream accepts at once. Every watcher of a busy range went to catch-up,
  at its own position: 4.9 million deliveries/s. Stopping at 32 KiB, and ending pages at aligned revisions so that cursors meet, gave 14 million. The two were not measured apart.
- **One pacing rule for everything.** Rounds of 10 ms were to replace the intervals per group, the spreading of large groups and the delayed flush. Against the first engine the direct
  fleet's read p50 rose from 1.5-2.1 to 2.0-2.3 ms, and its CPU by 3%. The delayed flush came back, with rounds of 2 ms.
- **A fixed cost per turn** gives watches a share that shrinks as the poller gets busier. Saturated rack proxies delivered 2 s late while writes took 0.1-0.6 s. A turn now lasts about as long as
  the shard waited for it. On one overloaded proxy the watch p99 exceeded the write p99 by 82, 172 and 278 ms before, and by 82, 45 and 57 ms after.
- **A scan's cost counted events, not matches.** 100,000 overlapping ranges and one transaction of 1,600 puts blocked a poller for 12 s. An event that matches more than 64 groups now moves them
  to catch-up, where streams take turns. A limit on overlaps at creation was rejected: one client's ranges would get another's refused.
- **Lateness counted from creation** cut off a watcher at 89 of 96 large events on a busy machine. Restarting the timeout when such a watcher halves its lag
  cut it off at 75 of 96: the large events were all in the older half of the revisions. The timeout now restarts at each new minimum of the lag.

## The scan at ten times the load

Behind 40 rack proxies at `--rate 10`, shards took 19% of a replica's CPU time: 10% for four scans of every event, and 8% for zstd.

- **Compression** ran at 100 MB/s on bytes that one proxy read, to save about 1 ns per byte of encryption and sending. It now runs only for
  events that several feeds share, and for a feed that was blocked in the last minute. S2 was rejected on paper: it still costs more than it saves.
- **Matching** followed seven pointers for each hit, each a cache miss. The scan now looks up 16 keys at a time in an open hash table, and decodes only the selected
  events. It remembers the uncovered range that most keys fall in, which saves the descent of the interval tree.
  `-bench FeedScan` went from 219 and 202 ns per event to 144 and 206 on an idle machine, and from 698 to 303 on a busy one.
- **One shard for all feeds** would scan once, but would put a fifth of a core and every resubscription on one poller. It was not built.

## Overlapping ranges

`go test ./test/watch -bench Overlapping`: 60,000 filtered watches of one client, and transactions of 1,600 puts that they all match. Longest delays in ms, one run in plaintext on an idle machine:

| | Direct: read; watch | Through a proxy: read; watch |
|---|---|---|
| A feed's ranges move to catch-up, and the proxy fetches each | 48; 24 | 138; 575 |
| Private intervals, and one pass over the tree to remove groups | 26; 23 | 67; 73 |

A feed needs each event once, so it needs no list of its matching ranges. An interval that overlaps eight others of its feed goes in a private tree, which answers in one descent.
That replaced the lagging ranges of feeds. What remains is the one turn that moves 60,000 watchers to catch-up.

## A large fan-out

A turn sends about 512 responses and then writes their connections. If a group's watchers are not in the order of their connections, 5,000 of them on 250 connections take
ten writes per connection. Such a group now uses the delayed flush, and takes one. Sorting the watchers would do the same without a delay, but stalls a turn.
On loopback, where packets are cheap, one rack's share of 600,000 workers showed only the cost: a p99 of 29-31 ms instead of 18 for the global put, and a read p99 of 2.0-2.1 instead of 2.3.
It stays because packets were the first limit [between machines](topologies.md#across-a-network).

## Two cores

One poller spent 75% of its core on encryption and system calls while the second core idled. Direct, with mutual TLS and auth:

| Million deliveries/s | Busy machine, one run | Idle machine, three runs of 2 s |
|---|---|---|
| `237f258` | | 25.5, 25.1, 23.3 |
| One poller | 15.4 | |
| Two pollers | 22.7 | 39.9, 37.9, 38.8, of 40 offered |
| 16 cores, one run | | 260 |

On the busy machine two pollers also gave 52% more gets and 20% more puts. That lowers every ratio of 16 cores to 2. A goroutine for bulk writes alone would have kept the ratios, and helped only watches.

## Moves

A stream follows its connection once it is idle. The new shard can be ahead, so watchers then catch up and a feed is [replayed](watch-catch-up.md#replay).
Moving only to a shard that is behind would need neither, but a busy shard is always the one behind. A stream with over 4,096 watches stays, because indexing them stalls both pollers. The gain was not measured.
