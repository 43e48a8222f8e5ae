# After an export, etcd granted a held lock to a try-lock

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After `snapshot export --keep-locks`, a try-lock took `jobs/report` in etcd while `quorate lock` still ran its job.

**Cause.** Apply creates the guard `NAME` only when a try-lock is attempted, and etcd has no such rule.

**Fix.** The export creates the guard of every name that has a holder of `Acquire`. For shared holders it uses the lease with the longest TTL, because etcd restarts all TTLs and the packages cannot renew there.

**Cost.** One key per held lock.

**Test.** `TestExportGuardsHoldersAgainstTryLocks`.
