# A restart deleted a lock that `Wait` or `Leader` had confirmed

**Found by** a tester (a model) that wrote none of the code, before any release had it.

**How it showed.** A `Lock` or `Campaign` call failed with its replica. Its key was then granted, and `Wait` or `Leader` on another replica told the caller so. When the killed replica started again, it deleted that key, and the next waiter's call succeeded beside the working caller.

**Cause.** The fixes for [a killed process](lock-call-of-killed-process.md) and [a canceled call](canceled-lock-call.md) proved that one *call* had not reported the grant. They took that for proof that the *caller* did not know of it.
The second had the same fault: a caller that saw its grant on another connection and then canceled the call lost its key, as did one whose reset arrived late.

**Fix.** Both are undone ([patch](experiments/failed-lock-calls.patch)). As in release 0.5, a key stays once its server has sent the success or has died before the grant. The lock is then blocked until its lease ends, which is better than a second holder.

**Why they cannot be made safe.** `Wait` could refuse such a key, or detach it from its call. But `Leader`, `Observe`, a read and a watch also show the grant, and none of them says who asks. The cluster receives the same requests whether the caller or a bystander has read the key.
A notice as in `Break` reaches only callers that watch their keys, which etcd's clients do not.

**What remains.** As in 0.5 and in etcd, a call that fails *before* its server has sent the success deletes its key even if that has been granted meanwhile. A read can show the grant until that deletion commits. A second tester showed that a paused replica makes that time arbitrarily long (`TestKnownIssuePausedReplicaDeletesConfirmedKeyOfFailedLockCall`). No fix was tried: keeping a granted key would block the lock after every timeout that crosses a grant.

**Tests.** `TestRestartKeepsConfirmedKeyOfFailedLockCall`, `TestCancellationAfterSuccessKeepsConfirmedKey`.
