# `revoke tokens` stopped a replica's withdrawals

**Found by** a tester (a model) that wrote none of the code. `0f4185e` has it too.

**Symptom.** A password change failed three waiting `Lock` calls, and `revoke tokens` followed 20 ms later. All three keys stayed in their queues.

**Cause.** A replica deletes such a key with a token of its own. The new signing key ended that token too, and the refusal counted as final.

**Fix.** It repeats the request with a new token. So it does if auth was enabled meanwhile.

**Cost.** None.

**Test.** `TestWithdrawalReplacesRevokedCleanupToken`.
