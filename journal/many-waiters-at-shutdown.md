# A shutdown left the keys of thousands of waiters

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With fsync at 100 ms, SIGTERM left 4,832 keys of a follower's 12,000 waiting `Lock` calls, and 2,151 of a proxy's 4,000. Each later held its lock for a call that had failed.

**Cause.** Withdrawals share the [limit on `Lock` requests](lock-burst.md), which can be as low as 128. The shutdown gave up after 3 s, even while they succeeded.

**Fix.** The 3 s count from the last call that finished, up to 20 s in total.

**Cost.** Such a shutdown takes up to 17 s longer.

**What remains.** Keys that need more than 20 s stay until their calls are repeated or their leases end. The limit is below the 30 s after which Kubernetes kills a process by default.
Deleting several keys in one transaction was not tried, because each withdrawal has its own caller and receipt.

**Tests.** `TestShutdownWaitsWhileWithdrawalsSucceed` failed before. `TestKnownIssueShutdownLeavesKeysAfterItsTimeLimit` shows the rest.
