# Complete returned the revision of the next claim

**Found by** a tester (a model) that wrote none of the code, in release 0.5.

**How it showed.** With `claim_next`, the header's revision was one above that of the completion's puts, so a compare with it failed.

**Cause.** The header was written after the next claim. The checker of the fault suite expected that.

**Fix.** From cluster version 6, the header has the completion's revision, also behind a proxy, and the checker requires it. No new field was needed: the packages of 0.5 already follow the next worker from its own `mod_revision`.

**Cost.** None.

**Test.** `TestCompleteReturnsTheRevisionOfItsWrites`.
