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

**Withdrawn.** The code and tests for etcd, grpc-proxy and etcd's restore, including four known issues of them. Tests of the guard and the markers
were ported to their promises: a try-lock never succeeds beside a holder, and a repeated `Acquire` adopts no deleted grant.

**A watch from revision -1** skipped the changes during a failover that preceded its first event, because it resumed at "now". It now anchors at its `created` header.
