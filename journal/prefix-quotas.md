# Quotas by prefix

## Problem

One team filled `--quota`, and another team's `quorate lock` failed. A limit per prefix needs the prefix's size at every write, equal on all replicas.

## Options

None of the rejected ones was built, so they have no measurements.

| Option | Result |
|---|---|
| Refuse at the proposer, as `--quota` does | Rejected. All writes in flight pass together, which is negligible for 8 GiB but not for 1 MiB |
| Sum bytes in the nodes of the B+ tree | Rejected. Every overwrite would walk the tree, also in a cluster without quotas |
| Add to the store's running totals | Rejected. A large delete subtracts its keys when each replica gets to them, so replicas would refuse different writes. A new quota would also scan its prefix in one command |
| Account in the state machine, and count incrementally | Chosen |

## Design

Puts, small deletes and lease ends adjust the quotas that cover their keys, found by one map lookup per distinct prefix length. Without quotas each has one more branch.

A new quota, and a delete of over 1,024 keys that leaves a part of a prefix, start a count. It reads 1,024 keys per millisecond of log time from the logical state, which
hides the keys of pending deletes. Its cursor is replicated state. A delete of a whole prefix sets the use to 0 at once.

The first draft restarted the count from 0 after each large delete. A client that repeats such deletes would then never be refused. So the old figure stays in force as an
upper bound, and a running count always ends before the next starts.

`TestQuotaUseIsExactAndIndependentOfLocalTiming` applies one random log to a machine that leaves deletes pending and to one that completes them and restarts from images.

`BenchmarkQuotas`, three runs on a busy machine: a lock write took 1.83 to 1.98 µs without quotas, 1.57 to 1.82 with one, and 1.84 to 2.16 with 1,024. The noise exceeds the differences.
