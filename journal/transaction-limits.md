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
From cluster version 4, such a put continues the count by 1,024 keys. If that does not decide, it is refused as overload, which clients may repeat.
Tests: `TestQuotaExcludesKeysOfLargeDelete` and `TestUndecidedQuotaRefusesAsOverload`.

## Expiry behind large leases

Expiry deletes about 625,000 keys a second, so a lock's lease expired late behind leases that held millions of keys. From cluster version 4, a lease with about 128 keys or more that is 500 ms late
gets a new deadline just before the log time, in the order of the leases' costs. The deadline is replicated, so the order survives a snapshot. Large leases thereby wait for all small ones.
While a large delete is pending, apply reads the key list of each such lease once, without a charge, because its exact size decides.
Test: `TestSmallLeaseExpiresBeforeBacklogOfLargeLeases`.

**Still open.** The large leases themselves end late, because a faster expiry would stall all writes. `TestKnownIssueLeasesWithMillionsOfKeysExpireLate` shows it.
