# A backlog of watch events kept itself alive

**Found by** the [comparison of releases](release-comparison.md), in which one `broadcast` run delivered a fortieth of its usual rate. The case below came from a search for that cause.

**Symptom.** One replica on two cores delivered 5,000 changes/s to 2,000 streams of etcd's Go client, on 100 connections: 10 million deliveries/s with a p99 of 85 ms.
After the clients had been stopped for 3 s, the same load got 2 to 3 million. The delay grew until the watches ended with `resync required`. No event was lost.

```sh
bin/quorate-bench run-local --system 'q=bin/quorate --watch-stall-timeout 15s' --topology direct --replicas 1 --server-cores 0-1 --client-cores 2-5 \
  -- broadcast --hosts 100 --changes-per-second 5000 --client stock   # then SIGSTOP the generator for 3 s
```

**Cause.** Lagging watchers share cached pages only if their cursors are equal, so pages end at aligned revisions. But a response ends where the stream's window does, and that client's windows are small.
Each cursor was then unique. For a response of 2 to 8 KiB the replica encoded a page of up to 256 KiB, which also evicted a useful one. That took 62% of its time.

**Fix.** The replica's cache serves a cursor from any page that contains it. A page has a checkpoint every KiB, so the search decodes few events. The result shares the page's bytes, and a shard that holds it is charged for that page once.

| After the pause, one run each on a busy machine; million deliveries/s | Default memory | `--memory-limit 1GiB` |
|---|---|---|
| Before | 2 to 3; 1,354 watches cut off | 3 to 5; 469 cut off |
| Sending the whole page whenever the shard can hold it | 17; normal after 8 s | 3; 900 cut off |
| **Suffixes of cached pages** | | 17; normal after 6 s |
| Both | 20; normal after 6 s | 20; normal after 6 s |

Whole pages alone fail once distinct pages fill the shard's share. They were left out, because they also make the responses to a slow reader larger.

**Cost.** Up to 6 KiB per cached page, within the cache's limit.

**Tests.** `TestLaggingWatchersWithSmallWindowsSharePages`: 20 streams read each event 338 times from the store without the fix. `TestSuffixOfCachedPageEqualsPageFromStore` and `TestHeldSuffixesChargeTheirPageOnce`.

## On proxies, and beyond the cache

A lagging watcher still cost several times as much as a live one, so a process that was fast enough for live watchers was too slow for the same ones once they lagged.

| Cause | Fix |
|---|---|
| A proxy copied a page from its log for each response, or fetched one for each cursor | It caches both kinds and serves their suffixes. A fetched page also answers the queued fetches that start within it |
| Each response decoded its events to find its end | It ends at a checkpoint |
| Cursors that spanned more than the cache evicted each other's pages | A pass serves the watchers of a range by ascending cursor, and a stream takes as much of its page as it accepts |

Always serving the oldest cursors first was rejected: a replay of old history would starve watchers that lag slightly. Each stream still has one turn per pass.

| One core and one run each; million deliveries/s | Offered | Before | After |
|---|---|---|---|
| A rack proxy, 1,400 streams, a pause of 3 s | 5.6 | 3.5 to 6; 135 cut off | Normal within 4 s |
| The same with `--history-size 512KiB`, a pause of 10 s and the default stall timeout | 5.6 | Normal within 24 s | Normal within 9 s |
| A replica with a cache of 2 MiB, 1,000 streams, a pause of 8 s | 10 | 2 to 2.6; 804 cut off | 13 to 16; 44 cut off |
| The same with the default stall timeout | 10 | | 12 to 19; normal within 19 s |

That replica now spends its time on encryption and socket writes. The 44 reached the timeout of 15 s while the others caught up.

**Cost.** A proxy decodes each page that it caches. A stream's turn can send a whole page, so the next stream waits longer for its own.

**Tests.** `TestWatchersWithSmallWindowsSharePagesOfLog`, `TestFetchedPageServesLaterCursors`, `TestWatchersSpreadBeyondPageCacheSharePages`, `TestPrefixFromCheckpointsEqualsDecodedPrefix`,
and `TestPassOverSpreadWatchersBuildsEachPageOnce`, in which an unsorted pass read each event 13 times.

## The original run

It used the `lean` client, with which no run here collapsed, so its cause may be another. Before the fix, on two cores:

| `broadcast`, `lean` | Result |
|---|---|
| 4,000 streams, 80 million offered | 39 million delivered; complete afterwards |
| 22,400 streams, 448 million offered for 2 s, as in that run | 39 million, p99 14 s; complete afterwards |
| The same for 3.5 s, with four cores for the replica and one shard in the generator | 15 million; 22,396 watches were cut off explicitly |
| 22 to 32 million offered; the replica or the generator is stopped for 1.5 to 2 s, in four runs | Normal after 3 to 11 s |

A p99 of many seconds is no collapse by itself: it includes the wait for everything that was offered above the capacity.
