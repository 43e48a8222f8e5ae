# A silent data connection stalled a proxy for 15 s

**Found by** a known-issue test.

**Symptom.** A relay acknowledged a proxy's requests on one connection, and returned nothing. Calls and watch events stalled until the keepalive ended it.

**Cause.** Probes used only the control connection, and `TCP_USER_TIMEOUT` sees only unacknowledged output.

**Fix.** Each data connection gets a probe about once a second. The proxy leaves the upstream if the kernel has received nothing on it for 1.5 s, while all output is acknowledged and the control connection answers promptly.
A shorter keepalive was rejected: it cannot tell silence from a pause, an election or a large request on a narrow link, which it would restart forever. Recent output extends the timeout by 1 s per 100 KB, and each verdict doubles it for a minute.

**Cost.** One more probe per second, core and connected upstream. A proxy that sends over about 500 KB/s still waits for the keepalive.

**Tests.** `TestProxyLeavesSilentDataConnection` in `test/proxy`; `TestOnlyUnexplainedSilenceCounts` in `proxy`.
