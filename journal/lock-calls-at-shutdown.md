# A rolling restart failed `Lock` calls at once

**Found by** a tester (a model) that wrote none of the code. `0f4185e` has it too.

**Symptom.** A `Lock` call that had waited for 0.1 s failed within 11 ms of SIGTERM, although only calls that still wait after one second may fail.
With 24 clients on 8 locks, six restarts failed 49 calls.

**Cause.** A replica stopped its lock service before it told its clients to use another replica. That also refused new calls for free locks.

**Fix.** During the drain, a call fails once it has lasted for one second. The service stops afterwards. The same restarts failed none of 14,280 calls, and each stop took under 50 ms.
Older calls still fail at once, so that their keys are deleted while a quorum is likely to exist.

**Cost.** A stop takes up to one second more. If all replicas stop together, the key of a call under one second old can stay until the client repeats the call or its lease ends.

**Test.** `TestShutdownFailsNoLockCallWithinItsFirstSecond` failed before.
