# `undo` stopped under a quota that both states fit

**Found by** a tester (a model) that wrote none of the code. `0f4185e` has it too.

**Symptom.** After a mistaken rename of 700 keys, `undo` restored 200 and stopped with `quota exceeded`. No repetition advanced.

**Cause.** It wrote in key order, so the puts preceded the deletions that make room for them.

**Fix.** It completes all deletions, and all reverts to shorter values, before the other steps. The same case now writes all 1,400 keys.

**Cost.** One more read of the file of steps.

**Test.** `TestUndoFreesQuotaBeforeItRestores` failed before.
