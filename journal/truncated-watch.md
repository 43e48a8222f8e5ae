# A restart ended `Watch` with "unexpected EOF"

**Found by** two testers (models) that wrote none of the code.

**Symptom.** A rolling restart or `--replace` ended a lagging `Watch` or `quorate watch` with an error.

**Cause.** The server ended the stream inside a message, which gRPC reports as `Internal`. The packages repeated only `Unavailable`.

**Fix.** Both repeat watches, reads and their own idempotent writes after `Internal`. Other writes still report an unknown outcome.

**Cost.** A lasting `Internal` error of a read appears only at its deadline, as its last attempt.

**Tests.** `TestWatchResumesAfterTruncatedMessage`, `test_watch_resumes_after_truncated_message`.
