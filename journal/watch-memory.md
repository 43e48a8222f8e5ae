# Memory for slow watchers

Each stream used to get its own copy of a response, and each range its own list of a revision's events. 10,000 unread streams and one 1 MiB put took a replica past 6 GiB.

## Options

**References to shared encodings** in the transport were the plan. They bound watchers × size, but not ranges × size, and a stalled stream
pins its encoding for 30 s. They were not built.

**A cursor inside the response** needs no memory at all. The transport reports how many bytes a stream can take, and accepts a message in parts.
The cursor is (revision, index of the event in that revision, bytes already sent), which means the same on every replica, so a proxy can fail over
in the middle of a response. A gRPC message starts with its length, so a revision above one page is first measured and then sent. Pages and measurements are cached.

Its weakness is a compaction in the middle of a response, which can only end the stream. Two things make that rare. A stream keeps a
reference to its current page while its poller holds under 8 MiB of them, and compacted history stays readable for one to two seconds.

**JSON** had three more copies per stream in the generated gateway. A budget for whole responses would let unread streams starve a reading one, so
the gateway now converts protobuf to JSON as the parts arrive. etcd3gw parses each HTTP chunk as one document, so a response is still collected
into one chunk while 64 MiB allow it.

## Results

Peak resident MiB before and after the event, from `go test ./test/watch -run 'Unread|LargeDeletion' -v`, one run each, in plaintext. The new replica runs with
`GOGC=100`. With the default collector setting of that time, garbage took it to 675 MiB in the second row. The growth per cycle now follows the scanned heap, and the tests run with the default: 233 to 249 MiB in that row.

| | Replica, old | Replica, new | Proxy, old | Proxy, new |
|---|---|---|---|---|
| 1,000 unread streams, one 1 MiB put | 39 → 1,051 | 40 → 53 | 24 → 971 | 24 → 28 |
| 40 unread JSON streams, one 8 MiB revision | 71 → 1,775 | 85 → 351 | 25 → 2,018 | 25 → 213 |
| 100,000 deleted keys, 300 unread `fragment` watchers, one reading `prev_kv` | 225 → 1,220 | 224 → 244 | 24 → 604 | 23 → 31 |
| 10,000 unread streams (`-size-factor 10`, as below) | over 6,000 | 56 → 105 | over 6,000 | 37 → 59 |
| 400 unread JSON streams | | 96 → 526 | | 40 → 291 |
| A million deleted keys, 300 unread watchers, 100 reading | 6,000 | 200 → 315 | | 24 → 39 |

In the last row the test logs up to 5 s for a put and its delivery, while its own process receives 5 GB. Puts from another process took at most 19 ms meanwhile.

## The budget

The page cache reserves from the output budget, and gives way when that is full. It is emptied when idle, because a reservation of nearly the whole budget would otherwise wait for ever.

A stalled watch connection holds at most 128 KiB, and only connections above 256 KiB were closed when the budget was exhausted. So enough connections exceeded any budget.
One with a full socket is now closed from 16 KiB on.

## Closing two million watches

Each closed stream removed 512 watches per turn, so 100 of them made turns of 51,200 removals. They now share one queue and one turn's cost.
The longest read of another client fell from 278 and 248 ms to 6.9 and 10 ms (`BenchmarkWatchChurn`, one replica on three cores, alternating runs).
During the creation it was 118-403 ms in both builds while the benchmark's clients shared those cores, and 50 ms in one run where they did not. The slow reads coincided with collections.

## Creating them

Part of that delay was the benchmark's: its reader shared a Go runtime with 100 saturated gRPC clients. They are now lean clients. An execution trace of the replica then showed two causes:
the table of single keys took 40 ms to double, and the pollers assisted the collector for up to 34 ms at a time, because over 200,000 creations a second allocate faster than it marks.

The table now has 64 segments, and the creation rate falls as the number of watches grows. The two were not measured apart. Longest read in ms, with clients and replica on the same three cores, alternating runs:

| | Before | After |
|---|---|---|
| Otherwise idle cores | 64, 93, 80 | 52, 53, 40 |
| Busy machine | 110, 95, 302 | 63, 74, 72 |
| Time to create them, s | 6-10 | 20 |

Stalls of tens of milliseconds remain, mostly during collections. Watchers without pointers would avoid that marking, and were not built.
