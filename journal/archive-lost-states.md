# The archive lost states after ordinary faults

**Found by** testers (models) that wrote none of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a store's outage, a gap although a replica had the entries | The store's errors counted as failures of endpoints | Only a replica's errors count, each endpoint once. The search lasts 1 s, or 10 s if a replica is down | `TestErrorOfStoreSaysNothingAboutReplicas` |
| A lost segment under a running archiver made all later states unrestorable, without a log line or a lag | A missing predecessor was taken for another archiver's retention | The archiver writes it again from memory if a base needs it. Every 5 s it also compares the listing since the newest base with the chain, and answers a hole with an error, a count and a base | `TestRunningArchiverRepairsLostSegments` |
| A slow archiver kept a healthy one from writing | The loser of a name dropped its entries and waited a second | It keeps those that follow the winner's, and writes at once if they are a second old | `TestArchiverOvertakesSlowOne` |
| After a segment was archived again, a standby waited for the next base | It kept the former segment's end | It searches again after a bad or missing segment | `TestStandbyFollowsSegmentThatIsArchivedAgain` |

**A bug of the first fix.** A paused archiver can publish a base whose log another one's retention has removed. That base made a missing predecessor look lost, and `archive verify` failed until the next retention.
`TestRetentionKeepsRecentStatesWithTwoArchivers` failed once that way, as far as its message shows. The archiver now removes such a base at once, and repairs only the predecessor of the last segment (`TestWritesThatOutlastRetentionLeaveArchiveIntact`).

**Cost.** The archiver keeps its last segment in memory, lists up to a `--base-interval` of names every 5 s, and reads once each segment since the newest base that it has not written.
A segment that is lost before the newest base, or damaged after that check, is found only by `archive verify`.

**Not fixed.** If the last segments are lost and `head.json` is replaced by an older copy, the archive equals an earlier state of itself, byte for byte. No reader of the archive alone can tell the two apart, and refusing both would refuse every archive.
The two runs are these. In one, the site is lost after the put of `kept`, and the restore must succeed with that key. In the other, `lost` is archived too, and the store then returns to the objects of the first run. The restore reads the same bytes in both.
A second record of the end, in another object or an attribute, was considered again and not built. Whatever brings back an older head, such as a replica of the bucket that lags or a restored volume, brings back that record too.
The restore prints the true time up to which it is complete, and an archiver repairs it while the cluster runs (`TestKnownIssueOlderHeadHidesLostSegments`).
