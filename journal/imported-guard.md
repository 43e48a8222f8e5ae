# An imported guard blocked the lock of its parent

**Found by** reading [the export's guards](export-unguarded-holder.md).

**Symptom.** The lock `x/3` was held on lease 3. After `snapshot export --keep-locks` and an import, the lock `x` was blocked until that lease ended.

**Cause.** The guard `x/3` has the name and the lease of a contender of `x`.

**Fix.** The import marks such a key as data if its value is the key of one of its own contenders, on the same lease.

**Cost.** None.

**Test.** `TestImportedGuardIsNoContenderOfItsParent`, which was an expected failure.

## Two related issues that stay

**Data under `NAME/<its lease ID>` blocks the lock `NAME`** (`TestKnownIssueKeyNamedAfterItsLeaseBlocksLockOfItsParent`). Such a put is, byte for byte, how a client of etcd joins that lock.
Counting only puts within a transaction would cover etcd's Go recipes, but give a second holder beside any recipe that uses a plain put, and the Go `Mutex` would still wait for the key, because it reads the prefix itself. A blocked lock is the safer error.

**`--ambiguous-contenders data` frees a moved holder's lock** (`TestKnownIssueImportAsDataDropsMovedHolder`). [Two histories give the same snapshot](contender-status.md), so the import lists the keys and refuses until the operator chooses.
A choice per key would not stop a wrong one.
