# A restore deleted data that counted as contenders

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After `import --ambiguous-contenders locks`, a later restore had none of 100 keys `carts/1001` to `carts/1100`. It also deleted a contender's key that a put had made permanent.

**Cause.** The choice marks such keys as contenders, and a restore deleted every contender.

**Fix.** A restore treats a contender that may be data as it treats a try-lock: the key gets new revisions, and leaves the lock's queue. That is one without a lease, or one on another lease than that of its name, without a state or a creator.
If it was a holder, its fence fails, and its lease cannot be renewed.

**Rejected.** A status of its own for chosen keys: the record has no spare value, and the keys that release 0.5 has marked would still be deleted.
Keeping every contender that a plain put has created: an imported waiter of etcd would find its own key, and [pass its predecessor](restore-history.md).

**Cost.** A permanent key `NAME/<lease ID>` blocks etcd's `Mutex` until it is deleted, as it did before the restore.

**What remains.** Data that is created on the lease of its name, such as `session/4` on lease 4, is a contender, as in etcd. A restore deletes it at once, and not when its unrenewable lease ends.

**Tests.** `TestRestoreKeepsChosenAmbiguousKeyAsData`, `TestRestoreDeletesContendersAndRenumbersLeasedKeys`.
