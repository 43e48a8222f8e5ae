# Limits that were checked for each put of a transaction

**Found by** testers (models) that wrote none of the code.

**How it showed.** A full prefix refused a transaction that swapped two values, or that shrank it, if the growing put came first. A lease with 49,997 keys accepted a transaction of 2,941 more.

**Cause.** The quota was compared with every partial sum. The lease's limit was compared with the state before the transaction.

**Fix.** From cluster version 4, planning collects the puts, and both limits apply to their sum. A lease's new keys are counted exactly only if all puts together could fill it.
That count first detaches the keys of a pending large delete, because replicas complete one at different times.

**Cost.** Cluster version 4, and one more pass over a transaction's puts. A transaction that exceeds a quota and has another error now reports the other.

**Tests.** `TestQuotaLimitsSumOfTransaction` and `TestTransactionCannotOverfillLease`.

## Still open

- After a delete of over 1,024 keys that leaves a part of a prefix, its quota counts the deleted keys until the recount ends. An exact use needs sizes in the store's tree,
  and a lower bound would let the prefix exceed its quota. `TestKnownIssueQuotaCountsKeysOfLargeDelete` shows it.
- Expiry deletes about 625,000 keys a second, so a lock's lease expires late behind leases that hold millions of keys. Preferring leases with few keys needs their exact counts, which
  differ between replicas during a large delete until each lease is read in full. `TestKnownIssueLeaseExpiresLateBehindLargeLeases` shows it.
