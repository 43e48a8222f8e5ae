# Large reads starved `Observe`, and left events less than their share

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Beside 16 readers of 100 KB on a link of 500 KB/s, `Observe` got no value in 60 s, and the connection's watch stopped with it. Without `Observe`, events got 9% of the link.

**Cause.** Streams other than watches waited for an output below 256 KiB, which responses prevented. Watches waited behind them in one queue.

**Fix.** The two kinds of streams have separate queues. The 256 KiB exclude unary responses, unless the output budget is exhausted.
`Observe` now gets its values within seconds.

**Cost.** Beside unread responses, a connection can hold 256 KiB of stream messages plus one message. They count toward the output budget.
In single samples with 100 stalled connections, a proxy's RSS was 1,079 instead of 818 MB, and 381 instead of 268 MB under a limit of 512 MiB.

**Test.** test/overload: `LargeReadsStarveNoObserverOfTheirClient`.

## What remained

[The last section](#the-backlog-now-waits-in-its-streams) has the fix of these cases.

Events can still get 9% of the link: `TestEventsKeepTheirShareBesideLargeReads`. Their quarter of the backlog leaves out the socket's.
An attempt allowed them 512 KiB while the [event window](watch-events-delay-responses.md) applies. With windows of 4 MiB, 852 instead of 438 of 900 events arrived in 45 s.
It was dropped: it costs that memory, no test showed its effect, and with gRPC's default windows the watch was still canceled after 78 s.

A burst of 40 such reads, 8 s of the link, usually ends a lease of 5 s of that connection: `TestBurstOfLargeReadsEndsNoLeaseOfItsClient`.
Renewals got the same room as `Observe`, which did not help: 19 of 20 leases ended, and 20 before. With a TTL of 7 s, 3 of 12 ended, and 6 before.
Probably the responses enter the output before the byte window applies. Nothing overtakes them there, and the server stops reading at 2 MiB.
With the larger backlog of events, 9 of 10 leases ended instead of 7.

Testers (models) that wrote none of the code found the next three cases. No fix was tried at first.
The first two use etcd's Go client, a proxy and a link of 500 KB/s. Their causes come from reading the code, and 48 to 100 clusters shared 4 cores in the tester's runs, controls included.

### An unread stream starves a watch

With windows of 64 KiB, 16 readers of 100 KB and one unread `RangeStream`, a watch that needed under 1% of the link got 0 to 3 of about 140 events in 40 s, and was canceled as compacted, in 5 of 8 runs. `Observe` and a lease kept working.
It happened in 0 of 2 runs without the unread stream, and 0 of 2 without the readers. Before the fix above it happened in 8 of 8, and also without the unread stream.
Five unread `Observe` streams caused it in 1 of 2 runs, and 20 of them in 1 of 10 with default windows and 7 readers.

**Probable cause.** `GetWritableBytes` subtracts the pending bytes of all non-unary streams from the watches' share of at most 64 KiB. Those behind a closed stream window never drain, so the watch sends one byte per callback.

**Test.** `TestUnreadStreamStarvesNoWatchBesideLargeReads` starts with an event of 100 KB. In 7 of 7 runs at most 9 of 400 events arrived, and 397 or 398 without the unread stream. With events of 1 KB alone, the watch usually kept up.

### A `RangeStream` delays `Observe` and ends a lease

With default windows, 7 readers of 100 KB (1.4 s of the link) and one `RangeStream` of 2 MB read in a loop, a lease of 10 s expired in 4 of 10 runs. `Observe` then lagged by 9 to 12 s, and a watch by 2 to 4 s.
The lease expired in 3 of 8 runs with an unread `RangeStream`, 0 of 10 with the readers alone, 0 of 3 with the stream alone, and 0 of 2 directly on the replica.
Before the fix above it expired in 1 of 10 runs, 1 of 8 with an unread stream, and 4 of 10 with the readers alone. These samples are too small to show a regression.

**Probable cause.** `hasMessageRoomLocked` has one limit of 256 KiB for all streams other than watches. Relayed chunks of 200 KB fill it, also behind a closed stream window. The keepalive stream has no exemption, and starts no renewal while `IsWritable` is false.

**Test.** `TestRangeStreamsBesideLargeReadsEndNoLeaseOfTheirClient` uses three streams and a TTL of 7 s. The lease expired in 5 of 6 runs, and in 0 of 4 without the streams.

### Reads between two proxies stop large events

A link of 1 MB/s led from a rack proxy to a one-core host proxy, whose JSON clients were 8 readers of 20 KB and a watch with 10 events of 50 KB a second.
The watch got no event at all for 21 to 32 s, although the reads took only about half of the link. That was so with and without [the feed's own connection](lock-without-watch.md).

The cause is unknown, and the case has no test. With gRPC clients and 8 or 16 readers, at least 234 of 250 events arrived in 25 s, in 5 of 5 runs.

## The backlog now waits in its streams

**Cause.** The earlier fixes ordered the streams' pending bytes, but most of a backlog had already left those. Up to 1 MiB was in the output, and the kernel took a whole send buffer. Nothing overtakes either.

**Fix,** for a TCP connection that has had a stream of renewals or events:

1. `TCP_NOTSENT_LOWAT` keeps 64 KiB unsent in the socket. While that is full, only 64 KiB of messages above 1 KiB enter the output.
2. A renewal stream is writable whatever the backlog of other streams.
3. A watch's share no longer pays for the pending bytes of an unread stream of another kind.
4. With renewals, waiting responses pause the reads only from an eighth of the output budget.

| Runs that passed, with up to 40 clusters on four cores | Before | 1 to 3 | All |
|---|---|---|---|
| `TestEventsKeepTheirShareBesideLargeReads` | 0 of 1 | 14 of 14 | 10 of 10 |
| `TestUnreadStreamStarvesNoWatchBesideLargeReads` | 0 of 1 | 14 of 14 | 10 of 10 |
| `TestRangeStreamsBesideLargeReadsEndNoLeaseOfTheirClient` | 1 of 1, and 1 of 6 above | 14 of 14 | 10 of 10 |
| `TestBurstOfLargeReadsEndsNoLeaseOfItsClient` | 0 of 1 | 12 of 14 | 10 of 10 |

Steps 1 to 3 were not measured alone. The case between two proxies was not run again.

**Cost.** One `setsockopt` per such connection. While its socket is full, a large response is copied once more, and written in pieces of 64 KiB.
