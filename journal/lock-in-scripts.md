# `quorate lock` misbehaved under `timeout`, a pager, Ctrl-C and an outage

**Found by** two testers (models) that wrote none of the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Under `timeout`, the command was killed before its cleanup | `timeout` signals its child and then its group, and a second signal ended `lock` | Signals within a second are one request | `TestTwoSignalsAtOnceLeaveTimeForCleanup` |
| `lock ... \| less` stopped, and lost its lock | The command had the terminal, so the pager's read stopped the group of `lock` | With a piped output, the command gets the terminal only when it asks | `TestLockCommandLeavesTerminalToPager` |
| After Ctrl-C, a script ran its next line | Only the command's group got SIGINT | After the release, `lock` sends SIGINT to its own group | `TestKeyboardInterruptOfLockCommandEndsScript` |
| `--wait-timeout 0` waited for ever | Zero meant an absent flag | It is refused, as in Python | `TestCommandsRefuseOrNameWhatHasNoEffect` |
| `--adopt` exited in an outage | Its session ends at 70% of the TTL | It revokes that lease, and announces another | `TestSuccessorOutlastsOutage` |

**Cost.** A command that has the terminal and exits with 130 by itself also interrupts the script. A transfer to a successor whose session has just ended releases the lock.
