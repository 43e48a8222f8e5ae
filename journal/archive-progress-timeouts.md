# The archiver and the standby hung, and a full store was never freed

**Found by** testers (models) that wrote none of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One lost request stopped the archive for a minute | One timeout for every size | Each request has a timeout on progress. It starts at 3 s, doubles when it expires, and follows the service's latency | `TestRequestTimeoutAdaptsToSlowService` |
| A stalled download blocked a standby for ever | No timeout on a body | 15 s for each read | `TestDownloadEndsOnlyWithoutProgress` |
| A blocked mount prevented a promotion | System calls ignore contexts | They run in a goroutine that the caller abandons, after 30 s at the latest. At most 256 can be blocked | `TestBlockedFileCallEndsWithContext` |
| One large put on a narrow link stopped the log | Only a whole batch was progress | Bytes on the connection are | `TestLargePutCrossesNarrowLink` |
| A full store stayed full | The retention ran only after a new base | It runs every 5 s, once a replica of the archive's cluster has answered | `TestRetentionFreesFullStore` |
| A restarting archiver reset its alert | Its lag started at 0 | It starts at `+Inf` | The same |

**Cost.** A write that has timed out may still take effect. That is safe: a segment is created only once, and an older head is still a lower bound.
