# Large reads restart in a slower tier

## Problem

Reads that share a barrier run on one worker per processor, without a goroutine each. A sort over a million
keys on such a worker delays every point read behind it. The request does not show its size: a prefix with
limit 1 is tiny for an idle lock and huge for a sorted list.

## Decision

A read starts on the worker with a budget of 256 keys and 128 KiB. If it exceeds that, it is discarded and
runs again on its own goroutine with 32,768 keys and 8 MiB, on at most three quarters of the processors, and
then without a key limit, one or two at a time. Each budget is 64 or more times the previous one, so little is
wasted, except by a read just above a budget, which is evaluated twice.

One replica with `GOMAXPROCS=3` and 1,000,000 keys; one stock client reads a key in a loop for 2 s while eight
others ask for the ten newest keys. Two runs each on a loaded AMD EPYC VM:

| | Point read p50 | p99 | Sorts in 2 s |
|---|---|---|---|
| No sorts | 0.61, 0.66 ms | 2.3, 2.4 ms | |
| Sorts on the workers (the key budget removed) | 268, 279 ms | 348, 412 ms | 45, 51 |
| Sorts in tiers | 0.57, 0.64 ms | 2.4, 3.0 ms | 15, 15 |

The price is the throughput of the largest reads, which got one processor of three here.

A sort with a limit keeps at most twice the limit in memory. RangeStream opens a view for each chunk and builds
it only when the stream is writable, so a stalled client holds neither a slot nor history. It fails if its
revision is compacted meanwhile.
