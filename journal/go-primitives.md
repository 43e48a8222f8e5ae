# Queues, semaphores and groups in the Go package

**Problem.** The package had only exclusive locks, and `LockAny` polled: a freed name among 8,000 was taken after 14 s.

Every call that waits is an `acquisition`: its names, its form and the command that creates its contender. The lease pool, the watch, renewals, suspension and the release are those of a lock.

| Question | Chosen | Rejected |
|---|---|---|
| The lease of a group | A bit set of occupied slots for each name. A call takes the first slot that is free in all of them | The former free list for each name. The highest slot count of the names grows without bound while groups overlap. Relying on `REASON_KEY_EXISTS` retires a lease for each collision |
| A name that `LockAny` has taken | It reserves no slot, because the name is known only at the grant. A later `Lock` of it gets `REASON_KEY_EXISTS` and retires that lease. The release after an unanswered command checks the group's size and token, so it spares that lock | |
| The watch of a worker | A completion's next claim takes over the watch and the slot. Events are deferred while a completion is in flight, and the last one is replayed | Handling them at once: the deletion by the job's own completion often precedes the response, and would cancel the context under which `Complete` runs |
| An unanswered completion | `RaiseEpoch` and a listing. A later token proves it. Without a worker, an unchanged loss revision does. A next claim that it made is released as unused | Adopting that claim, which saves two requests after a failover and needs a second path |
| A handler that ignores an error of `Complete` | `Work` releases the job | Completing it, which would drop its operations and its fences |
| The successor of a transfer | It lists its lease, at 10 to 500 ms | A watch: it does not know the key, and one on `NAME/` would get the events of all waiters |
| The participants of a barrier | One watch for each client and generation. An opening counts only after the participant's own arrival | A stream for each participant |

**Costs.** `TryLockAny` is now a write. Each concurrent `LockAny` of one set needs a lease of its own, also while it holds, because the waiter's key stays with the lock.
A worker with 40 partitions of one set thus has 40 leases, where `Lock` of 40 names has one.

`TestWorkNeedsTwoRequestsPerJob` counts one `Submit` and one `Complete` for each job, and one watch in all.

**One run** with three replicas and one client on two cores of a busy machine, which is no benchmark: 5,000 goroutines in `Work` completed 40,000 jobs in 5.7 s, each in its first attempt.
With 500 `LockAny` calls waiting for 8,000 held names, a freed one was taken after 1.2 ms at the median and 4.6 ms at p99. Those calls took 2.8 s to join: each sorts and hashes the set.
