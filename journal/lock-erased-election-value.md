# `Lock` erased the election value of its lease

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After a `Lock` with the name and the lease of a leader, the leader's value was empty. etcd 3.7.4 keeps it.

**Cause.** A call adopts an existing key by writing it, and `Lock` wrote its empty value.

**Fix.** `Lock` adopts with `ignore_value`, as a repeated adoption does. `Campaign` still sets its value.

**Cost.** The adoption's event contains the value.

**Test.** `TestLockKeepsElectionValue`.
