# `quorate watch --count` stopped inside a transaction

**Found by** reading.

**Symptom.** A script that continued with `--after-revision` and the last printed revision never saw the transaction's other changes.

**Cause.** The count was checked after each event.

**Fix.** It is checked at the end of each revision.

**Cost.** The command can print more lines than `--count`.

**Test.** clients: `TestWatchCountEndsWithCompleteRevision`.
