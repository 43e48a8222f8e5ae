# With `--transport grpc-go`, one put was executed six times

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** The server's deadline passed before the client's, as with a slow client clock, while the write waited for a quorum. etcd's Go client repeats a call after a `DeadlineExceeded` that precedes its own.

**Cause.** Only the native transport replaced that status.

**A second symptom.** The same tester saw 124 of 500 puts executed whose cancellations had reached the socket of a paused replica; the native transport executed none.
Go's HTTP server starts a handler before it parses the next frame, and lets a handler neither send a PING nor learn how far it has parsed.

**Fix.** Each check of the native transport needed a copy in this one, and net/http has no hook for [some](grpc-go-stream-memory.md). So the second transport is gone. The flag is still accepted, with a notice.
grpc-go behind the native transport's HTTP adapter was rejected: it would keep a second set of budgets and deadlines, and would no longer be the independent HTTP/2 that the flag was for.

**Cost.** An operator can no longer compare the two transports. The tests of `rpc` still do, with grpc-go's own server.

**Tests.** e2e: `WriteIsNotRepeatedAfterServerDeadline/grpc-go`, and `WriteCanceledDuringPauseIsNotExecutedWithTransportFlag`, in which all 50 keys were written before the fix.
