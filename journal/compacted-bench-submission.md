# The generator reported an item that it had never added as orphaned

**Found by** a tester (a model) that wrote none of the code. `quorate-bench work-queue` failed `orphaned_job` once, after a fault with a history of 16 MiB.

**Cause.** The lean client repeated a `Submit` for ever, although the cluster refuses it for good once its `since_revision` is compacted. The check counts an item as present from before its submission. The cluster behaved as documented.

**Fix.** That refusal ends the submission with an unknown outcome, as it does with `--client package`. It counts as an error, and the item may be absent, but may still not run twice.

**Test.** `TestCompactedSubmissionIsNoOrphanedJob`, which shows the same finding without the fix. The tester's run was not repeated.
