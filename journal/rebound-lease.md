# `BindLease` had no effect on a lease whose ID was granted again

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A client bound lease 7, revoked it, granted the ID again and repeated `BindLease` with each renewal. All calls succeeded, but the lease outlasted the process by its TTL.

**Cause.** The proxy answered a repeated call from its own table, so the new lease never got the binding, and apply refused the revocation.

**Fix.** Every call goes through the log. The proxy also takes the TTL from each response.

**Rejected.** One update per TTL leaves successful calls without effect in between. The proxy does not see revocations of other paths, so it cannot drop the entry at one.

**Cost.** One more log entry per renewal of a bound lease. A repeated call now waits for a quorum, but extends the proxy's watch before that.

**Test.** `TestLeaseWhoseIDIsGrantedAgainEndsWithItsProcess`.
