# TLS handshakes starved consensus

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Three replicas under a CPU quota received one TLS connection per read, at three times their capacity. The cluster lost its leader, and all 60 established sessions ended,
as did those behind host proxies. JSON clients over HTTP/1.1 did the same after a step from 100 to 750 requests/s, and kept the cluster down afterwards: each timeout closes a connection, so the next request needs a handshake.

**Cause.** Up to 16,384 handshakes ran at once, in goroutines that compete with consensus. That many silent connections also stopped all accepts for 20 s.

**Fix.** A handshake holds one of a few cores only while it computes, and not while it waits for its client. New handshakes run newest first, in turns with the started ones, and those whose client has gone are dropped.
At the limit of pending connections, the slow clients are closed.

| Variant, one run each | One connection per read | JSON step, at a quota of 7-8% |
|---|---|---|
| Unbounded | 60 of 60 sessions lost | 60 of 60 (the tester's runs) |
| Bounded cores, newest first | 0 lost | 60 of 60 lost |
| **Plus an idle time after a step that a quota has stopped** | 0 lost | 0 lost; normal after 2 s |

A bound on cores is not enough under a quota, because one busy core takes all of it. The length of a step reveals the throttling, without a look at any cgroup.

**Logins** had a similar effect: a burst of `Authenticate` at three times the capacity cost 8 of 160 sessions, whose renewals waited behind it. Only KV calls could be refused.
A saturated poller now refuses logins too, with `Unavailable`, after which etcd's Go client keeps its watches. One run at three times the capacity then lost none.

**Cost.** The rate of handshakes is at most that of half the pollers' cores, and lower under a quota. Established connections pay nothing.

**Tests.** `TestHandshakesRunOnBoundedCoresNewestFirst`, `TestThrottledHandshakeLeavesItsCoreIdle` and `TestSlowClientsDoNotBlockHandshakes` in `listener`; `TestDelayedLoginsAreRefusedAsUnavailable` in `rpc`.

**The peer port** had no bound either, which was found by reading. A dialer needs no certificate to make a replica compute. That port now has a queue of its own, with two cores and 1,024 pending handshakes.
`TestIncomingTLSHandshakesRunOnBoundedCores` shows the bound; no burst was run against that port.

## Many cores

The burst still ended sessions on replicas that started on 32 cores and then got a small quota. The bound now [follows the quota](cpu-quota.md).
