# What a call costs in a proxy's own code

Unless stated, runs are on three cores of an Intel host whose speed varied by a factor of two within seconds. So small gains are given as shares of one `perf` profile.

## The fixes of release 0.6

| Fix | Cost |
|---|---|
| The cluster ID of a read, checked again at its response | 0.9% of a rack proxy's gets, about 30 ns. Unchanged |
| The scan of a range's response for contenders, only beside an unsettled put | 36 ns per key (`BenchmarkListsContender`). Unchanged |
| [The wait of other ranges for earlier puts](read-after-group-grant.md) | Below |

[range_latency.go](experiments/proxy-cpu/range_latency.go) reads 100 keys through a proxy and three replicas on loopback, beside four closed loops of puts to other keys. The cells are medians in ms, of the quietest of three runs. The large range has 200 KiB.

| Build | Puts | Plain | Limit | Count | In a Txn | Large |
|---|---|---|---|---|---|---|
| 0.5 | With a lease | 0.42 | 0.32 | 0.27 | 0.35 | 0.89 |
| With the fix | Without a lease | 0.48 | 0.59 | 0.61 | 0.64 | 1.15 |
| | With a lease | 0.44 | 0.54 | 0.54 | 0.62 | 1.15 |
| Now | Without a lease | 0.55 | 0.72 | 0.75 | 0.79 | 1.49 |
| | With a lease | 0.54 | 0.41 | 0.35 | 0.42 | 1.04 |

The last two rows are from a slower moment: without puts, their limited range took 0.25 ms, against 0.18 for the two before. So the fix costs those ranges 0.3 ms here, and more with a slower commit.

**Decision.** Apply ends a try-lock at a put only if that leaves the key without a lease. So a put with a lease or `ignore_lease` again conflicts only with the ranges of its own key and name (`TestRangeFollowsLeasedPutOnlyOfItsOwnKeys`).
**Beside puts without a lease the cost remains.**

| Not built | Reason |
|---|---|
| Judge a limited range by its response | Only one without `more` is complete: a grant can change the count. Every other page would then cost a second read |
| The replica skips the wait while it has no group or set | It would remove the rest. The read needs a mark in the batch protocol, and the replica must check again after the evaluation, because a group can arrive in between |

## Gets through a rack proxy

The profile of 0.5 is as flat as that of 0.4. Of the tenth that it lost, only the fence's lookup stands out.

| Change | Share of the profile, before and after |
|---|---|
| A fence finds a passed token by the client's ID, without a hash | 2.0%, 0.4% |
| A message's references to the dictionary are prefetched before any is read | Decoding: 6.9%, 5.4% |
| An unordered read starts without a second lock of its lane | 3.0%, 2.4% |
| Six lines of a response and its key are prefetched instead of three lines | Delivering responses: 23.5% and 24.0%, 22.1% and 22.0% |

**The gain in throughput is not resolved.** On AMD, three alternating runs made 182, 245 and 326 thousand gets a second before, and 202, 212 and 301 after, under a varying steal. On the Intel host the new code was faster in five of six pairs.
The kernel has a fifth of the profile, HTTP/2's headers a tenth, and TLS 8%.

## Allocation under `fleet`

One rack with 30 hosts, for 10 s with `GODEBUG=memprofilerate=256`, one run each. The growth of the dictionary to its 16 MiB is left out.

| Bytes per request | Before | After | What remains |
|---|---|---|---|
| Rack proxy | 180 | 72 | 46 in `crypto/tls`, which allocates 24 for each read; the feed's log; probes |
| Host proxy | 380 | 190 | The feed's log, `crypto/tls`, and each write with its copy of the request |

A batch message and a part of a feed allocated the variadic argument of `Send`, and an update of a feed its page and its queue. A block of the log had 352 bytes, and has 96 until a lagging watcher needs its indexes.
At those rates a rack proxy with 100 hosts takes two to three minutes to fill its heap. The runtime collects every two minutes anyway, so less allocation would remove hardly any collection. For that reason writes are still not pooled.

## Not kept

A round of feed updates every 22 ms instead of about 10, with 100 hosts: a rack proxy took 26.2, 30.6 and 26.7 µs per request against 28.0, 27.7 and 26.0, and a host proxy 73, 98 and 71 against 77, 77 and 70. The watch p50 rose from 6 ms to 13-16.

Under `fleet`, the kernel has 55% of a rack proxy's time, and the kernel and Go's scheduler over half of a host proxy's. No function of package proxy has 1% of its own in either.
