# The clients reported applied writes as rejected

**Found by** a tester (a model) that wrote none of the code. The cases of the commands were found by reading the code for the same mistake.

**Symptom.** Through a proxy, 13 of 800 calls of `lock.Commit(lock.Context(), ...)` that matched `ErrLockLost` had been applied. `lock --break` did not say that a call that timed out may have been applied,
and `put` and `del` said so only after a timeout or `Unavailable`, not after `Internal`, `Unknown` or `Canceled`.

**Cause.** `ErrOutcomeUnknown` wrapped the cause of the call's context, and the cause of a lock's context is `ErrLockLost`. The commands used etcd's client, with a classification of their own.

**Fix.** The error wraps only `ctx.Err()`, and quotes the cause. It does not wrap the status `Canceled` either, because etcd's `KV` replaces such an error by that of an ended context.
`put`, `del`, `locks` and `lock --break` use package `client`, so they also leave a replica that is cut off. Both packages take the error that release `0f4185e` sends after the compaction of a write's response for an unknown outcome. A write whose result cannot be printed says that it was applied.

**Cost.** Those four commands send one probe before their request, as `get` does.

**Tests.** `TestInterruptedWriteDoesNotMatchCauseOfItsContext`, `TestWriteCommandsReportUnknownOutcome`, `TestPutReportsAppliedWriteIfOutputFails`, `TestLibraryRepeatsOnlyRefusedWrites`.
