# A limit of watches was reported as changed permissions

**Found by** reading the code, and then shown with real processes.

**Symptom.** After a proxy moved to an upstream at its limit of watches, its clients' streams ended with `permissions changed`.

**Cause.** A proxy treats each subscription that its next upstream refuses as revoked, and a feed passes a revocation on without a reason.

**Fix.** The error names both causes. Its code is still `Unavailable`, so clients create their watches again, and each refused one then gets its exact reason.

**Test.** test/proxy: `WatchThatNextUpstreamRefusesNamesLimit`.
