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
and it matched only a minority of the handovers, which were faster than the median of 1,050 to 1,250. The runs include the last two variants below.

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

Separate runs decided nothing: clusters differ by 10%, and with steal by severalfold. So one build switched four variants independently, every 150 ms
and in all processes at once, and gave the fifth to half of the clients. The figures are the mean time between releases in µs, without → with the variant,
in four runs of 10 s without steal. `package` made 697 to 784 handovers a second in them, and `mutex` 379 to 442.

| Variant | Run 1 | Run 2 | Run 3 | Run 4 | Change |
|---|---|---|---|---|---|
| [An `Acquire` behind another waiter waits up to 1 ms for the next WAL write](experiments/deferred-acquire.patch) | 1,284 → 1,234 | 1,273 → 1,268 | 1,370 → 1,339 | 1,435 → 1,432 | -1.7% |
| The loops do not share a core | 1,228 → 1,290 | 1,261 → 1,280 | 1,337 → 1,373 | 1,414 → 1,453 | +3.0% |
| The loops never park | 1,255 → 1,262 | 1,277 → 1,264 | 1,364 → 1,345 | 1,445 → 1,422 | -0.9% |
| The watch is canceled after the release, not before it | 1,249 → 1,268 | 1,281 → 1,260 | 1,347 → 1,362 | 1,442 → 1,424 | -0.1% |
| A static HTTP/2 window, so that grpc-go sends no ping after each event | 1,262 → 1,256 | 1,272 → 1,269 | 1,360 → 1,349 | 1,430 → 1,437 | -0.2% |

The deferral cannot affect `mutex`, whose time nevertheless differed by 1 to 3% between the same intervals. So none of these is above the noise.
It might pay on disks whose sync takes most of a commit, which was not measured. On four shared cores it lowered the share of releases that waited
for an earlier write from 44% to 13%, in one pair. The patch passes the tests of `raft` and `replica` and 300 simulations.

Not built:

- A transport without grpc-go's reader and writer goroutines. `lean` is about 24% faster than `package`, which would be about twice `mutex`.
- With three voters, a follower could commit once it and the leader have saved an entry, which saves its clients about one round trip between replicas.
  But it could then answer a write that the leader's read index does not cover yet, so reads would have to change too.

## Wrong guesses

- That the release mostly waits behind the predecessor's next `Acquire`. On 32 vCPUs, 9 to 24% of the traced releases waited for an earlier write.
- That the pollers pace, because the contenders look like open-loop clients. They did not sleep once in three runs.
- That a follower learns the commit index late. The leader sends it in the step that commits.

## Through proxies

The mutex pays for both proxy tiers several times per handover, so the target is met there. These are three runs of 2 s with 100 waiters on 32 quiet cores, with three rack proxies.

| Handovers a second | `package` | `mutex` | `lean` |
|---|---|---|---|
| Direct | 792, 715, 758 | 481, 420, 490 | 918, 850, 936 |
| Deployed | 651, 602, 670 | 265, 243, 258 | 732, 630, 701 |

Directly, the ratio of 1.5 to 1.7 needs about 250 µs less per handover. Without any `Acquire` the package gained only 10% above, and even `lean` has 1.9 to 2.0. No further variant was tried.
