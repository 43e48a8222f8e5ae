# With `--transport grpc-go`, streams without credentials killed a replica

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A replica in a 1 GiB cgroup was OOM-killed after 5 to 8 connections that each opened 65,000 streams and read nothing. The native transport survived 40.

**Cause.** net/http starts a goroutine for each stream, and grpc-go more, before the budget can refuse the call. A refused call then waited, uncharged, to write its status.

**Fix.** `PausingConn` stops reading a connection while 64 of its calls wait to start or to write their status. A call with an unflushed message is not counted, because it may need input to end.
A lower `MaxConcurrentStreams` was rejected: waiting `Lock` calls would block a client's other calls, and [gRPC's C-core handles such a limit badly](stream-limit-breaks-grpcio.md).

**Cost.** One mutex per read and per call, with that transport only. A client that leaves 64 statuses unread is not read either.

**Test.** rpc: `GRPCGoServerBoundsCallsWhoseStatusIsUnread`.

## What remains

The bound is per connection. Each may also hold 64 open calls outside the budget, of about 50 KiB each: 100 connections held 328 MiB (`TestKnownIssueGRPCGoStreamsOfManyConnectionsExceedBudget`).
Charging those would let one client get everybody's renewals refused. Plain HTTP/2 requests, and calls that end with an unflushed message, are not counted either.

net/http handles PING and SETTINGS itself and has no hook for them, so a limit would need a second frame parser (`TestKnownIssueGRPCGoServerAcceptsPingFlood`). It was not attempted.
