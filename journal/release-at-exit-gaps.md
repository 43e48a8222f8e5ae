# Release at exit missed waiters and a restarted proxy, and one process could take all bindings

**Found by** a reading of [the design](release-at-exit.md) by a tester (a model) that wrote none of the code.

| How it showed | Cause | Fix |
|---|---|---|
| A killed `quorate lock --release-at-exit` that still waited stayed in the queue for its TTL, as did an idle `queue work` | A lease keeps its first binding, and the guard starts only after the grant | The lease with which it waits is bound to the process alone (`Config.BindsSharedLeases`). After the grant and before any work, the key moves to a new lease, which is bound to the process and its guard |
| A process that exited between its proxy's restart and its next renewal kept its lease for the TTL | Bindings were only in memory | The proxy saves each in a private directory beside its session file, and its successor watches the processes again |
| One process took all 16,384 bindings | The limit had no share | A process gets no more than the proxy has left, so at most half |

A successor takes only an unused process ID in the same PID namespace for an exit. Another start time drops the binding instead, because a time namespace shifts that time.
It does not restore the binding of a caller with TLS, whose certificate it cannot present.

**Rejected.** A binding that grows needs a new command, so it would not work before cluster version 6. A guard that starts before the wait has no token for the command's environment yet.

**Cost.** With the flag, three more commits per lock or job: a lease, its binding and the move. A kill between the move and the second binding still takes the TTL.
Each binding takes a page of tmpfs, which is rewritten at each repetition, and holds the caller's auth token, readable by the proxy's user. 15 cooperating processes can still take all bindings.

**Tests.** `TestKilledWaiterOfReleaseAtExitLeavesQueue`, `TestKilledIdleWorkerOfReleaseAtExitLeavesQueue`, `TestExitAfterProxyRestartEndsLease`, `TestRestartedProxyRevokesOnlyLeasesOfExitedProcesses`, `TestOneProcessCannotUseAllBindingsOfProxy`.
