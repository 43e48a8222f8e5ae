# A stream limit of 0 blocked clients after an overload

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After a burst on a link of 150 KB/s, 4 or 5 of 80 clients completed no call in 60 s, although the link was idle and their connections were ready.

**Cause.** While its probe is overdue, a server [closes the call window](direct-clients.md) of a connection, which it did with a stream limit of 0. Its kernel then aborted the connection without a reset.
A client whose session had ended could open no stream, so it sent nothing and never noticed.

**Failed attempt.** The closed window left one stream beside the client's other open ones. A limit of 1 would not do, because a keepalive or watch stream can stay open without traffic.
That unblocked the clients, but calls that expire just after they are sent passed through that stream and kept the link full. On a busy machine `TestBurstOfDirectClientsOnNarrowLinkLosesNoLease` then lost
3 to 40 of 80 leases in seven of eight runs, with a goodput of 64 to 189 calls a second. Eight simultaneous runs with a limit of 0 lost none, at 228 to 251. Lost leases are worse, so it was undone.

**Open.** gRPC keepalives in the client end the block. The original case still blocks 2 of 80 clients.

No choice of frames avoids both failures. Any frame can be the last that arrives, so a client is safe only if it is never left without a free stream, and through a free stream its expiring calls pass at the offered rate.
A reset before the kernel's abort was rejected by reasoning: it can be lost too, and in a short partition it would cause the block that it is meant to prevent.

**Test.** rpc: `KnownIssueClosedCallWindowCanBlockClient`.
