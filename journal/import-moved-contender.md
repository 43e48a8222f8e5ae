# `import` dropped a contender whose lease changed in etcd

**Found by** a model that read the code and wrote none of it.

**Symptom.** `Proclaim` after `concurrency.ResumeElection` moves the leader's key to another lease. After an import that key is no contender, so the Lock and Election services ignore it. Other contenders are kept.

**Cause.** etcd counts every key under the name, and stores no contender status. The import copies only each key's latest record, so its present lease decides, as for a key that was moved before `upgrade finalize`.

**Fix.** The import reads the record of the key's creation. If etcd has compacted it, the name decides, [as at `upgrade finalize`](contender-status.md#keys-that-moved-before-version-4).

**Cost.** One more lookup for each rewritten key with a lease and a hexadecimal name.

**Tests.** `TestImportKeepsContenderWhoseLeaseChanged`, and `TestImportKeepsContender` for an unchanged lease.
