# A timed-out write overwrote a later one

The PINGs over TCP have since been [removed](tcp-confirmation.md).

**Found by** testers (models) that wrote none of the code. The case with a full socket was already known.

**Symptom.** Through a proxy, a write timed out, its client's next write was acknowledged, and the first then overwrote it. That took a pause of the proxy with a TLS client that offers `h2` and `http/1.1`, a concurrent 1 MiB put on the same socket, or, for a role change, a delayed upstream connection.

**Cause.** The proxy numbered every write whose cancellation it had not noticed yet. Changes of users, roles and members had no order at all.

**Failed attempts.** Two earlier changes noticed cancellations sooner: reading a socket to its end, and a barrier across the pollers with a bound of 50 ms. Neither can see a cancellation that is still in the client. The barrier is now removed.

**Fix.** A change first takes a position among all calls of the proxy. Then the proxy confirms that its client is still waiting, and only then sends it. So the client was waiting after the position was taken, and whatever it sends after giving up has a later one.

- Over HTTP/2, the confirmation is a stream that is still open after two consecutive PINGs, because a library may put an ACK ahead of a queued RST_STREAM. The calls of a connection share the PINGs. JSON and the Lock and Election services confirm their outer call. Over HTTP/1.1, the kernel must not have the end of the connection.
- On a slow TCP connection, the stream must still be open once the proxy has read the input that its kernel held.
- Later calls wait for an unconfirmed change. After 30 to 40 ms it loses its position. When its connection answers, it takes a new one and gets twice the time that the answer took, up to 1 s. After 100 ms it returns its credit, and after 3 s of silence it is refused as not executed. The times are counted in ticks of the poller, so a pause of the proxy refuses nothing.
- The calls on users, roles and members go upstream one at a time, and are not canceled there.

**A failed first version** sent PINGs over TCP too. `TestSlowRackProxy` then lost a lease: on a link of 256 kbit/s the PINGs waited behind watch events, and a light client waited behind the unconfirmed writes for 13 s. They were dropped for loopback too, which can lead to such a link through a relay. The failure of `TestBurstOfDirectClientsOnNarrowLinkLosesNoLease` that prompted this later proved to have another cause.

**The second version over TCP** sends PINGs unless the connection is slow: two consecutive ACKs took over 10 ms each. A pause or an outage delays only one ACK, so it leaves the order intact. A slow connection is measured in the background, and two prompt ACKs end the verdict.
A draft with a limit of 50 ms was dropped in review, for two reasons. One client with a round trip of 45 ms would have held every call of the proxy for 90 to 135 ms. And it refused the write of a healthy client whose link had just become congested, after 3 s.
Over TCP a change therefore gets 60 ms at its second position instead of up to 1 s, and waits for its client for as long as it delays nobody.
It made `--replace` fail large puts of a client with a round trip of 30 ms, in 3 of 3 runs. A connection without streams ended all its confirmations at the next ACK, even that of a background PING which preceded the handover's GOAWAY. Now only a draining one does (`TestHandoverIgnoresAckOfEarlierPing`).
A tester (a model) found that distant clients which write every 12 s lost their verdict each time. Each such write held the others for 40 ms, and its credit for 100 ms without a sample that could grow the window.
A connection that never had a prompt ACK now stays slow. Beside 1,000 occasional writers, the median read took 1 ms instead of 23 (one run each, with the next change too).
Returning the credit with the position was undone. Beside 300 first writes of 100 KB at 200 ms, it cut a local put of 100 KB from 2.1 s to 0.6 s. But another tester showed that writes of 500 KB then took twice as long, and timed out or were refused.
So first writes still delayed others, and a proxy of 256 MiB refused 372 of 600. They now [wait without credit](ping-rounds.md).
PINGs at the start of each connection were rejected: grpcio reads its socket only during a call, so an idle client would count as slow and lose the order.

**Another tester** then found five more defects. A client whose event loop ran only every 600 ms could never answer in time, and so never write; after two such answers it is now checked as over TCP. `Lock` and `Campaign` were not confirmed, because their write must outlive its cancellation once it is sent; it is now refused before that. A paused worker's unconfirmed writes kept their credit, which stopped other workers' large writes for 3 s. They also waited their 3 s in turns, which held a replacement for 20 s. And an `AuthStatus` on a frozen replica blocked all changes of users, so such reads now move to another upstream.

**Rejected.** A PING before the position proves nothing: its ACK can be delayed. Refusing a change when it loses its position would turn every short pause of a worker into an error.

**What no proxy can do.** In one run, W1 is delayed, its client gives up and completes W2 on another connection, and W1 arrives while its cancellation stays delayed. In another, W2 completes, and a waiting client then sends W1. If the proxy cannot ask the client, it sees the same input, and must execute W1 only in the second run. That applies to HTTP/1.1 over TCP, to an intermediary that answers PINGs itself, and to a library that reports a timeout long before it queues the RST_STREAM.

For a slow HTTP/2 connection, a proxy must choose. What it knows about the client is one one-way delay old. A call that arrives on another connection within that delay before W1 is sent may have been made after the client gave up, and nothing in it says so.
So that call must wait behind W1 until the client has answered, or W1 must wait for a gap in all calls, which a busy proxy never has, or the order is lost. The first lets one distant client delay all others by its round trips, and the second fails its writes.
A Unix socket takes the first choice up to 1 s, and TCP up to 70 ms: `TestKnownIssueCanceledWriteOfSlowTCPConnectionFollowsLaterWrite`. Taking the second only for calls on the same keys [failed too](ping-rounds.md).

**A change on a frozen upstream** held the later ones for up to 15 s, if it was sent before the proxy had left that upstream. That was a recorded limit of sending them one at a time. A read barrier, which can move, now precedes each change.
With real processes, two role changes right after a freeze succeeded in 0.5 s. Before, they took 14 s and the first failed. It costs each change one barrier (`TestChangeAvoidsFrozenUpstream`).
Without a quorum the barrier fails after 5 s, as a read does. Its repetitions through a rack proxy would take 20 s (`TestChangeThroughRackProxyFailsPromptlyWithoutQuorum`).

**Still open.** An unnumbered change whose upstream connection ends can still arrive later.
A change whose upstream freezes between that barrier and the response holds the later ones until the keepalive ends its connection: `TestKnownIssueUpstreamThatFreezesDuringChangeDelaysLaterChanges`.
The proxy cannot tell that from a delayed change, so any earlier release trades order for time. Letting a change pass while the first one's client still waits is safe, but does not help the usual caller, who repeats a change after its timeout.
Numbers for these calls would fix both. They need a new kind of batched request and a new cluster version, and were not built.

**Cost.** In three alternating runs on a busy machine, with PINGs over loopback, the median put of one client took 1.4, 1.6 and 2.0 ms instead of 1.2, 1.2 and 1.6 ms. A read on an idle proxy stayed at 0.5 to 0.7 ms. Beside a client that always writes it took 1.7 to 1.9 ms instead of 0.5 to 0.7 ms, together with [the wait of reads](read-after-timed-out-write.md). Throughput was not measured.
Each write needs two or three round trips, one on a slow TCP connection a further read, and all later reads and writes of the proxy wait for that. So a slow client that writes delays the others, by up to 1 s. The first write after a TCP connection has become slow takes two more of its round trips. Renewals and the batches of downstream proxies do not wait. A proxy runs one call on users, roles or members at a time.

**Tests.** `TestChangeWhoseCancellationIsDelayedDoesNotFollowLaterWrite`, `TestWritesOfSilentClientDelayNoOtherAndKeepTheirOrder`, `TestWriteWhoseCancellationIsDelayedOverTCPDoesNotFollowLaterWrite`, `TestWriteOfSlowTCPConnectionWaitsForNoPing`, `TestChangesOverTCPOutlastCongestion`, `TestAckLatencyNeedsConsecutiveAcks`, `TestTimedOutRoleChangeDoesNotFollowLaterOne`, `TestConfirmationOverTCPFollowsInputThatHasArrived`, `TestLockCallWhoseCancellationIsDelayedWritesNoKey`, `TestClientThatAnswersSlowlyCanWriteBesideOthers`, `TestPausedWorkerHoldsNoCredit`, `TestWritesOfPausedWorkerAreRefusedTogether`, `TestAuthStatusLeavesFrozenUpstream`. The proxy simulator no longer allows 50 ms for a cancellation.
