# Go's Proclaim was executed twice

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A proclamation lost its response, another goroutine proclaimed a later value, and the repetition of the first replaced that. It took one replica's death.

**Cause.** Raising the epoch stops a copy that is on its way, but does not tell whether it was applied.

**Fix.** `Proclaim` reads the current revision first. After an unknown outcome it raises the epoch, and repeats the command only if the key has not been written with that value since. Python repeats none.

**Rejected.** A write number does not help through a proxy. Serializing the calls would still execute one twice.

**Cost.** One read for each call. If the history is compacted or the watch is refused, the outcome is unknown.

**Test.** `TestUnansweredProclaimIsAppliedOnce`.
