# A lock that pauses during an outage

**Problem.** Leases survive an outage, because log time stands still. But every holder gave up at 70% of its TTL, so a restart of 10 s ended all jobs, and all waiters queued again.

## The Go package

| Question | Chosen | Rejected |
|---|---|---|
| How a holder chooses it | `RunSuspendable(ctx, work)` calls `work` again with a new context | A switch in `Config` with a `Resume` call: code that shares the client and only watches `Context()` would stop working and keep its lock for ever. A context that pauses: Go's contexts cannot become valid again |
| When the choice ends | At `Unlock` | When `RunSuspendable` returns: a deadline that passes between two calls would lose the lock |
| When work resumes | When the lock's own confirmed time is younger than 40% of the TTL. That is the rule for accepting a grant, and both now share one function | Any successful renewal: it says nothing about a mark |
| Waiters | They always keep their lease and position, because they protect no work | An option. Queueing again costs a lease and two commits for each waiter, just when the cluster returns |
| Other locks on that lease | They end at 70%, and get a `Release` at 100%, as a broken lock does | A lease for each suspendable lock |
| A rejected renewal or listing | It ends the suspension, because the cluster has answered | |

A holder whose requests arrive but whose responses do not keeps its lock while it is suspended. `SuspensionTimeout` bounds that, and a break ends it.

## `quorate lock --suspend`

The guard already had a schedule that advances only with confirmed renewals. It now sends SIGSTOP at the time for SIGTERM, and SIGCONT when a later schedule arrives. So a stopped `lock` leaves
its command stopped, and a killed one has it killed. `lock` sends SIGSTOP itself at 80%, and counts that in the schedule, so that only the guard ever continues a process.

- An acknowledgment by the guard was rejected: a `lock` that wakes from a pause would see its deadline before the unread report, and kill a command that was stopped in time.
- The kernel sends SIGCONT to a stopped process group that becomes orphaned. So children are killed before their parents. This follows from the rule in POSIX, and has no test.
- A process of another user cannot be stopped. The command is then killed, and the lease renewed until that process ends, as without the flag.
- The retainer must not run during a suspension. It would take a stopped process for one that survived SIGKILL, and renew the lease of a stopped `lock` for ever.

It is off by default, because a stopped command keeps what it holds elsewhere, and its peers may time out.

**Measurement.** Two of three replicas were killed for 60 s, under 1,000 suspendable locks of 100 clients, half of them behind a proxy, and three `lock --suspend` commands, all with a TTL of 10 s.
In one run, no job ended and no work resumed without the quorum. The commands wrote nothing after the first 8 s. All locks had resumed 1.3 s after the replicas were started.

**Tests.** Two tests write the guard's schedule in binary, and got its two new fields.
