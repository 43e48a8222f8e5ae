# Python doubted a lock that was held until its release

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** The response to a `Release` was lost, and another lock of the lease was then deleted. The `with` block raised `LeaseUnconfirmedError`.

**Cause.** The release was also the confirmation, and the lease's loss revision [names no key](python-primitives.md).

**Fix.** If the lease has other contenders, the end of a block confirms its lock by a read before the release.

**Cost.** One more round trip before the handover, for a client with several locks. A lock that is both acquired and lost while the release is unanswered still gives that error.

**Test.** `test_lock_that_is_lost_after_lost_release_is_not_reported`.
