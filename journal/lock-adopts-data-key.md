# Lock took over a data key, and granted a held lock

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** With the data key `jobs/7` and the lock `jobs` held by lease 6, `Lock(jobs, 7)` succeeded at once, with a lower token than the holder's. It also erased the value.

**Cause.** A call that found its key took it for that of an earlier call, and rewrote it with its lease. The key kept its create revision, so it became a contender ahead of a holder that had ignored it.

**Fix.** The transaction that adopts a key also compares its lease. If the key has another lease or none, the call fails with `FailedPrecondition` and writes nothing.
Reading the lease first would leave a race, and `keys_only` hides it. The fix needs no cluster version. [contender-status.md](contender-status.md) covers a data key that a plain put attaches to the lease.

**Cost.** One more comparison in a repeated call's write.

**Test.** `TestExistingLockKey/DataIsNotAdopted`, on a replica and through a proxy.
