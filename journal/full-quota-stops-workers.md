# A full quota kept workers from emptying a queue

**Found by** testers (models) that wrote none of the code, in release 0.5.

**How it showed.** At a full `--quota`, `queue work` exited with `database space exceeded`. Under a prefix's quota, an item of 60% of it became a dead letter, because its result of 3 bytes did not fit. Dead letters filled another prefix to ten times its quota.

**Cause.** `Claim` was exempt from `--quota`, but not the lease that it needs. Both kinds of quota checked a write's puts without its deletes, and a prefix counts the claim's copy. Dead letters ignored quotas, and nothing slowed their source.

## Fix

- Leases and workers may exceed `--quota` by a reserve: a sixteenth of it, between 64 KiB and 32 MiB. If other data has taken that too, only the leases or the claims themselves count against the reserve. This is decided before the proposal, at every cluster version.
- A put, transaction or completion that frees more than it adds passes `--quota`. Only keys that the caller may write count as freed, because the refusal would otherwise reveal their sizes. So the check now follows the caller's identification.
- A repeated `Submit` whose items all exist passes `--quota`. Its first copy may be what has filled that.
- From version 6, the deletes of a write make room under a prefix's quota, and so do the item and the worker of a completion. Up to 1,024 workers may wait in a queue that has claims.
- From version 6, a dead letter that does not fit its prefix moves to `NAME/dead/`. That takes it in any case, and `Submit` fails while it is full.

**Rejected.** Keeping an exhausted item in its queue until its dead letter fits would need a new state, and a way to notice room.

**Open.** Claims' copies can take a prefix to about twice its quota (`TestKnownIssueClaimsExceedTheQuotaOfTheirPrefix`). Reserving each copy, as `--quota` does, would refuse the item of 60% above. Granting only while the copy fits would let one long job stop all other workers, and many queues of one item would still double. Not counting the copies would only hide them. A fix needs jobs that refer to their item, which the workers of 0.5 cannot read.

[A prototype](experiments/prefix-reservation.patch) reserved the copies at `Submit`. It passed that test, and failed `TestWriteThatFreesMoreThanItAddsFitsAFullPrefix` at its submission: the claim of an item of 60% takes 120%, so while a copy exists and counts, no rule passes both. For a prefix with only queues, a reservation also equals half the quota without one, which an operator can set.

**Cost.** The data can exceed `--quota` by the reserve, and by one more each for leases and claims. At a full quota, a write is decoded twice and reads up to 1,024 keys of its deletes.

**Tests.** `TestNewWorkersEmptyAQueueThatHasFilledTheDatabase`, `TestWriteThatFreesMoreThanItAddsFitsAFullDatabase`, `TestWriteThatFreesMoreThanItAddsFitsAFullPrefix` and `TestDeadLettersStayWithinTheQuotasOfTheirPrefixes`.
