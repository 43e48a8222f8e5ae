# No PINGs over TCP

**Problem.** In release 0.4, each write of a TCP client waited for two PINGs unless its connection counted as slow, and every later call of the proxy waited behind it.
That [halved the puts of TCP clients](cost-of-fixes.md), and needed latency classes and [held first writes](ping-rounds.md), which had two known issues of their own.
No client could know whether it counted as slow, so none could rely on the order that the PINGs gave.

**Decision.** Over TCP a proxy keeps only what every client could rely on: the order holds if the proxy had sent the write on, or its cancellation had arrived, before the later call arrived.
A Unix socket keeps its PINGs. [tcp-pings.patch](experiments/tcp-pings.patch) restores the former behavior.

That promise still needs a look at the socket *after* the write has taken its position, because another poller may have read a later call since the socket was read.
Slow connections had that check, as a further iteration of the poller with a read and a `poll`, for which all later calls queued.
Now one `poll` on the socket's own poller confirms the write at once if the kernel holds no input. Only a socket with input takes the longer path.
The connection's further writes share that `poll` until another connection makes a call, which took it from 8% of a saturated proxy to 2.5%.

**Tests of the withdrawn behavior.**

| Test | Change |
|---|---|
| `TestWriteWhoseCancellationIsDelayedOverTCPDoesNotFollowLaterWrite`, `TestChangeWhoseCancellationIsDelayedOverTCPDoesNotFollowLaterWrite` | Removed. The form of the second for Unix sockets stays |
| `TestTimedOutWriteMarksConnectionAsSlow`, the tests of `ackLatency`, and the three `TestHeldRequest…` | Removed with their code |
| `TestKnownIssueSmallProxyRefusesFirstWritesOfDistantClients` | Removed with the held writes. It passes, but only while the replica commits its 144 MB a second, and so not with the race detector |
| `TestKnownIssueFirstWriteOfDistantClientNeedsTwoRoundTrips` | Passes, as `TestFirstWriteOfDistantClientNeedsUnderTwoRoundTrips`. It replaces the test with three round trips |
| `TestHandoverIgnoresAckOfEarlierPing`, `TestBlockedResponseEndsDuringConfirmation` | Use a Unix socket, because they need a PING |

`TestConfirmationOverTCPFollowsInputThatHasArrived` and its new form `…InFlush…` test the remaining promise.
