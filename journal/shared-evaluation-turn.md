# One client's queued reads delayed others' identical lists

**Found by** reading the code, when [the evaluation was first shared](herds.md).

**Cause.** A shared evaluation waited for a core in the turn of its first caller, behind all of that client's other reads.

**Fix.** It waits in the turns of up to eight of its callers, and runs in the first. The bound keeps a herd whose evaluations all fail from queuing a quadratic number of turns.

**Test.** `TestSharedEvaluationRunsInFirstTurnOfAnyCaller`.
