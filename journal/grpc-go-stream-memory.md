# With `--transport grpc-go`, streams without credentials killed a replica

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A replica in a 1 GiB cgroup was OOM-killed after 5 to 8 connections that each opened 65,000 streams and read nothing. The native transport survived 40.

**Cause.** net/http starts a goroutine for each stream, and grpc-go more, before the budget can refuse the call. A refused call then waited, uncharged, to write its status.

**A failed attempt** stopped reading a connection while 64 of its calls waited. That bound was per connection: 100 connections still held 328 MiB.
net/http also answers PING and SETTINGS itself, without a limit or a hook.

**Fix.** [The native transport serves every client](grpc-go-deadline.md). net/http keeps HTTP/1.1, and tells a refused connection the reason before it closes it.

**Tests.** rpc: `ServerBoundsCallsWhoseStatusIsUnread`, `StreamsOfManyConnectionsStayWithinBudget` and `PingFloodEndsConnection`.
