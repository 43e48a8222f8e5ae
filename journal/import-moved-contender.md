# `import` drops a contender whose lease changed in etcd (open)

**Found by** a model that read the code and wrote none of it.

**Symptom.** `Proclaim` after `concurrency.ResumeElection` moves the leader's key to another lease. After an import that key is no contender, so the Lock and Election services ignore it. Other contenders are kept.

**Cause.** etcd counts every key under the name, and stores no contender status. The import copies only each key's latest record, so its present lease decides, as for a key that was moved before `upgrade finalize`.

**Why it is open.** Only the record of the key's creation tells such a key from other data, and etcd may have compacted it. No fix was tried.

**Tests.** `TestKnownIssueImportKeepsContenderWhoseLeaseChanged`, and `TestImportKeepsContender` for an unchanged lease.
