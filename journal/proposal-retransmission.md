# A large proposal was sent five times

## Problem

A tester (a model) that wrote none of the code sent one put of 1.4 MB to a follower with a link of 10 Mbit/s. The follower sent 7.5 MB, and 4 of 20 workers that renewed on it lost their leases.
It repeated all unacknowledged payloads every 200 ms, into the connection that still queued the first copy.

## Fix

The timer must stay, because a leader drops proposals silently during a transfer. For more than 16 KiB it now sends the withdrawn, empty copies. They follow the first ones on the same connection,
so they take effect only if those were lost, and the proposer then proposes the commands again. A backoff would still have sent three copies on that link.

## Cost

A large proposal that was really lost takes one more commit. After a withdrawal, new proposals wait until the earlier ones have committed.

## Test

`TestLargeProposalIsSentOnce`, with a mutation.
