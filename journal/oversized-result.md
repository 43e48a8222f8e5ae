# One large result stopped every worker of its queue

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A result of 200 KB met an empty prefix with a quota of 100 KiB. Twelve workers in a row exited, and the item never used an attempt.

**Cause.** The [fix for rejected completions](rejected-completion.md) took every quota error for the worker's.

**Fix.** The error counts against the item if the quota is not full, and either the request exceeds all of it or it is less than half full.

**Rejected.** By reasoning, for a result key that is denied to one item only: counting the attempt lets restarted workers move a whole queue to the dead letters when all results are denied. Holding the claim while the worker tries the next item tells the two apart only if there is one, and if it is not denied too. [Asking the cluster](denied-result.md) failed too.

**Cost.** A quota that is smaller than every result moves the queue to the dead letters, as the limit of a request's size does. The packages read the sizes from the error's text.

**Test.** `TestResultAboveQuotaUsesAttemptsOfItsItem`, and three rows of `completion_errors.json`.
