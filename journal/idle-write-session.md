# A failover failed the first writes of an idle proxy

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After 11 minutes without a write, a proxy's next writes met a paused leader. 80 of 80 failed with an unknown outcome.

**Cause.** The proxy numbered them in a session that had expired, and sent them again after the failover. The refusal of a second copy does not tell whether the first was executed.

**Fix.** A write that follows 585 s without one registers a new session first. An unsettled write prevents that, so no write gets a second number.

**Cost.** One registration for a write after 585 to 660 s of idleness. After a longer time it saves a refused write.

**What remains.** A session that ends for another reason, or while a write is unsettled, has the [documented](../docs/proxy.md#writes) result.

**Test.** `TestWriteAfterIdleTimeoutRegistersAgain`. On real processes, 20 of 20 such writes succeeded, and the key's version matched the number of puts.
