# Rejected completions moved a whole queue to the dead letters

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** With the manual's handler and a full quota or a missing permission for the results, 194 of 200 items became dead letters. `Work` neither returned nor logged.

**Cause.** `Work` ignored the error of a completion that the handler had called.

**Fix.** A denied permission or login and a full quota stop `Work`, and Python's iterator raises them at its next step. The job returns without using an attempt, because ten idle workers would otherwise use up one item's attempts. Other rejections, such as a result that is too large, count against the item. If a Go handler returns such an error of another call, `Work` stops too, but the attempt counts, since the item's content may have caused that call.

**Cost.** An item whose own result key is denied [stops each worker](denied-result.md) that takes it, with an error that names the item, until an operator deletes it.

**Test.** `TestCompletionErrorsDecideWhetherWorkerStops` and `test_completion_errors_decide_whether_worker_stops` read one table, `test/clients/testdata/completion_errors.json`. `TestWorkerStopsAtRejectionsOfCluster` uses a real quota.
