# Clients that reconnected to a proxy with a full uplink lost their sessions

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A proxy sends one client's write of 1.4 MB at 50 KB/s. A client of either package loses its connection meanwhile, and then all its sessions, although that proxy would renew them at once.

**Cause.** The packages use a new connection only after it has answered a [probe](client-failover.md). That is a read, which a proxy holds until all earlier writes have ended.

**Fix.** While the client has no working connection, an unanswered probe is followed every second by the status call that proxies use among themselves.
A proxy answers it locally, unless it has had no upstream for 2 s. The connection is used if the answer names the client's known cluster. The servers are unchanged.

**Rejected by reasoning.** If the probe bypassed the writes, a new connection would always beat the current one, and the writer itself would leave its connection and cancel its write.

**Cost.** One call a second for each such probe, and in Python a thread. A client can choose a backlogged proxy if no other endpoint answers within 1 s. It then moves as from any slow server.

**Open.** If the former server freezes or is cut off, its connection counts as working for up to 15 s, and the sessions still end.
Accepting the status then was not tried: in an election or an overload, every client would leave a healthy server for a proxy that is no faster.

**Tests.** `TestSessionReconnectsToProxyWithWriteBacklog`, `test_session_reconnects_to_proxy_with_write_backlog`, `TestKnownIssueSessionStaysOnFrozenProxyBesideWriteBacklog`.
