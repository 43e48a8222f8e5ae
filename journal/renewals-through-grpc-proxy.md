# Healthy locks ended behind etcd's grpc-proxy

**Found by** a tester (a model) that wrote none of the code, with `lock --ttl 2s`.

**Symptom.** Within 22 s and without a fault, locks of both packages ended as unconfirmed at TTLs of 2, 3 and 5 s, and in some runs at 9 and 10 s.

**Cause.** grpc-proxy renews a lease by itself, every third of the TTL rounded up to 0.5 s, and answers all waiting requests then. The packages had one request open, and count from when it was sent.
So each answer was already one period old, and two periods can exceed 70% of the TTL.

**Fix.** A renewal that is unanswered for 10% of the TTL is repeated at that interval, and the answers are matched to the send times in order. All those TTLs then held.
It is not repeated to Quorate, which is late only in a fault or an overload.

**Cost.** At its first late renewal, a client makes [one call that tells the servers apart](etcd-restore.md#a-revision-that-has-caught-up). A slow etcd gets up to five requests for a renewal.

**Tests.** `TestSessionRepeatsLateRenewalOnlyToEtcd`, `test_session_repeats_late_renewal_to_etcd`.
