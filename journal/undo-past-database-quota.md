# `undo` could not take back the change that exceeded `--quota`

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With `--quota 2MiB`, a mistake lengthened one value and added 21 keys of 100 KB. `undo` stopped after 0 of 22 keys with `database space exceeded`. No repetition advanced.

**Cause.** Deletions shared their transactions with the [reverts to shorter values](undo-under-quota.md). Past `--quota`, a replica refuses every transaction that has a put.

**Fix.** `undo` completes all deletions first, in transactions of their own.

**Cost.** One more read of the file of steps, and about one more commit.

**Test.** `TestUndoRevertsChangeThatExceededDatabaseQuota` failed before.

**What remains.** If the data still exceeds `--quota` after the deletions, as when the mistake only lengthened values, `undo` stops with the same error, like any put. It continues once the quota is raised or other keys are deleted.
