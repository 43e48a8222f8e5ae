# A lease can end with its processes

**Problem.** The job of a killed worker waited a whole TTL, 10 s, for its successor, although the worker's own kernel knew at once.

## Design

`BindLease` names up to four processes. The host proxy holds a pidfd for each, and revokes the lease when all have exited.

| Question | Rejected | Chosen |
|---|---|---|
| What shows the exit | The end of the socket. A client can close it and work on, and `quorate lock` can die before its command | A pidfd, which is readable only once every thread has ended |
| How a client names a process | Its ID alone: in a container, or behind a relay of the socket, that names another process. A pidfd over `SCM_RIGHTS`: gRPC libraries cannot send one, so it needs a second socket and protocol | The ID in the caller's namespace, and the start time. The proxy searches only the socket's peer, its ancestors and its children, so two containers whose first processes start in one tick are not confused |
| One process or several | The guard of `quorate lock` alone. If only the guard is killed, `lock` needs a moment to end the command | All of a list: `lock` and its guard |
| A lease ID that is granted again | Forgetting the binding when the proxy sees a revocation. It does not see those of other paths, and its own can be late | Apply records a hash of the processes in the lease, and revokes only a lease that has it |
| The permission | A secret from the time of the binding. A user could then bind an empty lease of someone else, and end it once it holds a lock | The credentials of the latest call, which apply checks at the revocation |
| A proxy that restarts | A file of bindings, whose processes would have to be found again | It knows none. Clients repeat the call with each renewal (see [rebound-lease](rebound-lease.md)). That also replaces an expiring token, and lets the proxy drop a binding after one TTL |

It is off by default, because a process's children can outlive it. With `quorate lock` that remains possible only if `lock` and its guard are killed together, without `--pid-namespace`,
while a descendant is in a process group that the guard has not yet seen, or belongs to another user. Such a descendant would also outlast the TTL.

`quorate lock` binds its lease once the guard exists, so a waiter that is killed still takes its TTL to leave the queue.
A binding that could grow would need an order between its versions at several proxies.

Release 0.6 [covers waiters and restarts](release-at-exit-gaps.md).

## Measurement

From the SIGKILL of `quorate lock` until the successor's command prints, through both proxy tiers to five replicas, on a machine with a load of 16:
31 to 54 ms in 12 runs, with a median of 43. That includes the start of the successor's guard and shell. Without the flag, one run took 9,729 ms.
