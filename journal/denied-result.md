# An item whose result is denied stops every worker

**Found by** the author of the [fix for rejected completions](rejected-completion.md), as its cost.

**How it showed.** The worker could write the results of all items but one. That item stopped each worker that took it, used no attempt, and stayed at the head of the queue.

**Cause.** One denial does not tell whether all results are denied, in which case counting attempts would move the whole queue to the dead letters.

**Failed fix (752e948a, reverted).** The worker asks the cluster. It puts the ID of another item into the denied keys, and sends their deletions as the `else` branch of a transaction without comparisons, which needs the permissions but writes nothing. If that is permitted and the job's own keys are not, the attempt counts and the worker continues. It tries the item that it has last completed, and up to 32 of the queue.

| Rejected, by reasoning | Reason |
|---|---|
| The keys of the last completion are still permitted | A handler that may write `errors/` but not `results/` would empty the queue |
| Hold the claim and run the next jobs | It runs jobs only to learn a permission |
| Try a random ID | It can fall into a permitted range that no real ID is in |

**Why it was reverted.** A tester (a model) that wrote none of the code gave a worker the permission for one day's results. After one completed item of that day, the worker moved all 50 items of the next day to the dead letters, in the CLI and in Python. A permitted item proves nothing about the number of denied ones.

| Rejected repair, by reasoning | Reason |
|---|---|
| Try only queued items | One permitted item behind 31 denied ones costs all of those, and a worker of one tenant drains the items of the others |
| Charge one item per successful completion | The same, more slowly. The denied item may be healthy, and another worker may have its permission |

**What remains.** Such an item stops each worker that takes it, with an error that names it, until an operator deletes it or grants the permission (`TestKnownIssueItemWithDeniedResultStopsEveryWorker`). No item is lost.

**Test.** `TestDeniedResultsUseNoAttemptsBesidePermittedItem`.
