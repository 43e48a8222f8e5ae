# A late arrival opened a barrier early after a reset

**Found by** testers (models) that wrote none of the code. A client repeated `Arrive` on another connection and passed. The barrier was reset, the first copy arrived, and the next use of the barrier opened for one participant of two. After deletions of single arrivals, `arrived_count` was 4 for two participants.

**Cause.** An arrival was idempotent only while its key or `NAME/open` existed. The count came from the tally, which a delete does not lower and an undo does not raise.

**Fix,** from cluster version 6. `ArriveRequest.since_revision` refuses an absent arrival if its key or `NAME/open` has an event after that revision. A successful copy has written or found one of the two, so every reset leaves such an event. A numbered write was the alternative, but JSON clients have none. Each arrival counts the keys, and a repeated one opens a generation that is complete. A full quota refuses only an arrival that adds a key.

**Cost.** Counting for every arrival took `BenchmarkArrive` with 100,000 participants from 2.6-3.4 to 6.9-10.0 µs on a busy machine. So apply remembers its last count, which is exact until the next revision: 2.6-2.8 against 2.2-2.6 µs. Arrivals between other writes pay for the count. A client reads the current revision before it arrives.

**Tests.** `TestCopyOfSuccessfulArrivalChangesNothing`, `TestCopyOfArrivalFailsAfterCompactionOfReset`, `TestArrivedCountIsExactAfterWritesOfUsers`, `TestOnlyNewArrivalAtClosedGenerationAddsData`.
