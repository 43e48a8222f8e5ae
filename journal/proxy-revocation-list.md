# A proxy served revoked certificates

**Found by** a tester (a model) that wrote none of the code, on `0f4185e`.

**Symptom.** A restarted rack proxy committed 138 to 240 transactions of a revoked certificate. One whose relay slots were held by 48 connections with idle streams never learned of a revocation, and logged nothing.

**Cause.** The proxy started with an empty list, which it could not tell from a cluster without revocations. It fetched the list through its own router, as a client's relayed call, and discarded errors.

**Fix.** It accepts no connection before the first fetch has succeeded. `Unimplemented` counts as an empty list, because `5c152d4` has no revocations. It fetches on its control connection,
outside the clients' limits, and answers a downstream proxy the same way. A list that is over 5 s old fails `/readyz` and is logged.

**Cost.** A proxy that requires client certificates and starts without a quorum leaves connections waiting, where it failed their calls after 5 s. `--listen-health` answers meanwhile.

**Tests.** test/proxy: `RestartedProxyRefusesRevokedCertificate`, `IdleStreamsKeepNoRevocationFromProxies`.
