# Open connections of other machines had full access after `auth disable`

**Found by** a tester (a model) that wrote none of the code, on `0f4185e`.

**Symptom.** A replica with server-only TLS refuses `auth disable`, but another replica can accept it. An anonymous connection from another machine that was open by then could write every key.

**Cause.** The rule was checked only when a connection was accepted.

**Fix.** `checkConnection` repeats it for each request, beside the check for a revoked certificate. A timer that closes connections would leave a window. The cost is one branch per request.

**Test.** e2e: `ServerOnlyTLSRefusesOpenConnectionAfterAuthDisable`.
