# An item whose result was denied stopped every worker

**Found by** the author of the [fix for rejected completions](rejected-completion.md), as its cost.

**How it showed.** The worker could write the results of all items but one. That item stopped each worker that took it, used no attempt, and stayed at the head of the queue.

**Cause.** One denial does not tell whether all results are denied, in which case counting attempts would move the whole queue to the dead letters.

**Fix.** The worker asks the cluster. It puts the ID of another item into the denied keys, and sends their deletions as the `else` branch of a transaction without comparisons, which needs the permissions but writes nothing. If that is permitted and the job's own keys are not, the attempt counts and the worker continues. It tries the item that it has last completed, and up to 32 of the queue.

| Rejected, by reasoning | Reason |
|---|---|
| The keys of the last completion are still permitted | A handler that may write `errors/` but not `results/` would empty the queue |
| Hold the claim and run the next jobs | It runs jobs only to learn a permission |
| Try a random ID | It can fall into a permitted range that no real ID is in |

**Cost.** Up to 34 commits after a denial, and one allocation per completion with operations in Go.

**What remains.** A worker still stops if the key does not contain the ID (`TestKnownIssueDeniedResultKeyWithoutIDStopsEveryWorker`), or if all those other items are denied too.

**Tests.** `TestDeniedResultUsesAttemptsOfItsItem`, `TestDenialIsThatOfItemOnlyIfAnotherResultIsPermitted`, `test_denied_result_uses_attempt_only_if_another_is_permitted`.
