# Two concurrent removals left one replica

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Of three voters, `member remove n1` and `member remove n2` both succeeded without `--force`. A single replica cannot grow again.

**Cause.** The command checked a list that it had read earlier.

**Fix.** An unforced removal carries a field with which the leader refuses to leave one member, or one of several voters. So do the removals of `member replace` and `member add`, unless the only voter is replaced. The log holds only the outcome, so its format is unchanged.

**Rejected.** Sending the checked voters, as `member update` does: two removals of learners beside one voter change no voter.

**What remains.** A replica or leader of release 0.5 ignores the field, and a removal cannot be reverted (`TestKnownIssueConcurrentRemovalsUnderLeaderOfCoordinationReleaseLeaveOneVoter`). Refusing removals under such a leader would block the replacement of a dead member during an upgrade.

**Test.** upgrade: `TestConcurrentRemovalsKeepTwoVoters`.
