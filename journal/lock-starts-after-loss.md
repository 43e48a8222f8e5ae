# The command of `lock` started under the next holder

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** `quorate lock` was stopped for longer than its TTL in the few milliseconds between its last check and its first message to the guard.
When it continued, its command started in the middle of the next holder's, and ran until the guard's first poll.

**Cause.** The guard compared its schedule with the clock only after it had started the command.

**Fix.** It compares them first, and starts nothing once the time for SIGTERM has come. A pause of the guard itself after that check is a pause of the holder, which only fencing covers.

**Cost.** None.

**Test.** clients: `GuardStartsNoCommandAfterItsScheduleHasPassed`.
