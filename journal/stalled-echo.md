# `quorate-bench` reported a slow run as meeting its objective

**Found by** a developer (a model), in the measurements of [network-comparison](network-comparison.md).

**Symptom.** After a stall during the echo that precedes a run, requests of 250 ms gave "objective: met" on a network with a round trip of 2 ms.

**Cause.** Each limit was raised by three times the echo's p99, and one stall decides the p99 of 1,500 samples.

**Fix.** That p99 counts as at most five times the median. The idle networks that were measured had about 3.5 times, so their objective is unchanged.

**Cost.** On a network whose idle tail is really longer, the objective is stricter. `--latency-allowance` raises it.

**Test.** report: `SlowRunMissesObjectiveAfterStalledEcho`.
