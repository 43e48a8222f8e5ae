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

The second row misses its target of 1 s. etcd's Go client creates one watch at a time, and each takes a round trip to a replica for its
authorization. Answering before that would save most of the time, and would report `created` for a forbidden watch.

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
