# Lease expiry: a lazily updated heap, run by every entry

## Problem

Renewals go through the log, so every replica applies all of them: 20,000 a second over 60,000 leases.
Expiry must pick the same leases in the same order on every replica, because each expired lease with keys
takes a revision. That includes a replica that was just restored from a snapshot and has rebuilt its
structures in another order.

## No expiry command

The first design had the leader propose a list of due leases. That needs rules for a renewal that commits
between the decision and the list, for a reused ID, and for a list from a deposed leader. Instead, every
entry carries a log time, and applying it first removes the leases whose deadline is at or before that time.
The leader only has to append an entry, empty if need be. A renewal in the same entry finds its lease gone
and gets TTL 0.

One entry expires at most 512 leases, so that a mass expiry interleaves with other writes. While more are
due, the leader appends the next entry at once. 20,000 leases of one key each take 25 ms of apply time in
total (`BenchmarkMassExpiry`), about 0.6 ms per entry. The constant is part of the log's meaning.

That bound was not enough under the full `fleet` load, where entries follow each other within 0.1 ms and an expiry with its cache misses costs
several times as much. All 20,000 expired back to back, and the read p99.9 of an 18 s run was 142 ms (2 GB, one core of steal). An entry now also
expires at most one lease per 18 µs of log time since the previous entry. In three 13 s runs with 200 MB the read p99.9 was 10, 14 and 26 ms.
The p99 of the expiry delay rose from 250 ms to 283-297 ms. The budget depends only on two log times, so it needs no state.
It changes the meaning of a log: the audit replayed one from the previous commit, and about 30 puts took other revisions. No format had been
released, so the version stayed 1. After a release, a change to either constant needs a command that switches it on.

## Finding the due leases

`go test -bench Renew ./internal/lease`, 60,000 leases renewed in random order every 3 s, three runs on a
loaded AMD EPYC VM. The time includes the lookup, the state hash and the deferred heap work.

| Option | ns per renewal | |
|---|---|---|
| Heap, updated at each renewal | 526, 590, 636 | |
| Heap of stale deadlines, corrected when an entry reaches the top | 344, 357, 456 | Chosen |
| A FIFO list per TTL value | not built | Ties would expire in renewal order, which a snapshot would have to record |

A renewal only writes the lease's deadline. The heap's key is a lower bound, so when the top entry's key is
current, that lease is the true minimum by (deadline, ID), whatever the heap's shape. The limit of 512 counts
real expiries only: counting corrections would make a restored replica, whose heap has no stale keys, expire
more per entry than the others. `TestReplicasAgree` and `TestExpiryOrderMatchesModel` check this.

Wrong guess: a renewal was expected to cost under 100 ns. It costs about 400 ns in `BenchmarkApply`, and the
profile puts two thirds of that in two cache misses, the map's bucket and then the lease. An open-addressing
table with inline records would save one. It was not built: renewals take about 1% of a core at the fleet load.

## Keys and snapshots

A lease holds its keys in a slice, with a map from key to index above eight keys. Most leases have one or two.

A snapshot records 24 bytes per lease and no keys, because each key names its lease. Capturing 60,000 leases
pauses apply for 0.8 ms (`BenchmarkCapture`), however many keys they have. The price is one scan of all keys
in `Restore`, on one core: 2.4 s for 8 million keys that were inserted in random order. It is the first thing
to parallelize if a restart must be faster.

Revoking one lease is one revision, so a lease with a million keys pauses apply for all of its deletes.

[request-costs](request-costs.md) later replaced the layout of leases, limited their keys, and paced expiry by cost.
