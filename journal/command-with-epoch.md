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

At full size the cost is smaller. These are three alternating runs of `queued-locks.sh handover,many,queue deployed` on 32 AMD cores, with up to 1.1 cores of steal:

| | Unconfirmed (`95731d96`) | Confirmed (`0373cd5e`) |
|---|---|---|
| Handovers a second, 1,000 waiters | 645, 659, 667 | 538, 587, 589 |
| Grants a second of 8,000 locks | 69,064, 73,489, 74,158 | 74,617, 71,637, 72,810 |
| Their handover p99 in ms | 53, 29, 21 | 18, 52, 53 |
| Jobs a second of 60,000 workers | 49,221, 50,296, 49,987 | 50,738, 50,218, 50,473 |
| Their claims' p50 / p99 in ms | 10 / 45, 6.6 / 23, 6.3 / 20 | 15 / 94, 11 / 30, 10 / 34 |

None of the six had a refusal, so they did not reproduce the 113,033 of [release 0.5](release-0.5.md).

The fix was first left out, because it also extends an open bug to all lock traffic: each confirmed call of a [slow worker](slow-client-write-order.md) delays the host's others by up to 3 s. But that costs only time, and the manual of 0.5 promised the order.

## Intermediaries and late cancellations

No fix exists for these two. Take two runs. In one, a write is delayed, its caller gives up, and a later write completes. In the other, the second write completes, and a caller that still waits sends the first. If an intermediary answers the PINGs, or the library has not canceled yet, the proxy receives the same bytes in both, and must execute the write only in the second. gRPC's timeout is relative, so it does not tell them apart.

`TestKnownIssueCanceledWriteBehindIntermediaryFollowsLaterWrite` and `TestKnownIssueWriteThatIsCanceledLateFollowsLaterWrite` show them.
