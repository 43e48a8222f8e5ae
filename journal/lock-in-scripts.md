# `quorate lock` misbehaved under `timeout`, a pager, Ctrl-C and an outage

**Found by** two testers (models) that wrote none of the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Under `timeout`, the command was killed before its cleanup | `timeout` signals its child and then its group, and a second signal ended `lock` | Signals within a second are one request | `TestTwoSignalsAtOnceLeaveTimeForCleanup` |
| `lock ... \| less` stopped, and lost its lock | The command had the terminal, so the pager's read stopped the group of `lock` | `lock` catches that SIGTTIN, takes the terminal back and continues the pager | `TestLockCommandLeavesTerminalToPager` |
| After Ctrl-C, a script ran its next line | Only the command's group got SIGINT | After the release, `lock` sends SIGINT to its own group | `TestKeyboardInterruptOfLockCommandEndsScript` |
| `--wait-timeout 0` waited for ever | Zero meant an absent flag | It is refused, as in Python | `TestCommandsRefuseOrNameWhatHasNoEffect` |
| `--adopt` exited in an outage | Its session ends at 70% of the TTL | It revokes that lease, and announces another | `TestSuccessorOutlastsOutage` |

**What a second tester found in the first versions.** Not lending the terminal before a pipe stopped a nested `lock` at its first read, and kept Ctrl-Z and Ctrl-C from the command (`TestNestedCommandReadsTerminalBeforePipe`). A command's own `exit 130` interrupted the caller, so the guard now reports a death by SIGINT (`TestExitCodeOfInterruptDoesNotEndScript`). With a redirected input, `lock` itself gets the signal, and now dies of it (`TestKeyboardInterruptOfRedirectedLockCommandEndsScript`). A successor exited if its next grant was answered after a TTL, so the whole attempt is now repeated.

**What a third tester found in that.** A pager's SIGTTIN goes to its whole group, so it stopped a script around `lock`, which then took the terminal from the interactive shell. Before a pipe of its output or errors, `lock` now lends the terminal at the start only if it leads its group, and it takes the terminal from no ancestor (`TestLockCommandInScriptLeavesTerminalToPager`). So that the second tester's bugs do not return in scripts, a `lock` that keeps the terminal passes on its signals:

| Event | Result | Test |
|---|---|---|
| A nested command reads the terminal | The inner `lock` stops with SIGTTIN, at which the outer one lends it | `TestNestedCommandReadsTerminalBeforePipeInScript` |
| Ctrl-C | The guard forwards each SIGINT to the command's group. A first version sent it instead of the only SIGTERM, so a tester (a model) saw background jobs, and commands that continued, get only SIGKILL and no second Ctrl-C | `TestKeyboardInterruptReachesCommandBeforePipeInScript`, `TestCommandBeforePipeInScriptGetsEachInterruptAndThenSIGTERM` |
| Ctrl-Z | The guard sees `lock` stopped within 0.1 s, and stops and continues the command with it. A handler of SIGTSTP was rejected, because `lock` would then stop even where no shell can continue it | `TestCommandBeforePipeStopsAndContinuesWithScript` |
| Ctrl-Z with `--pid-namespace` | At first only `lock` stopped, because the namespace's `/proc` does not show it. The guard now opens its `stat` file before it mounts that | `TestCommandInPIDNamespaceBeforePipeStopsAndContinuesWithScript` |

**Cost.** In a script, a command and a pager that both use the terminal still stop it. Before a pipe in a script, `kill -INT` of `lock` counts as Ctrl-C, and a reader under a wrapper that ignores SIGTTIN, as `timeout` does, never gets the terminal (`TestKnownIssueReaderUnderTimeoutBeforePipeInScriptGetsNoInput`). The guard sees only its own child stop, and a descendant's state does not tell a terminal read from SIGSTOP. A transfer to a successor whose session has just ended releases the lock.
