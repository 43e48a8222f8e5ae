# Removing a member failed large reads behind a proxy

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** `member remove` failed large Ranges and `LeaseTimeToLive` with "server stopped", while small reads were repeated.

**Cause.** The replica had a list of the errors that another replica can cure, but only for batches. The proxy took the same errors of other calls as final.

**Fix.** Both use one list.

**Cost.** None.

**Tests.** `TestRemovalOfUpstreamFailsNoUnbatchedRead`.
