# A rebuilt leader reported its verification before it had saved it

**Found by** the simulator, with seed 1000000003369.

**How it showed.** A member with an erased disk won a unanimous election, reported that it was verified, and lost power. A second of three disks was then erased. Two disks counted as empty, so the cluster waited for the operator.

**Cause.** The mark of an empty disk is cleared by a write. A follower announces its verification only after that write, but a new leader's status showed it at once. That status tells an operator or a rollout that the next disk may go.

**Fix.** The status, and with it readiness, waits for that write. The protocol is unchanged: the leader's own entries count only after the same write.

**What remains.** Only the report moved, as a tester (a model) noticed. A power loss between the election and that write still leaves the member empty, and two such disks are a lost majority. No fix was tried.

**Cost.** Such a leader, including the first of a new cluster, serves one sync later.

**Test.** `TestRecoveredMemberDoesNotCountAsEmptyAfterPowerLoss`. Open: `TestKnownIssueRecoveredMemberCountsAsEmptyAfterPowerLoss`.
