# The Go package as a caller of the Coordination service

**Problem.** The package decided by itself who holds a lock. It scanned the queue, watched three keys, wrote a guard and two kinds of markers, and
needed a lease, four goroutines and a renewal for each lock. One lock changed hands 94 times a second with 100 waiters, and 48 with 1,000. A holder whose
watch was stuck [missed a break](lock-without-watch.md), and renewals [waited behind other traffic](reconnection-behind-writes.md).

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How a waiter learns of its grant | One watch stream for the client, read by one goroutine that closes the lock's channel | `Wait`: a call for each waiter, and a holder would still need a watch. A goroutine for each watch, as before |
| Which lease a lock gets | The k-th concurrent acquisition of a name uses the k-th lease, so 8,000 names with 7 waiters need 8 leases | Searching the leases for one without that name is quadratic in the waiters of one name. A new lease for each second acquisition would make 56,000 |
| When a renewal extends a lock | If its loss revision is at most the lock's verified revision, or after one listing of the lease | One verified revision for the lease: the response of an `Acquire` can arrive after a listing that no longer had its contender |
| A waiter whose own confirmation is old | It keeps its position while its lease lives, and accepts a grant only after a confirmation | Queueing again, which protects no work |
| An unanswered command | Later commands carry the next epoch. `RaiseEpoch`, shared by all callers, precedes a repetition | Revoking the lease, as before, would end its other locks. A repetition alone does not fence the first attempt if it fails |
| A rejected `Release` | It is repeated, the lease takes no new lock, and is revoked after its last one | Leaving the key to expire: the other locks keep its lease alive |
| Renewals | One `LeaseKeepAlive` stream on a second connection, which asks the server to reject single leases. After 10% of the TTL also on the main one, and then on a new connection at each further 10% | Unary `Renew` (below). A second selector, which doubles the spare connections and probes |

The renewal connection is replaced only if it is still silent 10% of the TTL after another has answered. After an election all connections answer at once,
and following the first would make half of all clients open a connection together.

**A consequence found by reasoning.** Late renewals used to reveal a frozen main connection. With renewals elsewhere, a waiter would miss its grant until
gRPC's pings time out. So a lease with waiters probes the main connection at each renewal. Holders need no probe, because renewals report their losses.

## What failed

**Unary renewals.** The first version called `Renew` for each lease, so that a rejection concerned only that one. It had two faults. With 10,000 sessions on one core
under the race detector, permitted sessions ended. And each call needs a valid token, so a lease would depend on a login every time the token expires, which an open
stream does not. The stream now asks the server to answer a denied lease with TTL -1. That also made the limit of 64 concurrent retries of rejected leases unnecessary.

**A probe on the renewal connection.** A proxy answers it only after earlier writes, so both tests of a [reconnection behind writes](reconnection-behind-writes.md) still failed.
The first renewal now replaces the probe, unless its revision is below the highest that the client has seen. The change that was once undone for that bug is not needed.

**Waiters from before `auth enable`.** Apply deletes a waiter that has no user instead of granting it. A client with a password now logs in and queues again.

## Measurements

`quorate-bench run-local --replicas 3 --topology direct -- queued-locks`, with replicas and generator on four cores of a busy machine, in three alternating runs.

| Waiters | Package, grants/s | `concurrency.Mutex` | Time to join, package and mutex |
|---|---|---|---|
| 100 | 1,253, 1,144, 1,609 | 732, 724, 594 | |
| 1,000 | 1,145, 1,154, 790 | 727, 785, 559 | 0.2 to 0.4 s for both |
| 30,000 on 100 clients | 1,206, 905, 1,079 | 137, 142, 190 | 1.6 to 1.9 s, and 4.6 to 5.6 s |
| 60,000 on 100 clients, one run | 677 | | 5.1 s |

Each grant cost one event. Up to 1,000 waiters, five of six runs miss the target of twice the mutex's rate, at 1.4 to 1.7 times. The generator's own client, without
grpc-go, had a median handover of 0.56 ms where the package had 0.74 ms. 8,000 locks of 200 clients used 200 leases.

## Tests

The package's versions of the two tests of large reads pass. The originals stay as known issues, because etcd's client has only one connection.

**Withdrawn.** The code and tests for etcd, grpc-proxy and etcd's restore, including their known issues. Tests of the guard and the markers
were ported to their promises: a try-lock never succeeds beside a holder, and a repeated `Acquire` adopts no deleted grant.

**A watch from revision -1** skipped the changes during a failover that preceded its first event, because it resumed at "now". It now anchors at its `created` header.

## A release that stayed on a slow link

`TestSlowRackProxy` once reported a key that outlasted its failed call by 2.09 s of available time, where 2 s are allowed. The client was pinned to a proxy on a link of 256 kbit/s, and its later rounds succeeded.

**Cause, by reading; the run kept no trace.** When a client moves to a faster connection, writes finish on the former one, and so do reads that were restarted once. `RaiseEpoch`, `ListContenders` and `Release` were treated likewise, and one stuck `RaiseEpoch` also holds up the lease's other releases.

**Fix.** These calls and the other lock commands are canceled when the client leaves their link, and repeated under a new epoch. `TestLockCommandsFollowClientFromSlowLink` hangs without it. The Python package was not examined for this.
