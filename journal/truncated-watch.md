# A restart ended `Watch` with "unexpected EOF"

**Found by** two testers (models) that wrote none of the code.

**Symptom.** A rolling restart or `--replace` ended a lagging `Watch` or `quorate watch` with an error.

**Cause.** The server ended the stream inside a message, which gRPC reports as `Internal`. The packages repeated only `Unavailable`.

**Fix.** Both repeat watches, reads and their own idempotent writes after `Internal`. Other writes still report an unknown outcome.

**Cost.** A lasting `Internal` error of a read appears only at its deadline, as its last attempt.

**Tests.** `TestWatchResumesAfterTruncatedMessage`, `test_watch_resumes_after_truncated_message`.

## What remains

A tester (a model) that wrote none of the code saw `Internal` where the manual promises `Unavailable`. A replica that loses its quorum while a client has read only part of a response shows it (`TestKnownIssueWatchEndsWithInternalInsideResponse`).
A shutdown and a revocation end a stream in the same way. The server sends `Unavailable`, but grpc-go replaces the status of a stream that ends inside a message. etcd's Go client resumes after either code.

**Rejected,** without an implementation:

- Completing the response first. A proxy without an upstream may lack its bytes, and a process that stops cannot wait for a client that does not read.
- `RST_STREAM`. grpc-go reports only `REFUSED_STREAM` as `Unavailable`, and HTTP/2 forbids that code for a stream that was processed.
- Closing the connection. It would fail the client's other calls, and leave the outcome of its writes unknown.
