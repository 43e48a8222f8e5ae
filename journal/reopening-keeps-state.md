# A follower that reopened for a snapshot kept both states

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After one `Lock` call had waited on it, a follower with a limit of 3 GiB peaked at 3,145 MiB when it reopened to load a snapshot.

**Cause.** The reopening waited for the collector to find the former store unreachable, and went on silently after 3 s. A timer of the lock service referred to it for a minute. So did one of the executor for 10 s.

**Fix.** The closed replica restores an empty image into its state machine, which replaces every table whatever refers to the machine. It then waits until the live heap has shrunk, which covers open views,
and logs a warning if that takes over 15 s. In the tester's case the peak is 2,036 MiB, and the wait 9 ms.

**Rejected.** Stopping each timer: the next one would bring the bug back. Executing the program again: it would inherit pinned threads, and a signal in between would be fatal.

**Cost.** None measured.

**Test.** replica: `TestDroppedStateIsCollectedWhileReplicaIsReachable`.
