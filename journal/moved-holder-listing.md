# `quorate locks` named a waiter as the holder before `upgrade finalize`

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A holder whose key had moved to another lease was listed as a plain key, and its first waiter as the holder.

**Cause.** Only ranges applied [the rule for such keys](contender-status.md#keys-that-moved-before-version-4). The listing reads the lease table instead.

**Fix.** It applies the same rule, at the cost of one read of the history for each rewritten key with a numeric name, until `upgrade finalize`.

**Test.** `TestResumedLeaderOfEarlierReleaseKeepsElection`.
