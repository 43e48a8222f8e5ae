# Go's Proclaim was executed twice

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A proclamation lost its response, another goroutine proclaimed a later value, and the repetition of the first replaced that. It took one replica's death.

**Cause.** Raising the epoch stops a copy that is on its way, but does not tell whether it was applied.

**Fix.** After an unknown outcome, `Proclaim` raises the epoch, and repeats the command only if the key has not been written with that value since the last revision that the client had seen before the call. [Python](python-proclaim-failover.md) followed.

**Rejected.** A write number does not help through a proxy. Serializing the calls would still execute one twice. The first version read the current revision before each call, which doubled its round trips.

**Cost.** A read and at times a watch after a lost response. If the history is compacted or the watch is refused, the outcome is unknown. Another write of the same value that the client has not seen yet counts as this one.

**Test.** `TestUnansweredProclaimIsAppliedOnce`.
