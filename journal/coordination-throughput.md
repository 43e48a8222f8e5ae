# Many locks behind one rack proxy

**Problem.** `queued-locks --locks 8000 --waiters 7 --hold 100ms` should reach 50,000 grants/s at 60 µs of server CPU each, with a handover p99 of 20 ms.
Through two tiers it reached 32,000-41,000, with a p99 of 0.7-1.1 s. The one rack proxy used all of its one core. With `--proxies 3` the rate was 51,000-65,000, and the p99 0.1-1.4 s.

A saturated proxy also wasted work. It served subscriptions more slowly than commands, so a grant often preceded its watch. The waiter then needed two fetches,
and received its key's later deletion and creation too: 2.7 events per grant. Searching the log for one key took 22% of the proxy's CPU.

## Changes

Each row adds to those above it. Three alternating runs through two tiers, on six cores of a machine with a load of 40, so small differences are noise.

| Change | Rack proxy, µs per request | Handover p99, ms | Events per grant |
|---|---|---|---|
| None | 11.4, 11.6, 12.7 | 688, 737, 926 | 2.3-2.5 |
| A block finds a single key in sorted hashes, not in sorted keys and the group's index | 11.1, 10.0, 9.0 | 1,294, 549, 508 | 2.4-2.6 |
| The page of an unchanged key continues in the log, which saves a fetch. A feed's ranges are keyed by group | 11.6, 8.7, 8.3 | 606, 721, 688 | 2.3-2.6 |
| `CanUseQueue` allocates nothing (2.8% of a replica's profile) | 11.7, 8.9, 8.7 | 860, 528, 557 | 2.3-2.6 |
| A watch of an unchanged key needs no catch-up (4.4% of a replica's profile) | 12.1, 9.0, 10.5 | 639, 512, 524 | 2.1-2.6 |
| *Rejected:* no map of subscriptions by ID | 13.1, 8.7, 10.0 | 659, 623, 1,032 | 2.0-2.7 |
| A proxy charges a feed's request 1 unit of its quantum, not 4 | 8.8, 8.1, 9.2 | 367, 324, 483 | 1.6-2.0 |

The rejected change showed no gain, and made each revocation visit all subscriptions. The two changes for replicas were measured only together, in the direct rows below.

The page of an unchanged key at first continued with a fetch too. A fetched page can end inside a large revision, and the watcher then measured each unchanged
revision before it: 2,005 requests for 1,000 revisions in the simulator. It now continues only in the log.

All rows together, including the rejected one, on 32 cores with 12 for the replicas, in three alternating runs of 5 s. The hypervisor withheld CPU time in the first two.

| | Grants/s | Replicas, µs per grant | Proxies | Handover p99, ms |
|---|---|---|---|---|
| Two tiers, before | 18,900, 26,600, 33,000 | 137, 90, 78 | 177, 137, 119 | 2,605, 1,475, 995 |
| Two tiers, after | 37,300, 37,100, 43,200 | 67, 69, 58 | 88, 87, 76 | 387, 477, 408 |
| Three rack proxies, after | 63,300, 65,200, 69,600 | 78, 78, 76 | 123, 127, 115 | 74, 64, 67 |
| Direct, before | 73,600, 72,200, 75,300 | 108, 111, 108 | | 31, 48, 22 |
| Direct, after | 71,300, 75,200, 77,200 | 104, 107, 103 | | 31, 22, 17 |

## What remains

- The targets are missed. No function now takes much of the rack proxy: maps about 12%, fetches 17%, the collector 9%. The hosts and the rack proxy each keep a subscription for each waiter.
  A protocol that sends a grant to its `Acquire`'s stream would remove that, and two of the five messages.
- Directly, the cost per grant depends on the size of the batches. Replicas that shared four saturated cores took 62 µs per grant before these changes, at 50,600 grants/s and 0.024 entries per grant.
  On 12 cores they take 103-107 µs, at 0.05-0.09 entries. Apply is half of the four-core profile, mostly in cache misses. `PrefetchState` does not load the queue of a name.
- The guess that the collector causes the direct p99 was not confirmed: with `GOGC=1500` it was 89, 23 and 15 ms.
- `BenchmarkWriteMix/swaps` is still 1-4% slower than in release 0.4. Its profile shows no function of the locks. The likely cause is the contender's state in each record.

## The fleet's try-locks beside 0.4

Both releases ran under the generator of 0.5 on 32 cores, alternating, with five replicas. No run had a violation. The host withheld 0.8 to 0.95 cores in the last runs of 0.5, and at most 0.2 in the others.

| `fleet` | | 0.4 | 0.5 |
|---|---|---|---|
| Scale 1, 30 s | µs per request | 40.4, 40.4, 40.5 | 40.9, 40.1, 40.2 |
| | Lock p99, ms | 8.4, 9.6, 16.0 | 12.0, 8.3, 16.3 |
| | Read p99, ms | 9.2, 10.6, 14.0 | 12.3, 7.9, 17.3 |
| `--client batch --rate 10 --read-factor 0.1 --data-scale 0.1`, 15 s | µs per request | 17.1, 16.7, 17.2 | 16.7, 16.9, 17.6 |
| | Lock p99, ms | 29, 23, 29 | 25, 24, 47 |

The difference is within the noise. The Python benchmark, in the runs of `docs/performance.md`, made 66, 72 and 92 handovers a second with 0.4, and 412, 155 and 388 with 0.5.
