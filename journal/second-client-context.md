# A second Go client failed under the first one's lock

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** All calls of another client under `lock.Context()` returned `ErrClusterChanged` at once.

**Cause.** A lock's context is bound to its client's record of the cluster, and the other client compared that with its own.

**Fix.** The binding's key names the client.

**Cost.** None.

**Test.** `TestCallsRunUnderLockOfOtherClient`.
