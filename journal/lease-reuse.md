# The Go package reused the lease of a lost lock

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After one lock's lease was revoked, `Lock` of a free name failed with `requested lease not found`. `GetLease` of a broken lock returned the lease of a later lock, so its keys outlived the lock.

**Cause.** A lease went to the idle pool whenever the deletion of its keys had succeeded, also if they were already gone.

**Fix.** A lease is reused only if `Unlock` itself has deleted the key. An acquisition whose idle lease has been revoked takes another. `GetLease` after a reuse returns a lease that does not exist.

**Cost.** One revocation and one grant after each lost lock.

**Test.** `TestLibraryDoesNotShareLeaseOfEndedLock`.
