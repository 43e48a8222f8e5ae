# A spare and `member replace` both replaced one voter

**Found by** two testers (models) that wrote none of the code.

**Symptom.** The new machine started later than `--spare-delay`. The command failed with `member not found`, and left four voters and no spare.

**Cause.** The command promoted its learner without checking that the old member still existed.

**Fix.** Before each attempt it reads the members. If the old one is gone and the number of voters is restored, it stops, and says that the learner can be a spare.
The two steps are not atomic: a spare that acts within the milliseconds between them still leaves four voters.

Repeating the command then advised `member promote`, which gave four voters too. The membership that clients see does not say whom a learner was to replace, so the message now gives the number of voters and the action for each case.

`member remove` also counted learners, and left one voter without `--force`. It now counts voters.

**Failed attempt.** Looking for a member that had been a spare at the command's start missed one that had not yet published its `--spare`.

**Cost.** One `MemberList` per attempt.

**Tests.** e2e: `TestReplaceStopsOnceSpareHasReplacedMember`, `TestRemovalThatLeavesOneVoterNeedsForce`.
