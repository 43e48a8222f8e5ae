# A second restore lowered the revision

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A backup from before `upgrade finalize` was restored, and later one from after it. Tokens fell from 1799428949216116 to 32203350678104,
and an open watch silently missed every event, because it waited for a future revision.

**Cause.** The first revision counted microseconds from 1970 or from 2026, depending on the file's cluster version and revision ([cluster-identity.md](cluster-identity.md)).
The file cannot know that another backup of its cluster was restored in the meantime.

**Fix.** Restore, import and export always start at the Unix time in microseconds, which exceeds both former rules.

**Rejected.** An epoch in the replicated state: existing backups lack it, and any rule that depends on the file orders some pair of restores wrongly.

**Cost.** Such revisions have 16 digits, and Lua's cjson prints 14. A client that converts a revision to a number gets the gateway's explicit error,
`omits digits and may be rounded`. It must pass the string on, or the operator passes `--revision`. A later restore with release `0f4185e` needs `--revision` too.

**Test.** e2e: `TestRestoreStartsAboveEarlierRestoreOfOlderBackup`. It replaces the test that required 14 digits.
