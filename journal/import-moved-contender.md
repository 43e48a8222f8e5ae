# `import` dropped a contender whose lease changed in etcd

**Found by** a model that read the code and wrote none of it.

**Symptom.** `Proclaim` after `concurrency.ResumeElection` moves the leader's key to another lease. After an import that key is no contender, so the Lock and Election services ignore it. Other contenders are kept.

**Cause.** etcd counts every key under the name, and stores no contender status. The import copies only each key's latest record, so its present lease decides, as for a key that was moved before `upgrade finalize`.

**Fix.** The import already reads every record that etcd retains. It marks a key if an earlier version, since the key's creation, had the lease of its name.
That includes a key without a lease, which blocks the lock in etcd too.

**Failed attempt, and still open.** A move that etcd has compacted leaves a key that equals data, [as at `upgrade finalize`](contender-status.md#keys-that-moved-before-version-4). Guessing from its name took data for contenders.

**Cost.** One more lookup for each earlier version of a contender.

**Tests.** `TestImportKeepsContenderWhoseLeaseChanged`, and `TestImportKeepsContender` for an unchanged lease.
