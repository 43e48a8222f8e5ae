# A write committed after its client's deadline

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A follower was cut off for 350 ms. A put on it passed its gRPC deadline of 200 ms, the leader acknowledged another put of the key, and after the partition the first overwrote it.
That happened in 6 of 6 runs with partitions of 180 to 350 ms.

**Cause.** Only the replica's [own timeout](timed-out-write.md) withdrew a proposal. A client's cancellation was checked only before the proposal, so TCP or the retransmission delivered it.

**Fix.** A follower also withdraws its unaccepted proposals, and resets the connection, if one holds a canceled command and the leader is *unreachable*.
That means no connection, or unacknowledged data and no TCP segment from the leader for 100 ms plus about two round trips. The kernel of a paused or overloaded leader still responds, so cancellations never reset a working connection.
The other commands are proposed again in order, and do not fail.

The first version caused false detections of an MTU black hole, 4 in 6 partitions, because the leader counted each of the reset connections as a stall.
A failure now counts only a quarter of a timeout after the previous one and after the start of the control connection. 48 partitions then caused none.

Another tester found that a link that is down, or a local firewall, went undetected: the write committed in 24 of 32 runs. The kernel then keeps the data as unsent, which now counts too while the leader's window is open.

**Cost.** Up to four system calls every 5 ms while a proposal is unaccepted, and a handshake and one more commit after such a partition. No format changes.
Beside 32 writers with deadlines of 1 to 11 ms, another client's put across a partition of 300 ms took 0.40 to 0.49 s instead of 0.39 to 0.42 s (up to 0.68 s in later runs on busier cores), and none failed or was repeated.
Those writers caused no reset without a fault, with a paused leader, or with 8% of loss.

**Tests.** `TestWriteCanceledOnIsolatedFollowerNeverCommits`, `TestPeerThatDropsPacketsIsUnreachable`, `TestPeerWithoutRouteIsUnreachable`, `TestPeerThatDoesNotReadIsReachable`, `TestResetOfBothConnectionsIsOneFailure` and `TestFailureJustAfterNewControlConnectionIsIgnored`.

## What remains

- **The partition ends before the cancellation reaches the follower.** No server can fix that. Take two runs in which the follower receives the same request at the same time. In one the client still waits when the partition ends, so the write must commit.
  In the other the request was delayed on its way, the deadline has passed, and the cancellation is delayed too. gRPC transmits a deadline as a duration, so all replicas have received the same bytes in both.
- **The partition is not detected:** it ends within about 150 ms of the proposal, or the leader's packets still arrive. `TestKnownIssueWriteCanceledInUndetectedPartitionCommits` shows it.
  For one round trip plus the delay of an acknowledgement, a partition equals a healthy connection, and only a reset takes bytes back from TCP. A follower that acted then would let any client reset the connection at will.
  The rest of that time is a margin. A partition in one direction could be detected, but not as quickly, because it resembles the loss of single packets.

**Rejected, not built.** The leader could drop proposals by a deadline that they carry. That covers no cancellation, and needs a new message format and a mapping between the clocks.
A dropped proposal also voids all later ones of its follower, so in overload one client's short deadlines would make all other writes travel repeatedly.
