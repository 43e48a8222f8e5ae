# The handover of one lock

## Problem

Package `client` should hand one lock over twice as often as `concurrency.Mutex`. Directly connected, it reaches 1.6 to 1.9 times.
**The target is missed, and no change is adopted.**

All runs are `queued-locks` with 100 waiters for 1 to 2 s, direct, with three replicas of four cores on 32 vCPUs, unless stated.

| Three runs | Per second |
|---|---|
| `mutex` | 449, 456, 426 |
| `package` | 737, 705, 762 |
| `package` with 8,000 waiters and `--rejoin=false`, so that no `Acquire` occupies the disks | 816, 781, 843 |
| `lean`, which makes the same calls without grpc-go | 986, 883, 869 |
| One client's puts | 453 (with steal), 1,159, 1,127 |

## Where the time goes

An instrumented build recorded `CLOCK_MONOTONIC` at each hop, in the generator and in all replicas. These are medians in µs, of three runs without steal.
They are approximate. The trace took an entry with two revisions for the release, so an entry of two `Acquire` commands could be mistaken for it,
and it matched only a minority of the handovers, which were faster than the median of 1,050 to 1,250. The runs include the client variants below.

| Hop | Median |
|---|---|
| `Unlock` until it calls grpc-go | 21, 20, 25 |
| Until a replica's poller has the `Release` | 346, 304, 245 |
| Until the first WAL write with it starts | Invalid, 40, 30 |
| That write and its sync | 265, 212, 229 |
| Until the commit | 125, 119, 132 |
| Apply, the watch, and grpc-go, until the client handles the event | 215, 323, 274 |
| Until the next `Unlock` | 15, 14, 16 |

The two hops between client and replica take over half, and the package's own code under 50 µs. While the host withheld CPU time, those two hops
grew in proportion to all others. That suggests wake-ups of idle vCPUs, and not a timer. The hops were not divided further.

## Options

| Variant | With it, per second | Without it | Finding |
|---|---|---|---|
| [An `Acquire` behind another waiter waits up to 1 ms for the next WAL write](experiments/deferred-acquire.patch) | 308, 824, 653 | 737, 705, 762 | Undecided: the host's steal varied more than the possible gain |
| That, and loops that never share a core | 249, 822, 749 | The same | Undecided too |
| The watch is canceled after the release, not before it | 817, 892, 805 | 782, 925, 811 | No gain |
| That, and a static HTTP/2 window, so that grpc-go sends no ping after each event | 937, 775, 782 | The same | No gain |

The row without rejoining bounds the gain of the deferral at about 11%, or 1.7 to 2.0 times `mutex`. Five further pairs had so much steal that they show nothing.
On four shared cores it lowered the share of releases that waited for an earlier write from 44% to 13%, in one pair, without a gain in the rate.
The patch passes the tests of `raft` and `replica` and 300 simulations. Its effect on `put` and `fleet` was not measured.

Not built: with three voters, a follower could commit once it and the leader have saved an entry. That would save its clients about one round trip between replicas.
The larger remainder is the difference to `lean`, about 20%, which is probably grpc-go's reader and writer goroutines.

## Wrong guesses

- That the release mostly waits behind the predecessor's next `Acquire`. On 32 vCPUs, 9 to 24% of the traced releases waited for an earlier write.
- That the pollers pace, because the contenders look like open-loop clients. They did not sleep once in three runs.
- That a follower learns the commit index late. The leader sends it in the step that commits.
