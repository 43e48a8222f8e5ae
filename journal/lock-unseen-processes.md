# A process of `quorate lock` ran beside the next holder, and `lock` aborted at a task limit

**Found by** two testers (models) that wrote none of the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an outage, an outer `lock --suspend` continued the command of an inner lock that had another holder | The outer guard sent SIGCONT to all descendants | Processes below another guard get only SIGSTOP and SIGKILL. A guard that is continued continues its own command if its schedule allows. That also ends the double SIGTERM of nested locks | `TestOuterLockContinuesOnlyCommandOfHeldInnerLock` |
| With the `/proc` of a parent PID namespace, the command got no signal | All targets come from `/proc` | `lock` and `queue work` refuse to start there | `TestLockCommandRefusesProcOfOtherNamespace` |
| Under `hidepid=2`, a suspension missed a process that is not dumpable | A hidden process was found only after its ancestors had ended | The `children` files of the visible descendants show that one exists. The command is then killed instead of suspended | `TestSuspensionKillsCommandWithHiddenProcess` |
| `lock` aborted with `pthread_create failed` when its command reached their task limit | Go starts threads on demand | `lock` and its guard use at most two cores, and start 12 threads before the command | `TestLockCommandOutlastsTaskLimitOfItsCommand` |

**Cost.** The two processes count about 30 tasks against the limit from the start. A command that is stopped by SIGSTOP on a terminal stops its job 0.5 s later.

**Regressions that a second tester found in these fixes.** An inner guard took the outer one's SIGSTOP for job control, and stopped the whole job on a terminal: it now reports only a stop that lasts. A guard of 0.5 never continued its command: only a guard that catches SIGCONT is left to do that. As process 1, `lock` left zombies, because it had waited only for its guard (`TestLockCommandAsProcess1ReapsOrphans`).

**Still open.** If `lock` and its guard are both killed, a very new process group and another user's process survive without `--pid-namespace`. Only the kernel could end them then, and [lock-descendants](lock-descendants.md) has the attempts.
