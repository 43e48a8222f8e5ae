# A stream limit of 0 blocked clients after an overload

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After a burst on a link of 150 KB/s, 4 or 5 of 80 clients completed no call in 60 s, although the link was idle and their connections were ready.

**Cause.** While its probe is overdue, a server [closes the call window](direct-clients.md) of a connection, which it did with a stream limit of 0. Its kernel then aborted the connection without a reset.
A client whose session had ended could open no stream, so it sent nothing and never noticed.

**Fix.** The closed window leaves one stream beside the client's other open ones. A limit of 1 would not do, because a keepalive or watch stream can stay open without traffic.

**Cost.** Calls that expire just after they are sent pass that stream. On the tester's lossy link at 2.5 times its capacity, goodput fell from 263 and 281 calls a second to 170 and 158, and the lost sessions from 36 and 45 of 80 to 33 and 35.
`TestBurstOfDirectClientsOnNarrowLinkLosesNoLease` had 4% more timeouts in three runs, and the same recovery time.

**Test.** `TestSlowConnectionWithRenewalsGetsTemporaryStreamLimit` in `rpc`, which used to require the limit of 0.
