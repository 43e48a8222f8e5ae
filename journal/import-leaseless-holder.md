# An import dropped a holder without a lease

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A holder of etcd's `Mutex` put its key without a lease, and etcd compacted. After an import, which asked nothing, its fence passed and the lock was granted again.

**Cause.** Keys without a lease were never listed as ambiguous, because `users/123` is such a key.

**Fix.** `import` and `upgrade finalize` list such a key if the lease of its name exists. A holder that still works has that lease, and few data keys are named after one. The operator decides, so a wrong guess blocks nothing.

**Cost.** An import can ask about keys such as `owners/<lease ID>`.

**Tests.** `TestImportNeedsChoiceForKeyWithoutLeaseWhileLeaseOfItsNameExists`, `TestKeyWithoutLeaseIsAmbiguousWhileLeaseOfItsNameExists`.
