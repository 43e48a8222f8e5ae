# Exemptions from a full quota had no bound

**Found by** a tester (a model) that wrote none of the code, in the fixes of `journal/full-quota-stops-workers.md` and `journal/queue-item-reservation.md`.

| At a full quota | Before | After |
|---|---|---|
| Eight concurrent transactions delete one key, and each puts its own. Quota 303 MiB | 1,872 MiB of data. Under a limit of 1 GiB, a kill at each start | 339 MiB, peak 513 |
| Workers wait in queues whose only item is claimed. Quota 303 MiB | 971 MiB, and a kill | 332 MiB, peak 478 |
| One claim for each item of a queue that 0.5 has filled. Limit 4 GiB | All 1,809 admitted, peak 3,731 MiB | 14 admitted, peak 2,649 |

**Cause.** Each exemption was decided by the proposer's applied state alone. Every write in flight was credited with the same key, every claim saw the same free reserve, and nothing counted a worker that waits. An ordinary write exceeds the quota once, by the proposal queues. These passed again and again.

## Fix

All but the last point act before the proposal, so they hold at every cluster version.

- **A credit is certain or not.** It is certain if the write cannot succeed without freeing it: the item of a `Complete`, or a key whose mod revision the transaction compares. Such a write always passes, as does a repeated `Submit` with `since_revision`. Any other passes up to a *ceiling*, 16 MiB above the reserve. The ceiling applies to allocated memory, without the reservations of items.
- **The copy in a worker's key is no certain credit,** because the next claim makes it again. Otherwise results of twice their items would double a queue that has no reservations.
- **A command is charged its largest growth until its outcome.** A replica holds 8 MiB of such charges, or one command, and tells others to retry.
- **Past the reserve, a claim needs room** for the claims in flight and the delayed grants: within the quota's unallocated part, or else within a reserve for claims alone. So a queue of 60% of the quota runs many jobs at once, and a full one a few. A `claim_next` whose job may be larger than the completed one is removed from the request if it lacks room.
- **Waiting workers have a reserve too.** Once that is used, a claim needs an item that no worker waits for, and a replica admits one at a time.
- **A `Complete` that is certain to fail is proposed,** so that its caller learns of the lost job and not of the quota.
- **From version 6, apply refuses** a new waiting worker and a new arrival at a barrier once the keys and values exceed the quota by 32 MiB. That ends the races between replicas.

Release 0.5 filled a quota of 64 MiB on three replicas with 256 items. After the upgrade, 40 `queue work` processes emptied the queue in 3 to 5 s, with results as large as the items: one run at version 6, one at version 5, and one at version 5 with the workers of 0.5.

A second tester took a store from 303 to 1,489 MiB with transactions that delete their worker's key and put a checkpoint. The key's job counted as freed, but the next claim copies it again. Only a completion is now credited with a job, and from version 6 under a prefix's quota too, which had the same mistake. The store then stayed at 302 MiB (`TestRemovedJobMakesNoRoomInAFullQuota`).

**Rejected.** A check of each transaction in apply would not protect an unfinalized cluster. A ceiling that follows the lowest size seen would rise with every restart. A fixed limit on waiting workers would let the idle workers of other queues keep a full one from being emptied.

**What remains.** Each replica charges only its own commands, so each can add its 8 MiB once. Before version 6, replicas that race for one item can each add a waiting worker, and a reset of a barrier can be followed by one arrival from each. On three replicas, 20 queues of one item got 40 waiting workers (`TestKnownIssueRacingClaimsExceedReserveBeforeFinalization`), and at version 6 that test passed. Two fixes for version 5 were rejected by reasoning. Admitting such claims only on the leader would stop the direct workers of the other replicas. Proposing them with `only_if_free` stores an outcome without a worker, which a replica of 0.5 would return to a repeated call that expects one.

**Cost.** Above the ceiling, a shrinking put or a move without a compare is refused, as in 0.5. Below the quota, a change of a queue's table computes two more minimums; that was not measured.

**Tests.** Those of `test/proxy/quota_exemption_test.go` and `internal/state/fsm/quota_growth_test.go`.
