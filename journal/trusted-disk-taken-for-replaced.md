# A trusted disk took its own catch-up for a replacement

**Found by** a tester (a model) that wrote none of the code, as a lead. Both cases were reproduced on the consensus core only. No release has them.

A leader [counts a catch-up](two-processes-of-one-member.md) as soon as the member reports it, and a member takes a count above its own for another process's.

| Case | Symptom | Fix | Test (raft) |
|---|---|---|---|
| A follower is cut off during its catch-up, and `trust-disk` verifies it. It then reports the index of the catch-up, which the leader counts | It loses its verification, and records a data loss | A response names only the catch-up that verified the process | `TestDiskThatIsTrustedDuringCatchUpStaysVerified` |
| A power loss discards the member's own count, and `trust-disk` verifies the disk. The leader of that catch-up returns later | It exits as replaced | The leader's count of a verification that the process already covers no longer ends it | `TestLeaderCountOfOwnCatchUpIsNoReplacement` |

In the second case the member still catches up again. The count may be that of a real replacement, whose start the disk had heard of before the operator trusted it.

**Cost.** None.
