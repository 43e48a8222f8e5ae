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

**Fix.** The replica's cache serves a cursor from any page that contains it. A page has a checkpoint every 4 KiB, so the search decodes few events. The result shares the page's bytes, and a shard that holds it is charged for that page once.

| After the pause, one run each on a busy machine; million deliveries/s | Default memory | `--memory-limit 1GiB` |
|---|---|---|
| Before | 2 to 3; 1,354 watches cut off | 3 to 5; 469 cut off |
| Sending the whole page whenever the shard can hold it | 17; normal after 8 s | 3; 900 cut off |
| **Suffixes of cached pages** | | 17; normal after 6 s |
| Both | 20; normal after 6 s | 20; normal after 6 s |

Whole pages alone fail once distinct pages fill the shard's share. They were left out, because they also make the responses to a slow reader larger.

**Cost.** Up to 2 KiB per cached page, within the cache's limit.

**Tests.** `TestLaggingWatchersWithSmallWindowsSharePages`: 20 streams read each event 338 times from the store without the fix. `TestSuffixOfCachedPageEqualsPageFromStore` and `TestHeldSuffixesChargeTheirPageOnce`.

## What remains

A watcher that shares no page costs several times as much as a live one, so a process that is fast enough for live watchers can be too slow for the same ones once they lag. No run had a violation.

| One run each; million deliveries/s | Offered | After the pause | With whole pages too |
|---|---|---|---|
| A rack proxy, 2,000 streams, a pause of 3 s | 8 | 3 to 4; the delay grows | 3 to 10 in one run, and 4 to 6 in another, with cut-offs after 30 s |
| The same with 1,000 streams and one core | 5 | 3.5 at first, and above 5 after 3 s | Normal after 7 s |
| A replica with a cache of 2 MiB, 1,000 streams, a pause of 8 s: 4 MB of events | 10 | 6 to 10; the delay grows | 2 to 7, with cut-offs |

A proxy copies a page from its log for each response, and decodes the events that it sends. Each took 22% of its time, so shared pages alone would probably not suffice.
On a replica, cursors that span more than the cache evict each other's pages. Serving the oldest cursors first would gather them, but changes the fairness between streams. Neither was built.
`TestKnownIssueProxyRebuildsPageForEachSmallWindow` and `TestKnownIssueWatchersSpreadBeyondPageCacheRebuildPages` count the repeated work.

## The original run

It used the `lean` client, with which no run here collapsed, so its cause may be another. Before the fix, on two cores:

| `broadcast`, `lean` | Result |
|---|---|
| 4,000 streams, 80 million offered | 39 million delivered; complete afterwards |
| 22,400 streams, 448 million offered for 2 s, as in that run | 39 million, p99 14 s; complete afterwards |
| The same for 3.5 s, with four cores for the replica and one shard in the generator | 15 million; 22,396 watches were cut off explicitly |
| 22 to 32 million offered; the replica or the generator is stopped for 1.5 to 2 s, in four runs | Normal after 3 to 11 s |

A p99 of many seconds is no collapse by itself: it includes the wait for everything that was offered above the capacity.
