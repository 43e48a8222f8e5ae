# `member update` accepted dead addresses for every voter

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** The cluster stayed healthy on its open connections, but no voter could have dialed another again.

**Cause.** The check of the quorum applied only to changes of the number of voters.

**Fix.** The replica that serves the update dials every voter at the address that it would have. It refuses if no majority answers, unless the moved voter is the only absent one, or did not answer before either.
The check precedes the proposal, so two concurrent updates can both pass it.

**Cost.** One connection to each voter per update.

**Test.** e2e: `TestUpdatesToDeadAddressesKeepQuorum`.
