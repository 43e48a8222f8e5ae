# A completion reported success without its writes

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** In three ways, each after a lost request or response: after an unanswered move of `GetLease`, in a second `Complete` with other operations, and for an adopted job whose lease had got another claim of the queue.

**Cause.** The packages took the absence of the worker from one lease, any worker with another token, or the success of an earlier call for proof.

**Fix.** They look for the worker's own key. Another token proves the completion only at that key, and only if the request claimed the next item. An absent worker proves it only if no move is unanswered, the lease has lost nothing, and the item is gone too. A second call fails if the first has completed the job with other operations.

**Rejected.** A write number would record the outcome itself, but a proxy takes none from its clients, so this resolution would have to stay beside it.

**Cost.** One more read after a lost response. A transfer by another process could still mislead it, until the [proof from the history](completion-proof.md).

**Test.** `TestCompletionSucceedsOnlyWithItsWrites`, `test_lost_completion_is_repeated_beside_other_claim`, `test_lost_completion_fails_after_foreign_release`.
