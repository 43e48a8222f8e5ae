# A paused worker's puts bypassed the window when it resumed

**Found by** [a test on starved cores](starved-load-generator.md#small-puts-a-paused-worker-bypasses-the-window). [The limit per connection](bursts.md) later covered puts above 256 KiB only.

**Symptom.** A worker on a Unix socket has sent 80 puts of 200 KiB, and reads nothing for 1.2 s. When it resumes, another worker's small put follows all 80, instead of the 21 that fill `maxLargeCost`.

**Cause.** The writes of a connection that answers no PING return their credit after 100 ms, because other clients need it. That also removed them from their own client's limit, so its next writes started, and did the same.

**Fix.** Such a write is now suspended: the window gets its credit back, but it counts toward its client's `maxLargeCost` until it ends. The client's further writes stay in the lane, where fair queuing applies. Positions and confirmations are unchanged.
The small put follows 21 large ones, in each of three runs.

TCP connections keep the former behavior. Their writes are suspended only while they have unread input, and the lane would refuse writes that are meant to outlast a congestion.

**Rejected.** [An earlier patch](experiments/resumed-writes.patch) took the credit again at the resumption, and so had to move calls from the order back into the lane.
Its process test probably timed out because it held the client's output while waiting for 900 KiB of it, which exceeds a stream's window. That is from reading it, not from a run.

**Cost.** A slow worker needs a further confirmation for each 4 MiB. Its writes beyond that wait in the lane, and can be refused there like those of any other worker.

**Tests.** `TestSmallPutOvertakesPutsOfResumedWorker` in test/proxy, and `TestSuspendedRequestsLimitOnlyTheirOwnClient` in `flow`.
