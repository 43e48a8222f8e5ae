# A write that timed out committed later

## Problem

A tester (a model) that wrote none of the code cut a follower off. A put on it timed out, another put of the key was acknowledged by the leader, and after the partition
the first one overwrote it. At cluster version 1 the same reordered a proxy's writes and left the key of a failed `Lock`. There were three causes.

| Cause | Fix |
|---|---|
| Payloads were withdrawn by the time since the last acknowledgement, and only while a leader was known. The first append after the partition acknowledged an earlier proposal, and reset that time | The age of the oldest unaccepted proposal decides, before every use of a payload |
| The replica reported the timeout without telling Raft, so a proposal made just before it was still sent afterwards | The timeout withdraws it first |
| The kernel went on retransmitting from a closed peer socket | Peer sockets have `SO_LINGER` 0 from their start, which also covers a process that dies. Only a removal notice closes in order |

A second tester broke that fix with a partition that ended briefly just before the timeout: the first copy waited in a connection that was still open. The simulator's schedule had dropped it, which TCP does not.
The timeout of a proposal that was sent and not accepted now also resets the connection to the leader.

A tester then read that the follower forgot that connection when it entered another term, although the former leader can still commit. A schedule confirmed it; it was not run on real processes.
The follower now remembers the leader of each term that ended with such a proposal, and resets that connection once.

Withdrawal always covers the whole queue. Withdrawing one proposal would execute the later ones twice, because an empty entry makes the proposer repeat all that follow it.

A write that reached the leader's machine may still commit, as after any timeout.

## Cost

One timestamp per unaccepted proposal, and a new connection to the leader after such a timeout. No format changes.

## Tests

`TestWriteThatTimedOutBehindAcceptedWriteNeverCommits`, `TestIsolatedFollowerWithdrawsWriteAfterElectionTimeout` and `TestWriteThatTimedOutJustAfterItsProposalNeverCommits` in `test/sim`,
`TestWriteThatTimedOutInOpenConnectionNeverCommits`, `TestWriteThatTimedOutInConnectionOfEarlierTermNeverCommits` and `TestClosedConnectionDiscardsUnsentFrames`. Each cause in the table has a mutation.
