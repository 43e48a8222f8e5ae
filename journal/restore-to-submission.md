# A restore to a revision turned an unclaimed item into a dead letter

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** `--to-revision` of a `Submit` with one attempt, for which a worker was waiting, restored an empty queue and a dead letter.

**Cause.** The replay stops only after a command's grants. The restore then ended that later claim, which counted as an attempt.

**Fix.** The claims that follow the target revision are taken out of their items' attempts. Stopping inside the command was rejected, because apply would need a further state for it.

**Test.** `TestRestoreToSubmissionLeavesItemUnclaimed`.
