# An exhaustive check of all forms of lock on one name

**Problem.** Five kinds of client can contend for one name, and three of them know nothing of grants in apply. Most rules of the design close a schedule that broke a draft, so reading could not show that no schedule remains.

| Option | Result |
|---|---|
| TLA+ or Spin | Not tried: the model would need a second toolchain, and nothing would tie it to the code |
| Search the real state machine | Not tried: it cannot be copied, so each of 14 million states would replay its log, and no rule could be left out |
| Search a model in Go, and replay each distinct step of its server on the real machine | Chosen: `test/lockmodel` |

**Scope.** Three leases with a TTL of two ticks; the package's protocol, the Lock service, a stock mutex, a try-lock and a package of 0.4; two faults among timeouts, breaks, and puts or deletions of the key `NAME`; any number of renewals and ticks.
The package's commands and renewals can be lost or late, and its watch can stall for ever, which is all that a failover is to a client. A holder works until 100% of its TTL, not 70%. Revisions are replaced by their ranks, which makes the space finite.

**Result.** 20 scenarios with 14.4 million states have no overlap, no token out of order and no orphaned contender. The state machine agreed with the model on all 700,000 distinct steps at the first run. It takes 6.5 core-minutes.

| Rule left out | Shortest violation |
|---|---|
| Apply rejects an older epoch | An orphaned lock, in 5 steps |
| A try-lock meets a guard or a refusal | Two holders, in 6 |
| A try-lock that was first delays the grant | Two holders, in 6 |
| A try-lock cannot overtake a waiter | A falling token, in 8. It needs a third contender, of etcd's own forms |
| A broken lock lasts one TTL | Two holders, in 8 |
| A break makes another client's lease unrenewable | Two holders, in 13 |
| A renewal extends a lock only if the loss revision shows it intact | Two holders, in 13 |
| A waiter accepts a grant only within the contender's own deadline | Two holders, in 13: the grant's event is late, the lock is broken meanwhile, and the lease is renewed throughout |
| A release names its token and its epoch | Two holders, in 18 |

The last but one shows that the lease's deadline is not enough for a waiter: each contender needs its own from its creation.

**Wrong guess.** I began with lost and late messages for every package in every scenario. Two such packages did not finish in 90 s, and three actors took 1 to 3 million states with one fault.
The second package, and all packages in scenarios of three, now get their messages at once. `-thorough` makes the first one asynchronous there too.

**Not covered.** Transfer, Proclaim, permissions, the backlog of grants, failed calls of the Lock service, and several names on one lease. The tests of `state/fsm` and the simulator cover those. The actors state the packages' protocol, but do not run their code.
