# A refused lease ended a healthy Go lock

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** At a full quota, `GetLease` ended a lock that shared its lease.

**Cause.** Every error of the move counted as a loss, also one of the grant, before which nothing had moved.

**Fix.** `GetLease` repeats the grant until the lock ends, and `BindToProcesses` returns the refusal. Python already raised it and kept the lock.

**Cost.** `GetLease` has no error to return, so it waits for as long as the refusal lasts.

**Test.** `TestRefusedLeaseDoesNotEndLock`.
