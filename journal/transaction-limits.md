# Limits that were checked for each put of a transaction

**Found by** testers (models) that wrote none of the code.

**How it showed.** A full prefix refused a transaction that swapped two values, or that shrank it, if the growing put came first. A lease with 49,997 keys accepted a transaction of 2,941 more.

**Cause.** The quota was compared with every partial sum. The lease's limit was compared with the state before the transaction.

**Fix.** From cluster version 4, planning collects the puts, and both limits apply to their sum. A lease's new keys are counted exactly only if all puts together could fill it.
That count first detaches the keys of a pending large delete, because replicas complete one at different times.

**Cost.** Cluster version 4, and one more pass over a transaction's puts. A transaction that exceeds a quota and has another error now reports the other.

**Tests.** `TestQuotaLimitsSumOfTransaction` and `TestTransactionCannotOverfillLease`.

## A quota after a large delete

After a delete of over 1,024 keys that left a part of a prefix, puts failed as over the quota until the recount ended. An exact use needs sizes in the store's tree, and a lower bound would let the prefix exceed its quota.
From cluster version 4, such a put continues the count by up to 960 keys. If that does not decide, it is refused as overload, which clients may repeat.
Tests: `TestQuotaExcludesKeysOfLargeDelete` and `TestUndecidedQuotaRefusesAsOverload`.

A tester (a model) that wrote none of the code read that this scan was not charged: in a test, 80 refused puts of one entry read 81,920 keys at a cost of 640, and a transaction could scan once for each of its quotas.
Now the limit is per command, and the scan counts toward the write's cost. No estimate includes it, so it always comes from the budget for overruns, which bounds it to one key per microsecond.
It may use only half of that budget; otherwise one full prefix would make other writes fail. Past that, a put is refused as overload without a scan. Test: `TestQuotaCountOfWritesIsChargedAndBounded`.

## Expiry behind large leases

Expiry deletes about 625,000 keys a second, so a lock's lease expired late behind leases that held millions of keys. From cluster version 4, a put that takes a lease to 128 keys
moves it to a queue of its own, which snapshots record. A lease of that queue that is 500 ms late waits for all other due leases.
Test: `TestSmallLeaseExpiresBeforeBacklogOfLargeLeases`.

At first only a put set that mark. A tester (a model) that wrote none of the code saw a lock expire 5.3 s late behind 3.4 million keys from before `upgrade finalize`, a restore or an import.
These three now mark the existing leases, and an import first attaches its keys. That costs one pass over the leases. Tests: `TestLargeLeaseOfVersion3IsMarked` and `TestImportedSmallLeaseExpiresBeforeLargeLeases`.

**Failed attempt.** Commit `d5f0858` decided at expiry, and postponed each late lease by its exact key count. During a large delete that count needs a read of all its keys, so one entry read the whole backlog, every 500 ms.
A tester (a model) that wrote none of the code thereby stalled all writes for 30 of 33 s, with 6 million leased keys. The mark needs such a read only of one lease, near 128 keys.
Tests: `TestExpiryDuringDeletionReadsOnlyLeasesThatItRemoves` and `TestLargeLeaseMarkDoesNotDependOnProgressOfDeletion`.

**Still open.** The large leases themselves end late. `TestKnownIssueLeasesWithMillionsOfKeysExpireLate` shows it.

**Failed attempt: a faster pace.** 60 leases with 3 million interleaved keys were due together on one replica, beside 32 writers, on four shared cores. One run each:

| Log time per unit of cost | The last lease ends after | Puts per second, before and during | Slowest put |
|---|---|---|---|
| 400 ns (kept) | 4.9 s | 13,300 and 5,200 | 65 ms |
| 200 ns | 2.5 s | 18,300 and 2,900 | 68 ms |
| No pacing | 2.7 s | 13,000 and 55 | 2.7 s |

So no pace meets 2 s there, even if it stalls every write. 200 ns would pass the test, which has 1.5 million keys, but leaves the apply loop no reserve for the renewals of live leases.
A fix must hide a lease's keys without visiting them. The store can do that only for a range, because its tree counts the keys below each node.
