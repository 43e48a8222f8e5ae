# Restores to a time, and promotions, lacked writes that they reported

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After a store had stalled for 30 s, `--to-time T` exited with 0 and lacked 370 of 565 earlier writes. After an archiver's downtime in a cluster without leases it lacked all.
On a slow link, a promotion was "complete up to" a time 20 s too late, and the lag metric showed under 1 s.

**Cause.** An entry had one time: its arrival, minus the log time since. That is an upper bound, since buffers delay the arrival and log time stands still in an idle cluster. It was also used as a lower one.

**Fix.** Each entry has both bounds, and each segment and head a time up to which it is complete. They come from *probes*: five times a second, on a connection of its own, the archiver asks each replica for its applied index after a read barrier.
Everything that was acknowledged before the request is at or below that index, and everything up to it was committed before the response. Neither needs another machine's clock, or the store.
A restore applies the entries that certainly precede its time. If the next may precede it by over 2 s and change anything, it refuses and names both revisions. Both lag metrics use the lower bound, and are `+Inf` while it is unknown. `locks --history` marks the times with wide bounds.

| Rejected, by reasoning | Why |
|---|---|
| The replica's send time in each batch, mapped by the smallest offset | The drift of two clocks grows with a stream's life, and a stream that pauses for the store takes no barriers, so all those times would be refused |
| A lower bound from log time | It needs a bound on the uncommitted tail, which depends on the leader's settings. The refusal's first revision is the one that log time gives |
| The leader's wall time in the log | It changes the log's format, and trusts one clock |
| Trusting the labels of release 0.5 | They have this bug. The previous entry's label stands in as the lower bound, which shows a stall and a downtime, but not a slow link. So the commands warn too |

**Cost.** Five more read barriers a second on each replica, and one connection. A replica of release 0.5 takes a probe for a stream and audits it, so it gets one a second.
The times of an archiver's downtime are refused if the cluster wrote, also where log time used to give the right answer. The new fields are ignored by release 0.5.

**Tests.** `TestRestoresToTimesAndPromotionsEqualRecordAfterFaults`, `TestRestoreToTimeNamesRevisionsAroundDowntime`, `TestTimelineEqualsSearchOfAllSamples`, `TestArchiveOfCoordinationReleaseIsContinued`.
