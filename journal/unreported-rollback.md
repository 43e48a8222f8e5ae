# With auth, a real rollback left `status` healthy

**Found by** a tester (a model) that wrote none of the code, before any release had it.

**How it showed.** A replica returned with an old copy of its directory, and refused the callers that had seen later revisions. `status` exited with 0 and `quorate_rollback_refusals_total` stayed 0 if those callers were of release 0.5, or if the copy preceded a `revoke tokens`.

**Cause.** The fix for [false claims](anonymous-rollback-claim.md) counted only a claim with a token or a proof that is valid in the *rolled-back* state. Release 0.5 sends neither, and a rollback can undo the key, the user or the password.

**Fix.** That fix is undone ([patch](experiments/proven-rollback-claim.patch)), so every refused claim degrades the verdict again. A false alarm costs a restart of one replica. A missed one lets new clients use repeated fencing tokens.

**Rejected.**

- A proof under a key that `revoke tokens` keeps. It does not help callers of 0.5, whose true claim has the same bytes as a false one, and packages may be upgraded at any pace.
- A separate metric and a warning for unproven claims. Existing alerts would still miss the rollback.

**Test.** `TestRollbackUnderAuthIsReportedByUsersAndProxies`, whose cases with revoked tokens failed.
