# The read barrier and the leader lease

## Problem

300,000 linearizable reads/s must each see every write that was acknowledged before they arrived. A quorum
round per read is out of the question, and sharing rounds has a history of stale reads.

## Design

**One message type in each direction.** Read requests, confirmations, round numbers, forwarded proposals and
their acknowledgements are cumulative counters on the append and its response. There is no request ID to
reuse, a lost message is repaired by the next heartbeat, and an open read passes to a new leader by itself. A cycle
under load costs a follower one message in and two out, whatever it carries.

**The requester counts as a confirmation.** A follower's request was sent in the leader's term after its reads
arrived, which is all that an echo proves. With three voters a follower's read needs no round. With five it
needs the fastest one of three echoes instead of two of four.

**Before the term's first commit**, the read index is that entry's index. Holding such reads in a separate queue
would add code and nothing else.

**Batches.** A poller's reads of one iteration share one waiter. At low load a follower has one request in
flight and the leader one round, so batches grow with the round trip. Under load the leader's interval paces both.

Median times at scale 1, with a 300 µs interval: 0.87 ms until a follower's read is confirmed, 0.17 ms more until
the index is applied, and 0.19 ms until its poller runs.

## Considered and not built

- **Followers ask each other.** A follower could ask the leader for the index and one other follower for its term in
  parallel, and save a round trip. It needs traffic between all pairs, and each message is a wake-up.
  It was [built later](follower-round-trips.md).
- **Quorum leases**, where followers read locally. Every write would wait for the slowest holder.

## The lease

`--read-mode=lease` removes the round but not the follower's trip to the leader. docs/performance.md compares the
modes. It is off by default because its safety depends on clocks that a hypervisor can freeze, and because followers
must wait until their promises expire after a leader is killed.

The first draft dropped the lease at each membership change. Computing it from the current voters' promises at each
read is simpler and as safe: consecutive memberships differ by one voter, so their majorities intersect.
