# `member update` accepted dead addresses for every voter

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** The cluster stayed healthy on its open connections, but no voter could have dialed another again.

**Cause.** The check of the quorum applied only to changes of the number of voters.

**Fix.** The replica that serves the update dials every voter at the address that it would have. It refuses if no majority answers, unless the moved voter is the only absent one, or did not answer before either.
The check precedes the proposal, so at first two concurrent updates could both pass it. The proposal now names the voters and addresses that were checked. The leader refuses it if they have changed, and the replica checks again.
The log holds only the outcome, so its format is unchanged. A leader of release 0.5 ignores that field. So a replica that finds further changes of the voters after its commit checks again, and reverts its update if that fails. The open connections still give it a quorum. Both of two such updates can be reverted, and a replica that dies between the two commits leaves its update.

**Cost.** One connection to each voter per update.

**Tests.** e2e: `TestUpdatesToDeadAddressesKeepQuorum`, `TestConcurrentUpdatesToDeadAddressesKeepQuorum`; upgrade: `TestConcurrentUpdatesUnderLeaderOfCoordinationReleaseKeepQuorum`.
