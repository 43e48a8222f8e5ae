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

**Cost.** While a pager has the terminal, Ctrl-C reaches the command as SIGTERM, and Ctrl-Z stops only `lock`, whose guard then ends the command at 70% of the TTL. A transfer to a successor whose session has just ended releases the lock.
