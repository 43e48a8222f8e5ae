# A test damaged a value that the WAL did not hold yet

**Found by** a developer (a model) that repeated the tests on saturated cores.

**Symptom.** `TestRepairOfLongLogStaysWithinMemoryLimit` found no value to damage in 1 of 30 runs.

**Cause.** The test assumed that a replica has saved each put that it acknowledges. The two other voters are a majority without it.

**Fix.** The test waits until that replica's WAL holds each of the last three values, which also puts them in separate batches.
