# A crash during a WAL repair discarded the damaged segments

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After a SIGKILL just as the repaired segment got its name, the next start recycled the former segments instead of keeping them as `*.damaged`, in 6 of 8 runs.

**Cause.** The repair makes its segment durable before it renames the former ones. A start in between found an intact log, and took them for obsolete parts of it.

**Fix.** If the newest segment starts with a reset batch, and no earlier one has its log ID, the start completes the quarantine.
Renaming first would be unsafe: a crash would then leave a part of the log, or none.

**Cost.** In that state only, a start reads the first block of earlier segments, and fails if it cannot. The files of one repair can get two values of N in `NAME.N.damaged`.

**Tests.** `TestInterruptedRepairQuarantinesAllSegments` failed before. `TestInterruptedResetQuarantinesNothing` covers intact logs.
