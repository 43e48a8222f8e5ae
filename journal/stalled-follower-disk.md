# A follower with a stalled disk counted as healthy

## Problem

A tester (a model) that wrote none of the code blocked a follower's syncs. It answered and applied from memory, so `quorate status` said "healthy; tolerates 1 more failure" while the next failure ended all writes.
Of five replicas, a leader that reached only it and one healthy follower never resigned, and that follower refused to vote for the other two.

## Fix

A follower reports a write that exceeds its timeout, in a flag of the append response that earlier releases ignore. The timeout is the election timeout, three of them if the write
replaces the file `floor`, and 60 s or more for a snapshot. Such a follower is not healthy, reports a problem to `status`, fails `/readyz` and grants no PreVote.

The leader resigns only if it holds a healthy follower back from a possible majority. With two of three disks stalled an election cannot help, and reads still work.
The first version also resigned when the stalled follower was the first to answer a new leader; the check now waits for an election timeout.
Progress of the match index was rejected as the measure, because it stands still during a snapshot transfer.

## Cost

A replica whose sync takes over an election timeout is now reported as a problem for that time. A disk that hangs in an idle cluster shows at the next write.

## Tests

`TestLeaderThatNeedsStalledDiskResigns` and `TestStalledDisksAreReportedAndKeepOnlyPossibleLeader`, each with a mutation.
