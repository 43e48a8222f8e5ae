# A silent data connection stalled a proxy for 15 s

**Found by** a known-issue test.

**Symptom.** A relay acknowledged a proxy's requests on one connection, and returned nothing. Calls and watch events stalled until the keepalive ended it.

**Cause.** Probes used only the control connection, and `TCP_USER_TIMEOUT` sees only unacknowledged output.

**Fix.** Each data connection gets a probe about once a second. The proxy leaves the upstream if the kernel has received nothing on it for 1.5 s, while all output is acknowledged and the control connection answers promptly.
A shorter keepalive was rejected: it cannot tell silence from a pause, an election or a large request on a narrow link, which it would restart forever. Each verdict doubles the timeout for a minute.

A load balancer can acknowledge a large request long before it has forwarded it. So recent output first extended the timeout by 1 s per 100 KB, and a put of 1 MiB still stalled for 12 s.
The proxy now puts a PING after every 64 KiB of data, which every release answers. A slow relay thus causes input too, and the extension is at most 0.7 s.

**Cost.** One more probe per second, core and connected upstream. 17 bytes each way per 64 KiB.

**Tests.** `TestProxyLeavesSilentDataConnection`, `TestProxyLeavesSilentConnectionAfterLargeWrite` and `TestProxyKeepsConnectionThatForwardsLargeWriteSlowly` in `test/proxy`; `TestOnlyUnexplainedSilenceCounts` in `proxy`.
