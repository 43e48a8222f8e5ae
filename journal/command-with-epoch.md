# A timed-out completion overwrote a later write

**Found by** reading `docs/proxy.md` against the manual of 0.5, which promised the order for every write on a Unix socket.

**Symptom.** A `Complete` or `Proclaim` with an epoch timed out behind a full socket. A later put of its key was acknowledged, and the command then overwrote it.

**Cause.** A command with an epoch was [not confirmed](command-without-epoch.md), because its client raises the epoch after a timeout. Nothing makes a put wait for that.

**Fix.** Every command is confirmed as a put is. At first only `Proclaim`, and a `Complete` with operations, were.

**Cost.** Through a Unix socket they pay a put's two PINGs. The table below has the cost for locks.

**Tests.** `TestCanceledProclaimWithEpochDoesNotFollowLaterWrite`, `TestCanceledCompletionWithEpochDoesNotFollowLaterWrite`. `TestCanceledReleaseWithEpochDoesNotFollowLaterWrite`. `TestCommandsAreConfirmedWithAndWithoutEpoch` now expects the confirmation of every command.

## The other commands with an epoch

They create, move or delete their lease's own contenders, and could follow a later write too. These are three alternating runs of `queued-locks` for 3 s through both tiers, with one host and one replica, on four shared cores of a busy machine:

| Grants a second, median (range) | Unconfirmed | Confirmed |
|---|---|---|
| One lock, 10 waiters | 2,375 (2,253 to 2,849) | 1,853 (1,709 to 2,097) |
| 100 locks, 2 waiters each | 21,892 (19,318 to 25,267) | 15,378 (15,338 to 18,656) |

It was first left out, because it also extends an open bug to all lock traffic: each confirmed call of a [slow worker](slow-client-write-order.md) delays the host's others by up to 3 s. But that costs only time, and the manual of 0.5 promised the order.

## Intermediaries and late cancellations

No fix exists for these two. Take two runs. In one, a write is delayed, its caller gives up, and a later write completes. In the other, the second write completes, and a caller that still waits sends the first. If an intermediary answers the PINGs, or the library has not canceled yet, the proxy receives the same bytes in both, and must execute the write only in the second. gRPC's timeout is relative, so it does not tell them apart.

`TestKnownIssueCanceledWriteBehindIntermediaryFollowsLaterWrite` and `TestKnownIssueWriteThatIsCanceledLateFollowsLaterWrite` show them.
