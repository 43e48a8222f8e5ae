# With three voters, a spare's death during its promotion ended the quorum

**Found by** the design of [spares](spares.md).

**How it showed.** The spare was promoted, and died before the dead voter was removed. Two of four voters were left, so nothing committed until one of the others returned.

**Cause.** From an odd number of voters, the promotion came first, and the quorum of four needed the spare.

**Fix.** Three voters remove first, as an even number does. The two that remain are a quorum of each step.

**Found on the way.** The exhaustive search showed an operator's removal between the steps, which left one voter. The leader now refuses that while a spare's promotion is pending.

**Cost.** If the spare dies between the steps, the cluster has two voters until it returns, another spare replaces it, or the operator adds a member. The former voter's return no longer helps, because it has been removed.

**A second spare never filled in,** as a tester (a model) saw by reading: the leader looked only for silent voters, and the dead spare was a learner. It now replaces a silent spare whose promotion is pending, after the same delay. Removing that learner changes no quorum.

**What remains.** Five voters with two dead ones must promote first, and `member replace` always does. Both need the new member between their steps: `TestKnownIssueSpareThatDiesBesideTwoDeadVotersEndsQuorum`.

**Tests.** `TestSpareThatDiesBetweenStepsLeavesQuorum`, `TestSecondSpareReplacesSpareThatDiedBetweenSteps` and `TestSpareThatDiesAsVoterLeavesQuorum`.

**The two late recoveries stay open.** `TestKnownIssueClusterWithSparesRecoversLate` and `TestKnownIssueMemberWithSmallWindowCatchesUpLate` are single seeds whose [causes](simulator.md#liveness-reports-beyond-the-first-2000-seeds) are a window of 1,000 bytes and frames that outlast their process. No fix was tried: a larger window would lift the bound on a follower's memory.

Seed 200001201 has since come to pass, also without this change. Seeds 200004624 and 200001270 fail with and without it, with a late new member and the same window, so the test now has the first of them too.
Of 2,500 seeds with spares, only the known 1000000000805 failed, and none of the first 2,000 without spares.

**An extra voter,** found by a tester (a model) that wrote none of the code. If the operator adds a voter beside a dead pending spare, a second spare still replaces that one, and is promoted (`TestKnownIssueSpareIsPromotedBesideAddedVoter`). No fix was tried. The second spare's rule stays, because two voters are worse than four.
