# The packages' former holder wrote after a transfer

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A delayed `Commit` replaced the successor's acknowledged write. Without any fault, a transferred lock still passed `Commit`, `SubmitFenced` and `CompleteFenced`, and so did Python's.

**Cause.** The fences compared the create revision, which a transfer keeps.

**Fix.** A fence compares the mod revision of the lock's first key, which a transfer raises, and a transferred lock refuses locally. If the key has only changed within the tenure, nothing was written, and the call is repeated with the new revision. Continuous proclamations could defeat each repetition, so they wait for it. Go's `Transfer` also canceled its own argument if that was the lock's context, and now outlasts it.

**Cost.** One more round trip after a break or the move to another lease. Before cluster version 6, a submission or completion that is already on its way can still pass after a transfer.

**Test.** `TestFormerHolderWritesNothingAfterTransfer`, `TestFencesOutlastChangesWithinTenure`, `python/tests/test_tenures.py`.
