# A follower with a stalled disk counted as healthy

## Problem

A tester (a model) that wrote none of the code blocked a follower's syncs. It answered and applied from memory, so `quorate status` said "healthy; tolerates 1 more failure" while the next failure ended all writes.
Of five replicas, a leader that reached only it and one healthy follower never resigned, and that follower refused to vote for the other two.

## Fix

A follower reports a write that exceeds its timeout, in a flag of the append response that earlier releases ignore. The timeout is the election timeout, three of them if the write
replaces the file `floor`, and 60 s or more for a snapshot. Such a follower is not healthy, reports a problem to `status`, fails `/readyz` and grants no PreVote.

The leader resigns only if a follower's probes have said for 250 ms that it reaches a majority with working disks. Otherwise an election cannot help, and reads still work.
The first version took every silent voter for such a majority's member. A second tester killed two of five and gave a third syncs of 1.2 s: the leader resigned in every term, and nothing committed.
Progress of the match index was rejected as the measure, because it stands still during a snapshot transfer.

## Cost

A replica whose sync takes over an election timeout is now reported as a problem for that time. The resignation needs probes, and so cluster version 3. A disk that hangs in an idle cluster shows at the next write.

## Tests

`TestLeaderThatNeedsStalledDiskResigns`, `TestLeaderWithoutOtherMajorityOutlastsSlowDisk` and `TestStalledDisksAreReportedAndKeepOnlyPossibleLeader`, each with a mutation.
