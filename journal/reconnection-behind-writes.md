# Clients that reconnect to a proxy with a full uplink lose their sessions

**Found by** a tester (a model) that wrote none of the code. **Fixed in 0.5** for Go by [loss revisions and a connection for renewals](go-package-on-coordination.md).

**Symptom.** A proxy sends one client's write of 1.4 MB at 50 KB/s. A client of either package loses its connection meanwhile, and then all its sessions, although that proxy would renew them at once.

**Cause.** The packages use a new connection only after it has answered a [probe](client-failover.md). That is a read, which a proxy holds until all earlier writes have ended.

**Failed attempt.** While the client had no working connection, an unanswered probe was followed every second by the status call that proxies use among themselves.
A proxy answers it locally, and the connection was used if the answer named the client's cluster. That kept the sessions, unless the former server was frozen, whose connection counts as working for up to 15 s.

Another tester showed that a holder then renewed its lease while [the watch of its key waited behind the write](lock-without-watch.md).
After `lock --break`, it ran beside the next holder until the write ended, for 24.7 s at a TTL of 10 s. Without the change, its unconfirmed lease stops it after 3.0 to 3.2 s.
Two holders are worse than a lost lease, so the change was undone.

**Rejected by reasoning.** If the probe bypassed the writes, a new connection would always beat the current one, and the writer itself would leave its connection and cancel its write.

**Tests.** `TestKnownIssueSessionEndsAtReconnectionToProxyWithWriteBacklog` and `TestKnownIssueSessionStaysOnFrozenProxyBesideWriteBacklog` show the bug.
`TestBrokenLockEndsAfterReconnectionToProxyWithWriteBacklog` fails with the attempt. `python/tests/test_reconnection.py` has the first and the last for Python.
