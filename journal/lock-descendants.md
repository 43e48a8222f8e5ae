# The command of `lock` survived beside the next holder

**Found by** a tester (a model) that wrote none of the code.

| Symptom | Cause | Fix |
|---|---|---|
| A script that starts its successor and exits every few milliseconds survived SIGKILL | The guard signaled the process IDs of one scan of `/proc` | It signals process groups, which is atomic with `fork`, and remembers them between scans |
| Nothing was signaled while only the guard was stopped | `lock` relied on it | `lock` continues a stopped guard, and also sends SIGKILL itself |
| A job under `timeout` survived SIGKILL to both processes | The pipe whose closing makes the kernel kill a group existed only for the command's group | The guard looks for new groups every 0.2 s, and gives each a pipe |
| `exec quorate lock` killed a background process of the script | `lock` killed all its children after every end of the guard | It does so only if the guard has not reported the end of all descendants, and spares older processes |

**What no process can prevent.** If both processes are killed, a group that is younger than the last scan survives. Only the kernel could close that window: a PID namespace or a cgroup needs privileges,
and `PTRACE_O_EXITKILL` would disable set-user-ID programs and debuggers in the command. A descendant of another user gets no signal at all. While the lease can be renewed, `lock` holds the lock until it ends.
After a loss the next holder starts whether or not `lock` waits, so it still gives up after 10 s, and says so.

**Cost.** The guard lists `/proc` five times a second, and reads only the entries that are new.

**Tests.** `TestLockCommandKillsRespawningDescendant`, `TestLockCommandKeepsScheduleWithStoppedGuard`, `TestOtherProcessGroupEndsWithLockCommandAndGuard`, `TestLockCommandSparesEarlierChildren`.
`TestKnownIssueNewProcessGroupSurvivesLockCommandAndGuard` and `TestKnownIssueDescendantOfOtherUserSurvivesLostLock` show what remains.
