# In lease mode, the remaining TTL rose after an election

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With `--read-mode lease`, `LeaseTimeToLive` returned 58 on a leader that was cut off, and then 59 under its successor, without a renewal.

**Cause.** The value counts from the leader's log time, which includes uncommitted ticks. The successor never received those, and continued from a lower log time.

**Fix.** In lease mode, a new leader counts from at least the log time that its predecessor can have reached: that of its own last entry plus the time since that arrived, up to 0.75 s by default.
Its appends carry that value to the followers. Entries and expiry are unchanged.
Omitting the unacknowledged ticks instead would overstate the remaining TTL whenever they do commit.

**Cost.** In lease mode, the value can be too low by up to half an election timeout plus 0.25 s after an election, until log time has advanced that far.

**What remains.** By reasoning, the value can still rise if the leader changes again before then, if the successor has just restarted or received its last entry late, or if it has another read mode or a shorter election timeout.
The earlier value was then too low, which is safe. No test shows these cases.

**Tests.** `TestEstimatedLogTimeDoesNotDecreaseAfterLeaseReads` failed before.
