# A refused fetch kept its outcome retained

**Found by** a tester (a model) that wrote none of the code, by reading.

**Symptom.** None was observed. The session would have stopped acknowledging outcomes, so the replicas would have kept them up to their limit.

**Cause.** A call released its outcome only if it had a dedicated stream, which a refused fetch never gets.

**Fix.** Every call releases it.

**Cost.** None.

**Tests.** `TestCallWithoutStreamReleasesItsOutcome`.
