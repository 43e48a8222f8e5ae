# Dead idle workers used up an item's attempts

**Found by** a tester (a model) that wrote none of the code, in release 0.5.

**How it showed.** Sixteen idle workers were killed, and one stayed alive. The next item became a dead letter without one run.

**Cause.** A waiting worker got a job if its lease had any time left. The workers had started one after the other, so each expiry passed the item to a worker that expired 50 ms later.

**Fix.** From cluster version 6, a waiting worker with at most 30% of its TTL left is deleted instead of granted. By the schedule of docs/leases.md it has stopped by then. The packages queue again after such a deletion.

The first grant after a death still counts if that worker's lease looks healthy. The cluster cannot tell it from a job that has killed its worker, and such a job must reach its dead letter.

| Rejected | Why |
|---|---|
| Not counting a claim whose lease was never renewed | A job that kills its worker before the next renewal would run for ever |
| Granting, but not counting if the lease was overdue | A client that renews late could run an item more often than `max_attempts` |
| Passing over the worker without deleting it | Each grant would visit all dead workers, and a renewal would have to start grants |
| A confirmation from the worker before it starts | A further write per job, which the workers of 0.5 do not send |

**Cost.** A live worker that renews only after 70% of its TTL can lose its position, and must claim again.

**Test.** `TestDeadIdleWorkersUseUpNoAttempt`.
