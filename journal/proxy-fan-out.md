# Fan-out through host proxies

20,000 changes/s to 60,000 streams are 1.2 billion deliveries/s. At the measured 53 B per event that is 64 GB/s,
and one core writes about 3.2 GB/s to sockets. All figures are from a 32-vCPU AMD EPYC VM that other jobs shared, over loopback,
with five replicas and `quorate-bench broadcast`.

## Direct against proxied

| Path | Streams served | Bytes from the replicas | Cores of five replicas | Watch p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| 20 feeds (nearly no fan-out), four runs | | | 5.9-6.4 | 31-35 | 6.1-11.1 |
| Direct, 100 hosts, one run | 2,000 | 2.1 GB/s | 6.7 | 42 | 13.1 |
| 3,000 plain feeds, three runs | 60,000 | 3.2 GB/s | 7.16, 7.07, 7.26 | 40, 42, 41 | 9.6, 11.4, 10.7 |
| 3,000 zstd feeds, three runs | 60,000 | 1.26 GB/s | 6.76, 7.02, 7.02 | 44, 39, 39 | 16.6, 9.7, 10.7 |

A feed is the upstream watch of one proxy; in these rows the generator plays the proxies and checks every event.

One replica sends 252 MB/s compressed in 24,000 writes/s, for about 0.2 core more than the first row. The floor at 10 µs per write is
0.24 core, so the fan-out is at the floor within the noise of the baseline. The write p99 is around the 10 ms objective, and missed it
in four of the last six runs; it did so once in four without fan-out.

Compression is done once per batch for all 600 feeds. It cuts the bytes 2.5 times, less than the prototype's 3.9; the workload's
values carry timestamps. On loopback it saves about 3% of replica CPU and costs a proxy about 0.004 core (5.53 against 5.08 cores for 100 proxies, one run
each). It is on by default for the network's sake: plain feeds need 5 Gbit/s per replica, compressed ones 2.

## The proxy's own cost

| Proxies | Forwarded writes/s each | Cores each | Largest RSS | Watch p99, ms |
|---|---|---|---|---|
| 10 | 2,000 | 0.215 | 38 MiB | 80 |
| 40 | 500 | 0.092 | 40 MiB | 81 |
| 100 | 200 | 0.055 | 41 MiB | 83 |

The line through these is 0.04 core plus 90 µs per call. At 3,000 hosts a proxy forwards 7 writes/s.

- The first version took 0.11 core with almost no calls: it woke for 200 upstream responses and made 1,000 local writes a second.
  Intervals that grow with a group's bytes, up to 25 ms upstream and 50 ms locally, were the fix. The cost is a p99 of 80 ms instead of 59.
- Decoding each event and encoding it again looked wasteful. It was about a tenth of that profile, and lets the proxy use the `watch` package unchanged.
- An idle proxy took 0.017 core, which is 50 cores for 3,000. The transport woke every 50 ms to scan its timers. With a sleep until the earliest timer,
  and the proxy's periodic work at 1 s, it takes 0.004. The two changes were not measured apart.

## Watches from old revisions

The design gave such a watch an upstream watch of its own. After a proxy restart all 20 workers resume at different revisions, and would keep
20 upstream watches for ever. Instead the shared watch always starts at the current revision, and older events are fetched in pages of 1 MiB by short-lived
watches. A slow worker that leaves the 4 MiB history uses the same path, so only the replica's compaction or the stall timeout cuts it off.

A progress request makes the replica send one feed's held events early. Compressing that slice, and later the remainder, would have cost more
than the shared batch at 600 requests/s, so slices are sent plain.

## Failover

Leaving a replica after a failed probe is wrong during an election: every probe fails then, and a closed connection turns waiting writes into
unknown outcomes. The proxy leaves only for a replica that passed a barrier while its own stayed silent for another 100 ms.

`fleet --scale 0.1` through 60 proxies, with the leader and then another replica frozen for 12 s each: no lease lost, no watch cut off,
no violation. The proxies left the leader after 1.15 s (the election) and the other replica after 0.62 s. 596 writes ended with an
unknown outcome. The watch p99.9 was 11.9 s, which fits those writes being committed from the frozen replica's socket buffers when it continued.

Random preference orders need no coordination: the 60 proxies started as 13, 12, 11, 11 and 13.

A proxy outlives its cluster. After a wipe it would have started new watches at the old, higher revision and stayed silent. Comparing cluster IDs
did not catch that, because the same flags give the same ID. The proxy now also takes a barrier on each new stream, and cuts its watchers off if the revision fell.

## Saturation

The audit saw a proxy switch replicas 22 times in a minute without a fault, at about 30,000 calls/s, and concluded that this was its capacity.
It was a congestion collapse. The poller read 128 KiB from each ready connection in turn, so with 300 workers the upstream connection had
one read in 301. Requests were accepted faster than responses were read. The probe's response waited behind up to 65,536 others, a new connection
to another replica had no backlog and answered first, and the switch sent every read again. More processors do not change that share.

The command is in [the manual](../docs/limits.md#overload). Old and new alternated, with a steal of at most 0.03 core:

| `--rate` | Version | Answered/s | Switches | Errors | Refusals | Watch p99, s |
|---|---|---|---|---|---|---|
| 3 | old | 39,000; 102,000; 18,000 | 12, 0, 13 | 522,000; 0; 712,000 | 0 | 1.1, 0.53, 2.5 |
| 3 | new | 103,000; 104,000; 102,000 | 0 | 0 | 0, 0, 665 | 0.10, 0.07, 0.25 |
| 12 | old | 640; 4,900; 440 | 5, 10, 5 | 2.4 to 3.0 million | 0 | 12.7, 12.2, 13.6 |
| 12 | new | 164,000; 172,000; 105,000 | 0 | 0 | 1.7 to 2.1 million | 2.1, 2.2, 4.8 |

Four changes, each measured on top of those before it, in single runs:

| Change | Its own effect |
|---|---|
| The upstream connection is read until it is empty after every 128 KiB of input | 170,000/s at `--rate 5`, with no switch. This is the fix of the collapse |
| Limits on forwarded calls, and the replicas' refusals by turn time | None at `--rate 5`. Before, the connection's own limit of 65,536 streams failed calls with a text that clients do not know, and could fail probes too |
| Before a switch, new calls wait, and the 100 ms count only while the connection has no backlog | None at `--rate 5`. It covers backlogs that priority cannot remove, as in `TestProxyOnSaturatedLinkKeepsItsReplica` |
| After a yield, the watch hub runs for as long as the yield took | Watch p99 at `--rate 12` from 13.1 s, still growing by a second each second, to 1.8 s. Answered requests fell from 249,000/s to 181,000/s |

**The late event.** The hub yielded after every 32 socket writes, and a saturated poller then kept the processor for 10 ms. Events also waited in
the upstream backlog. Both only delay: a watcher is a cursor into a history without gaps, a switch resumes after the last complete revision, and a replica that cuts
the proxy off ends the watches explicitly. The generator's checks found no gap or missing event in any of these runs, including the old version's with up to 16 switches
and delays of 14 s. So the audit's unconfirmed event was very probably late; that one run cannot be repeated.

**Failover is as fast as before.** Milliseconds from the fault of a follower to the switch, five trials each on cores shared with other jobs:

| Load | Frozen, old | Frozen, new | Isolated, old | Isolated, new |
|---|---|---|---|---|
| None | 475-694 | 495-703 | 466-602 | 463-620 |
| 50 serializable reads at a time | 486-676 | 563-664 | 496-642 | 507-715 |
| 10,000 reads at a time | 249-655 | 497-690 | 149-828 | 509-702 |

The timers allow 450 to 700 ms, so the old version's shorter times were suspicions that its backlog had already started.

Rejected by reasoning: counting any response as a sign of health, because a cut-off replica still answers serializable reads; and a second
connection for probes, which doubles the replicas' connections and misses a failure of the first one.

## One machine's share through both tiers

On 40 load machines of 8 vCPUs, `broadcast` reached 708 million deliveries/s. Each machine has 75 host proxies, a rack proxy and a generator, and must make 30 million.
`run-local --topology deployed --proxies 1 -- broadcast --hosts 75 --direct-share 0.975` reproduces that on 8 cores, with mutual TLS and auth.

The bound is 1.6 GB/s through 1,500 Unix sockets. A bare loop on one thread, which has no wake-ups, needs:

| Bytes per write | Interval, ms | Cores to write | Cores to read |
|---|---|---|---|
| 13,250 | 12.5 | 0.80 | 0.95 |
| 26,500 | 25 | 0.58 | 0.78 |
| 53,000 | 50 | 0.37 | 0.51 |

| Cores; two runs each unless noted | Host proxies | Rack proxy | Generator | Million deliveries/s | Watch p99, ms |
|---|---|---|---|---|---|
| Before, idle machine | 3.07, 2.71 | 0.38, 0.36 | 2.2 | 30 | 67, 62 |
| After | 1.80, 1.74 | 0.20, 0.20 | 2.0 | 30 | 77, 78 |
| Before, a third of the machine's time stolen, one run | 3.56 | 0.36 | 1.7 | 25.5 | 2,048 |
| After | 2.62 | 0.22 | 1.6 | 29.8 | 281 |

The generator's figure includes all 20,000 puts a second. Comparing deliveries is 5% of it, and socket reads are half. Four changes, which were not measured apart:

- Rounds last up to 50 ms and 60 KiB, instead of 25 ms and 32 KiB.
- Feeds refer to one buffer per round. With a copy each, 75 feeds filled a rack proxy's round at 14 KB.
- A lagging watcher copies whole blocks. Each used to decode and encode every event, so a host proxy that fell behind did that work 20 times.
- The live scan forwards an event's encoding. It still decodes the event to match it; both together were 6% of a host proxy.

## A collapse of the links

With 30 load machines, `broadcast` made 990 million deliveries/s with a p99 of 15 s. The earlier explanation was CPU time. But the replicas sent 455 MB/s where 30 feeds need 13,
and the profiled host proxy spent 60% of its time in catch-up.

| Bound, per host | Least | Measured without lag | 3,000 hosts |
|---|---|---|---|
| The link from its rack proxy | | 0.42 MB/s | 1.26 GB/s |
| The host proxy | 0.005 core for the socket writes | 0.028 | 83 cores; at least 15 |
| The workers, or the generator | 0.007 core for the socket reads | 0.042, with all puts | At least 20 cores |

Once a host's watchers were behind its log, that link carried each event several times:

1. Pages from a rack proxy's log ended 128 KiB after any start, so watchers at different revisions never met, and each fetched its own. Pages now end at aligned revisions.
   The store's alignment kept two phases apart for ever, because its stride was twice its unit. In a test, 20 watchers read 400 distinct pages without alignment, and 92 with that one.
2. Pages were not compressed, which is 2.5 times the bytes. They now are on a congested feed.
3. The feed kept sending new events, which the log evicted unused. A fetch can now ask a congested feed for gaps instead.
   The first version stopped asking once the watcher was inside the log. It oscillated there, and the simulated link took 600 steps to recover instead of 180.

[`measure.sh link`](experiments/fan-out/measure.sh) gives 30 hosts 1.5 times the rate that they need, after six seconds at a tenth of that. They must make 12 million deliveries/s.

| | Million deliveries/s after the outage | Recovery |
|---|---|---|
| Before | 2.3 | None in four runs. The p99 reached 27 to 31 s |
| 1 and 2, one run | 5.3 | None |
| With the first version of 3, one run | | 16 s |
| Now, three runs | | 14 s in each; the link needs about 10 |

Replaying a blocked feed from a cursor would need no fetches. It was not built, because one busy range would then delay all others of its proxy.

**CPU time of catch-up.** Each watcher copied blocks into a page, and the shard cloned that page to hold it: half of the profile. A block of 32 KiB is now a page by itself.
`measure.sh cpu` offers 40 million deliveries/s to 100 host proxies on two cores. Alternating runs made 21.9, 33.6 and 32.2 million before, and 38.3, 35.6 and 36.3 after.
On a busy machine they made 31, 22 and 26 before, and 36, 18 (with 5 cores of steal) and 27 after. The cost without lag is unchanged.
