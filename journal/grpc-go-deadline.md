# With `--transport grpc-go`, one put was executed six times

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** The server's deadline passed before the client's, as with a slow client clock, while the write waited for a quorum. etcd's Go client repeats a call after a `DeadlineExceeded` that precedes its own.

**Cause.** Only the native transport replaced that status.

**Fix.** A unary call of this transport also waits a second for the client's cancellation, and then ends with `Unavailable`.

**Cost.** None for a call that ends in time.

**Test.** e2e: `WriteIsNotRepeatedAfterServerDeadline/grpc-go`.

**Open.** The same tester saw 124 of 500 puts executed whose cancellations had reached the socket of a paused replica; the native transport executed none. None overwrote a later put.
Go's HTTP server starts a handler before it parses the next frame, and lets a handler neither send a PING nor learn how far it has parsed. An empty socket says nothing about the server's own buffer. No fix was tried.
`TestKnownIssueGRPCGoTransportExecutesWriteCanceledDuringPause` shows it.
