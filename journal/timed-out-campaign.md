# A `Campaign` that had timed out overwrote an acknowledged `Proclaim`

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A candidate repeated `Campaign` on a follower that was then cut off. The call passed its deadline, the leader acknowledged a `Proclaim`, and after the partition the call's value replaced the proclaimed one.
That happened in 7 of 10 partitions with 100 elections each, and in 0 of 10 since the fix.

**Cause.** `Lock` and `Campaign` wait for the outcome of a write even after they have failed, because it [says what to withdraw](lock-withdrawal.md).
That also hid the cancellation from the replica, so the fixes for [canceled](canceled-write.md) and [timed-out](timed-out-write.md) writes skipped it. A proxy had the same mistake, and sent the write again after any outage.
`Proclaim`, `Resign` and `Unlock` pass their cancellation on. The writes of a withdrawal must outlive the call, and set no value.

**Fix.** The call still waits for the outcome, but its failure now cancels the write.

| Where | What happens to the canceled write | Test |
|---|---|---|
| A replica | It is withdrawn if the leader is unreachable, and dropped once the log shows that it did not commit | `TestCampaignThatTimedOutOnIsolatedFollowerNeverWrites` |
| A replica that has not detected the partition | It is withdrawn at the request timeout | `TestCanceledWriteThatAwaitsOutcomeIsWithdrawnAtDeadline` |
| A proxy | Further copies are no-ops with its number | `TestCampaignThatTimedOutOnIsolatedProxyNeverWrites` |

If an earlier copy was executed, the no-op returns that outcome, and the key is withdrawn as before. `TestCanceledLockOnProxyWithdrawsKeyAfterLostResponse` guards that, and passed before too.

**Cost.** A type assertion for each write, and a context callback for each write of these calls on a proxy; neither was measured. No format changes.
At cluster version 1, a proxy's later writes wait for the outcome of such a canceled write, as they do for any other.

**What remains.** The [limits of any canceled write](canceled-write.md#what-remains). A write that has reached the leader, or a proxy's upstream, may still commit.
