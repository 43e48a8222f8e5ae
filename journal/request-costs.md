# The cost of a request

## Problem

A request's length said nothing about its work. 180 KB of `ignore_value` puts took every replica past 6 GiB, and one 77 KB transaction of
range compares stalled apply for minutes, again after each restart. Figures are from `test/isolation`: three replicas and the test process
on 14 cores of a shared AMD EPYC VM, single runs. The light clients share their process with the heavy ones, so their latencies are upper bounds.

## Writes

A limit per command is not enough, because 32,768 commands of 10 ms may wait for apply. The options, compared by reasoning:

| Option | Verdict |
|---|---|
| A static worst case per request | One range compare in flight per replica, however small its range |
| A queue in front of the proposer | Numbered writes must stay in order, so one would hold up its whole session |
| A token bucket in apply for all work | A sequential client gets refusals from an idle cluster |
| **An estimate from the proposer's state, charged to the existing admission** | No new queue, and the heaviest client is refused first |

An estimate misses the writes in flight: 12,000 `ignore_value` puts can follow one put of 1 MiB. So the command carries its estimate, and only
the excess comes from a replicated token bucket. Without the bucket, a follower that lags by one entry would cause a refusal.

| Longest light request, a million keys | Cost charged once | Cost above 4,096 charged five times |
|---|---|---|
| 64 clients copy 7 MiB each | 596 ms, 3,761 MiB | 218 ms, 1,540 MiB |
| 16 clients exceed the limit with compares | 494 ms | 50 ms |

Wrong guess: a surcharge of 64 for a range in a write refused lock waiters from the 3,200th on. Apply now scans 64 keys instead of 2,048 before it
defers the response, and there is no surcharge.

Replacing a record hashed it again, so deleting a thousand 1 MiB values read a gigabyte. The hashes of records from 4 KiB on are now cached.

## Large deletes

A second large delete, or 257 puts into the first one's range, completed the first in one step. Refusing them would have broken ordinary scripts,
so up to 256 deletions are now pending at a time, and each caches the tree's counts from before it.

The random test on ten million keys then stalled single replicas for 1 to 1.5 s. The first two suspects were real costs, but not the cause:

| Change | Effect |
|---|---|
| A put on a hidden key needs its rank. Each deletion records the rank where earlier ones split its range | `BenchmarkPutDuringDeletions`: 246 and 224 µs to 20 and 13 µs. The stall stayed at 1.4 s |
| Apply skips hidden keys through a bitmap of each leaf's recent slots | A million keys: 900 ms to 64, 50 and 107 ms. Ten million: 1.6 s |
| Stack dumps showed a due snapshot completing the deletions at once. It now gives them 5 ms per step and waits | 116 and 202 ms |

## Leases

Ending a lease in steps would need several revisions, so its keys are limited where they are attached. Five full leases of scattered keys that are
revoked together delay a light client by 94 ms among a million keys, and 135 ms among ten million.

A lease is one pointer-free cache line with up to six key IDs. More are kept sorted, which removes the sort at its end and lets a permission
check bisect. Before, two users who alternated on one lease checked every key each time. `LeaseLeases` and snapshots share pages copy-on-write.

Expiry is paced by cost instead of by count. Even so, 900,000 leases take 1.4 s, so there is one heap per binary order of magnitude of the TTL, and in a backlog
every second expiry comes from the shortest. An unrelated 2 s lease was 0.48 s late, against 14.6 s.

## Reads

Two tiers of fixed size let two slow reads block all others, and only a plain list could stream. Now every large read yields after 8,192 keys, and any
response is measured and then written from the same views.

- With strict turns, all of a client's queued reads would start, and hold memory, before any ends. A read's first 64 slices therefore overtake most of its client's queue.
- A view that outlives a compaction retained history without bound. The writer now revokes it. gRPC cannot send a status inside a message, so the replica pads the message
  and each open nested one with an unknown field, and then sends the status. The padding must be valid protobuf, because a client decodes the message first.
  A proxy must therefore wait for the status before it passes on the last bytes, or its client would get a short list as a success.
- In a profile at seven times the fleet's rate, verifying the token and finding the user took 2.8 s beside 3.7 s for the reads themselves. A proxy's caller now keeps the result.
  Reading 64 keys at one revision with that user took 434, 800 and 268 ns per key beside a saturated writer, against 457, 614 and 575 (`BenchmarkPointRead`): within the noise.

## One budget, in shares

Nine limits had grown beside the output budget: the requests of large reads, two counts of `RangeStream` calls, parked responses, lock queues, JSON bodies, JSON watch
chunks, incomplete requests, and each large read's own headroom. One connection could exhaust the counts and the JSON budgets, and two the incomplete requests.
Blocked calls of generated handlers, such as `Authenticate`, had no limit in bytes. Now one rule decides: the more a client holds, the more it must leave free.

| What a client with c bytes leaves free, beyond 1/8 of the limit L | First, second and third greedy client | Greedy clients until no 192 KiB part fits in 512 MiB |
|---|---|---|
| c | 7/16, 7/32, 7/64 | About 11 |
| min(16c, 3L/8), as large reads had | 1/2, 1/45, 1/48 | About 70 |
| **min(16c, (L + c)/4)** | 1/2, 1/10, 1/50 | About 65 |

These are computed, and `TestHeavyClientsLeaveRoomForOthers` checks the last row.

- With one threshold, a client's queued requests would take its whole share, and its running reads would fail. A request is admitted only if the client could hold twice as much.
- Wrong guess: a JSON watch chunk costs its length. Unread streams then took 779 MiB, and 330 MiB at four times the length. It counts eight times.
- Incomplete requests use the rule but their own counter. On the common one, unread responses would end a proxy's batch stream.

## Locks and elections

`Leader` read all data under `NAME/` and dropped it as it arrived, which still took 2.1 GB for 300 calls. `keys_only` cannot help, because it also omits the lease that
identifies a contender. An extension field of `RangeRequest` now selects contenders in the replica's scan. A server that ignores it returns a superset, so the result is right either way.
A queue's watch is filtered part by part.

A proxy has no credentials with which to withdraw a waiter whose access has ended:

| Option | Verdict |
|---|---|
| Accept the revoked token | It does not show that its user ever had access to the key |
| A ticket on request, for anyone who may write the key | A user could collect tickets for others' locks, and break them after the revocation |
| **A signed receipt in the put's response** | It proves authorship of one version, and needs no further round trip. There is none while auth is off, because there is no signing key |

## Auth data

Each holder of a role had its own compiled copy of the permissions, so memory and the time of a change were holders times permissions. Holders now share a role of
over eight intervals. Apply hashes a whole role at each change, hence the limit of 4 MiB.

## Replicas that fall behind

With replicas on their own cores, the copying transactions delayed one replica's light client by 59 ms and another's by 358 ms. Admission counts only the proposer's
own backlog, so the fastest replica set the pace for all. A long command now keeps its capacity, and its response, until apply has been idle for as long as it was busy.
Refusing would hit a sequential client, and delaying the proposal would hold up a proxy's whole session.
On an idle machine, alternately: 2,196, 49 and 41 ms on `422eeb4`, and 26, 34 and 28 ms on `bd4e9ed`, which has other changes too.

Five revocations of 100,000 scattered keys took 40 to 55 ms each among ten million keys, and every replica admits one at once: 233 ms with three replicas.
Prefetching the entries and last events (91 ms against 94 on a busy machine) and also the tree's leaves (105 ms) gained nothing. The limit is now 50,000 keys.

A stall of 1.3 s on one replica was not the product's: its consensus thread spent 841 ms in one step with no CPU time and no context switch, on a host that stole a quarter of the CPU.

## Other delays

| Cause | Change | Longest light request, before and after |
|---|---|---|
| Every JSON list transcoded on its own goroutine, and the loops yield to the same run queue | Half of the cores transcode at a time | 166, 140, 111 ms; 10, 6, 7 ms |
| Presumably: a sort copies and clears up to 160 MB of candidates without preemption, and a collection waits for that | It copies in steps | 67, 221, 160 ms; 40, 47, 87 ms. One replica alone showed no difference, so the cause is unproven |
| 6 MiB of large commands per replica are a long queue on a slow disk | The window follows the commit latency | With a target of 25 ms: 158, 253, 395 ms; 116, 155, 320 ms, for 18% fewer puts. The target is 50 ms, whose [cost in puts](#a-follower-behind-large-writes) is within the noise |

The light clients first shared their process with the heavy ones, and all replicas shared their cores. Once they were separated, the 251 ms beside `LeaseLeases`
and the 0.3 s beside proxied scans did not recur. The scan of the leases also had no time slices, and now has.
[Performance](../docs/performance.md) has the current figures.

## A follower behind large writes

Large values left one follower behind, by 0.8 to 1.5 s at worst, because the window sees only the majority's latency. Traces of each replica's indexes, every 50 ms, showed two causes:

- The leader sent at most 8 MiB beyond a follower's saved index, and a saturating load keeps about that much unsaved. Any slower sync, or a WAL write that waits for a snapshot,
  then stopped the entries that its reads needed, although it may apply them unsaved.
- With ten million keys, a follower at times receives and applies slowly for 200 to 500 ms, with little unsaved. A collection or first-touch page faults are the suspects; neither was confirmed.

The options ran with 64 writers of 500 KB, and a sleep of 5 ms per MB in one follower's WAL writes, on three cores per replica of a busy machine:

| Each row adds to the previous one | Longest light request, ms |
|---|---|
| Before | 2,044 |
| Committed entries leave the in-flight window, and the follower bounds them at 64 MiB | 1,686: the buffer fills |
| Large proposals wait while a follower has 24 MiB to save | 265 |
| The proposers' windows reopen at their minimum | 166, 217, 318. In the last, the follower lagged in receiving |
| **They also wait for 16 MiB to receive or to apply** | 40, 34, 32, but on seven cores per replica of an idle machine |

A deadline from the follower's last current moment excludes a recovering one and ends the wait for a stalled one. The price is that a follower that is
steadily slow, but drops below the limits every half election timeout, sets the rate of large writes: 185 MiB/s with the sleep, against about 500.

Without the sleep, ten million keys gave 116, 234 and 66 ms, against 769. In the second run a follower's trace has a gap of up to 93 ms, so it may have counted as frozen;
it fell 91 entries behind. Lower limits and a longer tolerance of silence were not tried.

| Thousand puts a second; five replicas, direct, alternately | `237f258` | Now | With a fixed window of 6 MiB |
|---|---|---|---|
| 64 KiB | 2.73, 5.35, 5.04 | 5.97, 5.37, 5.32 | 5.74, 5.49, 5.71 |
| 1 MiB | 0.251, 0.317, 0.323 | 0.409, 0.384, 0.381 | 0.409, 0.378, 0.364 |

## The first result

The longest latency of a client that writes, reads and renews beside each load. Three replicas and all clients share 14 cores of an
AMD EPYC VM, directly and without TLS or auth. Each figure is one run:

    go test ./test/isolation -v -keys 1000000 -duration 3s -memory-mib 4096 -due-leases 900000

| Load | 1 million keys | 10 million keys |
|---|---|---|
| 64 clients copy 7 to 128 MiB per transaction | 218 ms | 46 ms |
| 16 clients send writes with 4,032 range compares | 50 ms | 52 ms |
| 64 read-only transactions with those compares | 29 ms | 16 ms |
| 16 JSON lists of a million keys | 25 ms | 188 ms |
| 2,000 clients list 60,000 leases; most calls are refused | 130 ms | 251 ms |
| 10,000 `concurrency.Mutex` waiters join one lock | 44 ms | 54 ms |
| Five leases of 100,000 scattered keys end | 94 ms | 135 ms |
| Random expensive transactions | 107 ms | 202 ms |
| Peak memory of a replica, and its `--memory-limit` | 1.5 of 4 GiB | 4.8 of 8 GiB |

A 2 s lease that was due with 900,000 others expired 0.5 s late.
The remaining work of a large delete takes about 0.5 s per million keys.
