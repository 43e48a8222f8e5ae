# Revoking a proxy's replaced certificate failed its workers

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After `quorate tls --client rack1` and the revocation of the former certificate, that proxy's workers got `PermissionDenied`. Watches closed for good, waiting `Lock` calls lost their position,
and 52 to 109 puts of ten writers failed. Killing the proxy caused no error.

**Cause.** A replica refuses each request on a revoked connection until its listener closes it, up to 0.5 s later. It used the status of a caller's own revocation, which proxies pass on as final.
For a numbered write it even proposed that refusal as the write's outcome.

**Fix.** On a proxy's connection the refusal is `ErrRevokedProxy`, with the code `Unavailable`. A batched request gets `FormRetry` and proposes nothing, so a write keeps its number and executes once. A feed ends as a whole, and resumes.
Repeatable separate calls are sent again. The proxy reconnects with its current certificate; if that is the revoked one, it becomes unavailable. A direct client still gets `PermissionDenied`.

**Cost.** The workers wait until the connection closes. Meanwhile a call that a proxy never repeats, such as a change of users, fails with `Unavailable`, as it can in a crash.

**Test.** test/proxy: `RevocationOfReplacedProxyCertificateFailsNoWorker`.
