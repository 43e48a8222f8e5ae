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
