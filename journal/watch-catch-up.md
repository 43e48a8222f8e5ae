# Watch catch-up

Lagging watchers used to form cohorts that scanned the whole history. On five 8-core machines that scan took over half of the
watch goroutine at four times the fleet's load. 30,000 streams a million revisions behind took 5.2 s. A proxy fetched at most
eight ranges at a time, each through another scan, so 3,000 idle watches took 90 s after its restart.

## Finding the events of one range

`go test -bench ReadRange ./internal/state/mvcc`, a million revisions behind, one run on an AMD EPYC VM that other jobs shared:

| Design | Cost to apply | Memory | One watcher |
|---|---|---|---|
| One scan, shared by cohorts | None | None | 127 ms, less per watcher the more of them share it |
| The store's version chains, from each key of the range | None: reads at old revisions already need them | None | 1.6 µs for an idle key; 36 µs for 125 events |
| Blocks of 4,096 events sorted by key | 240 ns per event if apply sorted them | 2 B per event | 0.55 ms for 100 events among 100,000 keys |

Neither index suffices alone. Chains must visit every key of the range. Blocks cost a search per block even for an idle key, which for
the 120,000 watches of a reconnect storm would be about a minute of CPU. So a read scans where an eighth of the events match, follows chains for up to
1,024 keys, and searches blocks otherwise. Readers sort a block after eight scans of it found little, which is about the cost of the sort.
Apply pays nothing, and the fleet never sorts one.

Summaries of blocks (key bounds, Bloom filters of prefixes) were rejected without a prototype: they cannot exclude a quiet range that lies between busy ones.

The first profile had a third of a read in the binary search for the start revision, two cache misses per probe. Most revisions have one
event, so the search now jumps by the difference of revisions.

`go test -bench Resume ./internal/service/watch` puts 30,000 streams on one thread without sockets: 5.2 s with cohorts, and 2.9 s with pages before that fix.
`go test ./test/watch -bench .` uses real processes. On an idle 32-core machine, with three cores per replica, three runs of two iterations:

| | Time | Another client's puts meanwhile: p99; longest |
|---|---|---|
| 30,000 direct streams, 7.5 million events, five replicas, mutual TLS, auth | 0.79, 0.50, 0.69 s | 29, 8, 9 ms; 111, 33, 43 ms |
| 3,000 idle watches after a proxy restart, plaintext | 1.11, 1.04, 1.04 s | |

The second row missed its target of 1 s. etcd's Go client creates one watch at a time, and each took a round trip to a replica for its
authorization; see [the remedy](#a-restarted-proxy).

## The proxy

The first plan gave the feed a cursor, so that a new replica would replay all ranges from it in one merged stream. A rack proxy would then have had to
merge fetches for its hosts. Instead a feed always starts at the current revision, and the proxy records what it missed as a gap. Each
watcher in a gap fetches pages of its own range. The same mechanism serves old start revisions, large values, large deletes and a proxy that reads too slowly.

**A collapse that one machine did not show.** The first version built a page from the proxy's log by decoding every event in it.
The log is only 4 MiB, so that seemed harmless. On separate machines at four times the fleet's load, 5 of 20 rack proxies went from a watch p99 of 70 ms
to seconds and stayed there, with half of their CPU in that loop. After one stall thousands of watchers lagged, a pass over all of them
took longer than the interval that it covered, and so the next pass was longer. Each block now gets a key index from its first lagging reader.
`TestLaggingWatchersOfBusyProxyBecomeLiveAgain` fails without it, with 1,505 of 2,000 watchers still behind.

In the same change a watcher's first page became small (16 KiB), with 4,080 such fetches in flight and 16 full ones. Before, 256 fetches of
either size shared one queue. Its own gain was not measured.

## Replay

With 600,000 workers the watch p99 was 477 ms. The global put and the collector were the suspects. The cause was rebalancing: when a rack proxy changed its replica,
it subscribed 60,000 watches under a mutex that every poller needs, and then sent all of them through catch-up.

So the feed got the cursor of the first plan after all, but only where a scan is cheaper than the fetches: up to 64 revisions per range. A rack proxy replays its log,
gaps included, so it merges no fetches. Subscriptions are now also added and removed in turns. A second feed that overlaps the first would avoid even the pause, but not after a crash.

One rack's share is `fleet --scale 0.25 --data-scale 0.01 --rate 0.3` through one proxy of 3 cores, with mutual TLS and auth, on an idle machine. Each cell is the p99 of 12 s, in ms:

| | Read | Watch | Global put |
|---|---|---|---|
| Before, with two changes of replica | 46 | 332 | 406 |
| Before, with none | 2.3 | 12 | 18 |
| After, with none | 2.0, 2.1 | 14, 13 | 31, 29 |

With the feed's replica shut down, the worst second had a read p99 of 87 ms and a watch p99 of 655 before, and 7 and 87 after, in one run each.
At `--scale 0.2 --rate 4 --read-factor 0.1` through four proxies, with the leader killed, the worst second's watch p99 was 112 ms before and 25 after. How many feeds were on that leader was not recorded.

The proxy's collector marked 51 MiB for 67-89 ms every 13 s on a busy machine. A proxy with several cores now lets its heap grow by 256 MiB instead of 50. That gain was not measured.

## Other clients during a resume

The benchmark sent one put at a time, so a stall counted once. It now starts a put and a read every millisecond. A trace of the turns showed that requests and
pages cost over three times their estimate, so a poller that had stalled for 12 ms took a turn of 44 ms. They are now bounded by time, and a turn grows only after two long waits.
Decoding requests in turns, by itself, gained nothing: a put p99 of 74 ms against 72 in the former benchmark.

| Idle machine, mutual TLS and auth, two runs | Time, s | Put p99, ms | Read p99, ms | Longest request, ms |
|---|---|---|---|---|
| Before | 0.72, 0.53 | 170, 113 | 209, 112 | 264, 166 |
| After | 0.52, 0.57 | 20, 21 | 21, 22 | 37, 35 |

The percentiles cover only that half second. A log of the wall and CPU time of each long phase of a poller then found four more causes:

| Cause | Evidence | Change |
|---|---|---|
| An idle replica's loops [share one core](light-load.md), and spread only after an interval | Wall time twice the CPU time for the first 50 ms | A burst of input spreads them at once |
| A poller read 150 sockets of new streams in their order of arrival, 64 between polls | Iterations of 5 ms of CPU | In a burst it polls every 300 µs, and input of up to 1 KiB goes first |
| The check for late watchers visited all of them in one turn | 2-5 ms on every poller, every 250 ms | It runs in turns |
| The first touch of a huge page, on a VM that returns free memory to its host | Steps of about 10 ms of CPU | None |

| Idle machine, three alternating runs | Time, s | Put p99, ms | Read p99, ms | Longest request, ms |
|---|---|---|---|---|
| Before | 0.94, 0.64, 0.69 | 89, 22, 24 | 96, 28, 26 | 116, 43, 50 |
| The three changes | 0.67, 0.64, 0.77 | 7.9, 6.3, 6.4 | 7.4, 5.1, 4.9 | 22, 9, 25 |

Reads still miss 5 ms in two runs. Each change's own gain was lost in the noise of a busy machine. Saturated gets and puts on 150 to 300 connections
kept their median throughput within the range of three runs, although one run of small puts was 30% lower.

On that busy machine the page faults dominated: the read p99 was 28-55 ms, and 5.4-7.6 ms with 900 MiB prefaulted, which a small store should not pay for.
Keeping up to 64 MiB resident ahead of heaps from 128 MiB, instead of from 1 GiB, gave 28 and 39 ms. Turning the collector off gained nothing.

## A restarted proxy

With five replicas, mutual TLS and auth, 3,000 idle watches took 1.7 s, including the client's handshake and login. As many consecutive reads take 1.4-1.7 s, and each creation needs the same barrier.
So `created` must precede the authorization. The watches now take 0.76, 0.72 and 0.80 s.

- **Acknowledging every create** turns each refusal into the end of the stream, and the Go client would repeat it for ever. So a reply names the permitted range around its key,
  and only ranges inside it are acknowledged early, for 100 ms. An upstream at half of a watch limit names none, for the same reason.
- **A watcher that holds back its events** would need a check in every path that sends. Instead the request stays in the stream's queue, and the watcher does not exist before the approval.
  Only a progress response for the whole stream could still reach it, so a pending one prevents early acknowledgments. The random schedules missed that mutation; a scenario catches it.

The price is that a watch requested just after a revocation can be created before its stream ends. The simulator used to forbid that. It now requires that such a watch receives no event and no progress.
Streams with fewer than 64 watches gain little, and keep the exact refusal.

**Removed later.** A relaxed authorization check was too high a price, and the mechanism touched four packages. Every `created` response follows its authorization again,
so one Go client resumes its watches at one read barrier each: 2.8, 2.3 and 2.4 s for 3,000 on a busy machine, where as many consecutive reads took 2.7, 2.6 and 2.3 s.
That misses the target of 1 s, which no design that authorizes each request after its arrival can meet there. Commit `b11da1f` has the design.

**Why no strict design meets it.** The client sends request n+1 only after response n, so their intervals are disjoint. A revocation may commit, without the proxy or its upstream
hearing of it, just before any request. So each response needs a message from a majority that was caused by its own request. `BenchmarkProxyRestart` times 3,000 of each part, in six runs beside two other benchmarks on separate cores:

| 3,000 consecutive round trips | Seconds |
|---|---|
| To the proxy | 0.48-0.78 |
| To a replica, without a barrier | 0.92-1.44 |
| To a majority | 1.65-2.45 |
| The resume | 1.78-2.88 |

Even a free barrier would use the whole second. The remaining design is a lease on the permissions, held by the proxy, with each revocation announced in the log and then delayed until such leases have ended.
It was not built: authorization would depend on clocks in the default read mode, and it needs a new replicated command, and a reservation of the upstream's watch limit.

## Moving a large feed

Between machines, the population workload had a watch p99 of 71-151 ms in ten seconds, and 557-1,327 ms in five. Its rack proxies changed their upstream 94 times during the whole run,
including its setup, and the slow seconds coincide with such changes. Watches took only 14% of a rack proxy's time, and 16% of a replica's.
A proxy received no event until the new upstream had authorized all its subscriptions. It now reads the former feed until then, and only afterwards asks for the replay.

[`measure.sh move`](experiments/fan-out/measure.sh), 20,000 workers behind one proxy on loopback, mutual TLS and auth, three alternating runs. Two runs before had further changes of upstream.

| Watch p99, ms | Before | After |
|---|---|---|
| Worst second after the first | 173, 168, 153 | 31, 32, 38 |
| All eight seconds | 114, 114, 65 | 31, 31, 37 |

New watches and fetches still wait for the move, and so do all events if the former upstream is dead.

## Searching the log

A proxy with 9,000 lagging streams spent 17% of its time in one binary search per block and watcher. Each 16 blocks now share a sorted list of their keys, with a bit for each block.
`BenchmarkLaggingPage` reads one key from 300 blocks: 20 → 5.6 µs with 10 events per block, and 39 → 15 µs with 100, in one run each on a busy machine.
