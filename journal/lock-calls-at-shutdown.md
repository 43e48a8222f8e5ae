# A rolling restart failed `Lock` calls at once

**Found by** a tester (a model) that wrote none of the code. `0f4185e` has it too.

**Symptom.** A `Lock` call that had waited for 0.1 s failed within 11 ms of SIGTERM, although only calls that still wait after one second may fail.
With 24 clients on 8 locks, six restarts failed 49 calls.

**Cause.** A replica stopped its lock service before it told its clients to use another replica. That also refused new calls for free locks.

**Fix.** During the drain, a call fails once it has lasted for one second. The service stops afterwards. The same restarts failed none of 14,280 calls, and each stop took under 50 ms.
Older calls still fail at once, so that their keys are deleted while a quorum is likely to exist.

**Cost.** A stop takes up to one second more, and [more keys can stay](#what-remains) if all replicas stop together.

**Test.** `TestShutdownFailsNoLockCallWithinItsFirstSecond` failed before.

## The handover delayed the deletions

**Found by** another tester, as a regression of that fix.

**Symptom.** When all replicas stopped together, the key of a call that had waited on the leader for 1.5 s stayed in 41 of 43 runs, against 7 of 16 with `0f4185e`.

**Cause.** The leadership transfer began before the deletion was proposed. A transferring leader accepts no proposal, and the followers exited meanwhile.

**Fix.** A replica first waits up to 1.8 s for the deletions of the calls that fail at once. In concurrent runs the key stayed in 4 of 9, against 6 of 7 without the wait and 3 of 9 with `0f4185e`.

**Cost.** Without a quorum, a replica with such a call stops after 4.8 s instead of 4.1 s.

**Test.** `TestLeaderDeletesKeysOfOldCallsBeforeHandover` failed before.

## What remains

- A deletion needs a quorum, and a replica does not wait for the deletions of the others. If all stop together, an old call's deletion races with their exits, and that of a call under one second old comes too late. The key stays until the client repeats the call or its lease ends.
- A proxy still fails all `Lock` and `Campaign` calls at SIGTERM, whatever their age. The replica's order was not tried there: the next proxy can start as soon as the drain closes the listener, so the deletions would overlap its writes.
