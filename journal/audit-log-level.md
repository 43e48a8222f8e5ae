# `--log-level warn` hid the audit lines of successful actions

**Found by** a tester (a model) that wrote none of the code, on `0f4185e`.

**Symptom and cause.** Successful actions are logged at `INFO` and failed ones at `WARN`, through the common logger. A higher level left a log that looked complete.

**Fix.** Audit lines ignore the level. It costs nothing.

**Test.** e2e: `AuditLinesAreWrittenAtEveryLogLevel`.
