# One cut-off replica made Patroni demote its primary

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Patroni 3.0 had all three endpoints, and the replica that it used lost its peers. It demoted PostgreSQL, which stayed read-only although the other two replicas served.
With `failsafe_mode`, the loss of the quorum demoted it too. On etcd neither happens.

**Cause.** A cut-off replica refuses a renewal at once, so that clients move while their leases last. Patroni takes any error response for the loss of its lock, and moves only after a connection error or a timeout. etcd holds the renewal, which gives that timeout.

**Fix.** Over HTTP/1.1, a renewal that fails with `Unavailable` before any response closes its connection. Every client already handles that, and a renewal is safe to repeat.

Rejected by reasoning: holding the renewal costs the other clients seconds of their TTL, and depends on Patroni's timeouts. A truncated error document would keep the reason, but python3-etcd3gw does not convert the exception that it causes.

**Cost.** Such a client no longer sees the reason.

**Test.** `TestJSONRenewalWithoutQuorumFailsAtTransport` in `test/proxy`.
