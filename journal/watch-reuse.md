# A watch for each wait

**Problem.** Each wait created and canceled a watch of its key. With 8,000 locks of 7 waiters, that took 46% of a rack proxy and a third of the replicas' pollers.
The target is 50,000 grants a second at 60 µs, with a handover p99 of 20 ms.

All runs had 32 quiet cores, three replicas of four cores, the lean client, 3 s after a warm-up of 1.5 s, and one rack proxy of one core if deployed.

## Options

A subscription per lease needs a match by key suffix in the index, in pages and in the proxies' logs, a permission check per event, and a mark on the tombstone of a lease's own release.
Before building that, [a patch](experiments/grants-only-watch.patch) measured the most that it could gain: watches that are never canceled and deliver nothing but grants. One run each:

| | Direct: µs per grant | Deployed: grants/s | µs in replicas, proxies | p99, ms |
|---|---|---|---|---|
| A watch per wait | 103 | 51,100 | 48, 62 | 224 |
| **The watch is kept for the key's next contender** | 95 | 74,000 | 51, 55 | 31 |
| The bound of a subscription per lease | 92 | 75,500 | 53, 61 | 30 |

Keeping the watch has nearly all of that gain and needs no change of the protocol. The Python package already did it. The Go package and the lean client now keep a released key's watch for 0.2 s,
and give its events to the contender that takes it over.

| Three alternating runs | Before | After |
|---|---|---|
| Direct: grants/s | 76,300, 76,900, 77,500 | 77,700, 77,200, 77,700 |
| µs per grant | 100, 100, 101 | 98, 100, 95 |
| Handover p99, ms | 30, 12, 13 | 12, 14, 11 |
| Deployed: grants/s | 54,400, 52,900, 52,000 | 74,200, 74,000, 73,400 |
| µs per grant in the replicas | 51, 50, 43 | 49, 52, 51 |
| Handover p99, ms | 191, 207, 227 | 21, 16, 38 |
| Direct, `--skew 0.2`: µs per grant | 170, 180, 171 | 180, 178, 181 |
| One lock, 100 waiters of the package: handovers/s | 847, 842, 974 | 935, 907, 895 |

**The price.** A kept watch also delivers the key's deletion and its next creation, so a client that loops on one name gets three events per grant instead of one.
With `--skew`, each acquisition draws another name: it gains nothing, gets two events, and costs about 4% more. Only a subscription per lease would help such a load. It was not measured through proxies.

**One name keeps one event.** The handovers of one lock must cost one event, and are too few to saturate a proxy. So the Go package and the lean client keep a watch only while they hold or await another name.
The length of the wait cannot decide: it is about a second both with 1,000 waiters and with 8,000 locks. Omitting a lease's own events needs a mark on tombstones and a filter in every tier.
Python still keeps every watch, and processes that each loop on one of many names gain nothing. These runs had seven cores of a busy machine, one run each for one lock and two for the others:

| | Every watch is kept | Only beside other names |
|---|---|---|
| One lock, 1,000 waiters of the package, direct: events per grant, handovers/s | 2.93, 805 | 0.99, 712 |
| Deployed | 2.94, 736 | 0.98, 717 |
| 2,000 locks of 7 waiters, deployed: events per grant | 2.83, 2.87 | 2.86, 2.90 |
| µs per grant in the proxies | 131, 129 | 132, 127 |

**Python keeps its three events.** With [the same rule](experiments/python-one-event.patch), 11 processes on one lock got 1.0 events per grant instead of 3.0. But their handovers fell from 422, 453 and 422 a second
to 419, 385 and 383 on 32 quiet cores, below the target of 400: a cancellation and a creation cost the client more than two events do. It is not kept.

## What stands in the way

- **60 µs directly.** The bound above is 92. In a profile of the former build at 105 µs, three applies take 30% of the samples, socket calls 15%, and consensus and storage 16%. The same replicas take 50 µs behind a proxy, whose batches are six times as large.
- **1 KB per waiter through proxies.** A heap profile of 90,000 waiters has 635 bytes each for the feed's subscription, 100 for the proxy's stored outcomes, and about 650 for the rest.
  Direct clients spread their watches over three replicas, and one rack proxy does not. Each of these waiters has a lease of its own, so a subscription per lease would save nothing.
- **Twice `concurrency.Mutex`.** In runs of 2 s, the mutex made 508, 512 and 503 handovers a second with 100 waiters, so the ratio stays at 1.8.
  With 1,000 waiters the package made 783, 771 and 762, and the mutex 437, 439 and 450. That is 1.7 to 1.8, and 1.9 to 2.0 by the median handover; the short warm-up may include handshakes. [lock-handover](lock-handover.md) has the hops.

## What failed

[A prefetch](experiments/lock-prefetch.patch) of the queues, first waiters and tree paths of `Acquire` and `Release` gained nothing. On one replica of a busy machine, switched every 40 ms,
the µs per command were, off → on: 7.3 → 7.0, 6.6 → 7.3, 4.9 → 5.1, 4.7 → 4.5 and 4.0 → 4.5.

The wrong guess was that the watches are a third of a grant's cost. They are a third of the pollers' time, and the pollers are less than half of a replica's.
