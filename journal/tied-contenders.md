# Two contenders of one transaction both held the lock

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** One transaction put `job/<A>` with lease A and `job/<B>` with lease B. `Lock` then succeeded at once for both leases, with one token.

**Cause.** A predecessor is a contender with a lower create revision, so neither key had one.

**Fix.** `Lock` and `Campaign` refuse to adopt a key while another contender has its create revision. The call already read those contenders.
Ordering the two by key would have excluded them, but given both the same fencing token.

**Cost.** None for other calls. The packages and etcd's `concurrency` package create each key in a transaction of its own.
The latter decides in the client, so it still accepts two such keys that an application has created for its sessions. That was not run.

**Test.** `TestLockRefusesContendersOfOneTransaction` failed before.
