# A restart ended `Watch` with "unexpected EOF"

**Found by** two testers (models) that wrote none of the code.

**Symptom.** A rolling restart or `--replace` ended a lagging `Watch` or `quorate watch` with an error.

**Cause.** The server ended the stream inside a message, which gRPC reports as `Internal`. The packages repeated only `Unavailable`.

**Fix.** Both repeat watches, reads and their own idempotent writes after `Internal`. Other writes still report an unknown outcome.

**Cost.** A lasting `Internal` error of a read appears only at its deadline, as its last attempt.

**Tests.** `TestWatchResumesAfterTruncatedMessage`, `test_watch_resumes_after_truncated_message`.

## The status after an outage

A tester (a model) that wrote none of the code saw `Internal` where the manual promises `Unavailable`, from a replica that lost its quorum while a client had read only part of a response.
The server sends `Unavailable`, but grpc-go replaces the status of a stream that ends inside a message. etcd's Go client resumes after either code.

**Fix.** At an outage a replica completes the open response first, as it does at a handover. A proxy does so if it holds the remaining bytes (`TestWatchCompletesItsResponseBeforeOutageEndsIt`).

**Cost.** The client learns of the outage after those bytes, which it would otherwise receive again elsewhere.

**What remains.** A revocation ends the stream at once (`TestKnownIssueRevocationEndsWatchWithInternalInsideResponse`). So does a proxy that lacks the bytes, and a compaction of them.

**Rejected,** without an implementation:

- `RST_STREAM`. grpc-go reports only `REFUSED_STREAM` as `Unavailable`, and HTTP/2 forbids that code for a stream that was processed.
- Closing the connection. It would fail the client's other calls, and leave the outcome of its writes unknown.
