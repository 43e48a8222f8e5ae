# An outage made a healthy item a dead letter

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** 100 workers claimed with a timeout of 5 s while the cluster was down for 12 s. Afterwards the only item used up to five attempts that no worker had received, in Go and in Python.

**Cause.** A claim that timed out could not send its release. After the TTL, its package also started to revoke the lease, and the two requests raced when the cluster returned. A revocation uses an attempt, and passes the item to the next such worker.

**Fix.** Both packages revoke a lease only after the releases of its unused workers have been answered.

**Cost.** That revocation comes one commit later. A lease that expires first can still use an attempt.

**Tests.** `TestRevocationFollowsReleaseOfWithdrawnWorker`, `test_revocation_follows_release_of_withdrawn_worker`. The tester's case passed 3 of 3 runs in each package.
