# Replacing a proxy ended watches as compacted

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** An idle watch ended as compacted if another watch of its stream started in the future or lagged. So did an `Observe` of an election without a leader.

**Cause.** The replaced proxy sent one progress notice for the whole stream, which is impossible unless all its watches are at one revision. The internal watch of `Observe` inherited the metadata by which the proxy recognizes clients that resume, so it was ended too, and resumed at its last event.

**Fix.** Each watch that has caught up gets a notice of its own, after the response that is being sent. The internal watch hides that metadata.

**Cost.** A stream whose client does not read stays in the replaced proxy until its stall timeout.

**Tests.** `TestReplacementKeepsIdleWatchBesideFutureWatch`, `TestReplacementKeepsIdleWatchBesideLaggingWatch`, `TestReplacementKeepsObserveWithoutLeader`.
