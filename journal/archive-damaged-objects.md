# A damaged object left the lag metric at one second

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A segment was truncated while the archiver ran. A restore ended before it for up to an hour, and `quorate_archive_lag_seconds` stayed at 1.

**Cause.** The archiver checked only that the names of its segments were listed, and never read a base.

**Fix.** Every 5 s it lists the newest base and the later segments with their versions (size, and ETag or modification time), and reads each version once. Damage makes the lag `+Inf` until a new base is written. The last segment of an idle log is written again from memory, because a restore reads it even after a new base.

**Cost.** Each archiver downloads every segment and base once. In a directory, each check makes one `stat` call per segment since the newest base.

**What remains.** Only `archive verify` finds damage before the newest base, and later damage that changes neither the size nor the ETag or the modification time.

**Tests.** `TestRunningArchiverReplacesDamagedObjects`, `TestVersionOfObjectChangesWithContent`.
