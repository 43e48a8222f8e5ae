# A rolling restart hung a Python stream for ever

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** `acquire_lock` was first in the queue of a free lock and did not return. Its lease was still renewed, so it blocked all later waiters. 13 streams hung in 458 restarts by SIGTERM.

**Cause.** grpcio transparently retries a stream that GOAWAY has refused. If the retry cannot connect, it reports `UNAVAILABLE` but can leave the read pending, and `call.cancel()` does nothing after the status.
Watches and renewals use the same code. Unary calls did not hang in the test.

**Fix.** When a stream gets an error status, `Link.open_stream` cancels the call in gRPC's core, which completes the read.

**A failed attempt.** `grpc.enable_retries=0` prevented the hang, but 10 of 47,194 puts then had an unknown outcome in 92 restarts.

**Cost.** The fix uses grpcio's private attribute `_call`, which 1.51 and 1.83 both have. If a release removes it, the hang returns and the test fails.
Closing the channel is public and also completes the read, but would cancel the writes that the server is finishing.

**Test.** `test_call_ends_if_transparent_retry_cannot_connect`.
