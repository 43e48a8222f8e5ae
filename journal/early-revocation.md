# Two holders worked at once after a fault of 7 to 9 s

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With default settings, a partition, a pause or a proxy restart ended just after the holder had been told to stop. The next holder started 0.01 to 0.2 s later, instead of 3 s, and both commands wrote to one file.
With `lock --ttl 100ms`, 23 of 30 commands overlapped the next holder after a pause.

**Cause.** One context meant both "stop working" and "release". At 70% of the TTL, both packages sent a revocation and retried it, so it committed as soon as the fault ended.
`lock` derived its margin from the flag, although the cluster had granted 2 s. No check noticed: the fault suite counted a holder's interval only until its context ended.

**Fix.** A session has a separate release signal. Only the owner's `Unlock`, `Close` or end of `with`, a failed acquisition and a deleted key give it. Otherwise the lease is revoked at 100% of the TTL. `lock` uses the granted TTL.
`elect` exits at 70% without a release, because its work is outside the process.

**Cost.** After such a fault, a lock whose owner does not release it is free up to 30% of the TTL later.

**Tests.** `TestWorkOfLibraryHoldersDoesNotOverlap`, `TestWorkOfLockCommandsDoesNotOverlap`, `TestSessionKeepsItsKeysWhileItsWorkStops`, `TestLockCommandUsesGrantedTTL`, `TestElectCommandLeavesUnconfirmedLeaseToExpire` and `test_work_of_holders_does_not_overlap`.
In every fault scenario, three holders with a TTL of 2 s now work until their lease can expire, and `lock-exclusion` compares those intervals. With the early revocation restored, two of six scenario runs reported an overlap.

**A second path,** found by reading: `elect` released at once after a loss that left its key in existence. It now leaves the key to expire, and attaches its lease to a key that has none (`TestElectLeavesRewrittenKeyToExpire`).
