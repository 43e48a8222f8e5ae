# A burst is not overload

## Problem

An idle cluster with a memory limit of 1 GiB refused 75 of 160 puts of 1 MiB, which one connection sent 32 at a time (37 through a proxy).
It dropped 176 of 300 responses of 1 MB, requested 100 at a time. Each limit that bounded memory had only one response to an excess: a refusal.

## Writes

| Change | What it covers |
|---|---|
| A request above the stream window of 256 KiB gets its flow-control credit only while its connection has less than 8 MiB of such unanswered (`rpc/large_requests.go`) | One connection, to a replica or a proxy. The excess stays in the client |
| A replica proposes 4 to 16 MiB of unary writes from 4 KiB at a time. The others wait in the output budget, clients in rotation (`executor/large_writes.go`) | Many connections, and requests that fit in the window |
| A proxy bounds a client's waiting calls by count and by its share of the memory, no longer at 16 MiB | The same through a proxy |

The three were built together, and all 160 puts then succeeded on both paths. `TestBurstOfLargePutsIsAccepted` has a case for each.

Both queues refuse a call that has used four fifths of the time to its deadline. Otherwise a lasting excess would start every call just before it expires.

The limit per connection also bounds what a [paused worker](starved-load-generator.md#small-puts-a-paused-worker-bypasses-the-window) starts at once. A small put waits for 4, 4 and 4 of its
puts of 1 MiB, instead of 13 and 12. Puts up to 256 KiB were [covered later](resumed-writes.md).

Rejected by reasoning:

- One limit for all connections in the transport. It cannot tell a write from a slow read-only transaction, and a sender that stalls would hold credit that others need.
- A smaller stream window. A waiting request still holds 256 KiB, so a replica of 1 GiB has room for about 100 per connection, and one of 8 GiB for 1,000.
  A window of 72 KiB would triple that, but cost each request between the two sizes a round trip.

## Reads

While an eighth of the output budget is in use, a response above 64 KiB is no longer copied into its connection as a whole. It runs as a large read, which sends it as the client reads it.
A large read that lacks memory waits for it, and fails only if no other read sends anything for a second. A first version required one to finish, and failed on a slow machine.

That alone still refused 82 of 300 reads (42 through a proxy). The running reads had taken the client's whole share, so a new request of 1 KiB found no room to wait.
Waiting reads now have a budget of their own, a quarter as large, and all 300 succeed.

Responses up to 64 KiB are still copied at once, so a client that requests half of the output budget in such responses at the same time could lose some, until [they waited too](medium-read-burst.md).

## Changed tests

Two tests used a burst of 40 or 48 puts of 1 MiB to provoke the refusals that they check. Such a burst now waits, so they send thousands of puts of 15 KiB, which exceed the client's share of the memory:
`TestRefusedWritesAreNotExecuted` and `TestWritesThatProxyRefusesAreNotExecuted`.
Both fail if the limit that refuses those puts is removed or answers otherwise. The first had then stopped reaching the replica's limit of pending proposals, so it has a second case with puts below 4 KiB.

`TestReplicaWithoutQuorumLimitsReads` hung at first. It sends 100 large requests before it ends any of their streams, and each kept its credit. A complete request now counts only from the end of its stream.

`TestErrorOfAppliedWriteResemblesNoRefusal` filled a client's share with unread lists until a response of 16 KiB was dropped. Lists now leave that much room, so its put has a previous value of 1 MiB.

## Slow machines

Under the race detector, `TestBurstOfLargePutsIsAccepted` failed through the proxies, in five of five runs on one core. The first guess was the 5 s that a call without a deadline may wait, but a long deadline changed nothing.
By reading, a proxy that needs seconds to receive a burst sees a lasting excess, and refuses as it should under overload. The test passes on one core without instrumentation, and is skipped with it.

It has been [fixed](slow-burst-refused.md) since. `TestSlowProxyAcceptsBurstOfLargePuts` showed it without instrumentation: 32 clients send 96 puts to a host proxy with 0.05 cores. It failed in 3 of 3 runs.
The same quota on the rack proxy caused no refusal in 3 runs, and neither did 300 puts of one client with the host proxy at 0.1 or 0.03 cores.
