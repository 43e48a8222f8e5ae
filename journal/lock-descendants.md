# The command of `lock` survived beside the next holder

**Found by** a tester (a model) that wrote none of the code.

| Symptom | Cause | Fix |
|---|---|---|
| A script that starts its successor and exits every few milliseconds survived SIGKILL | The guard signaled the process IDs of one scan of `/proc` | It signals process groups, which is atomic with `fork`, and remembers them between scans |
| Nothing was signaled while only the guard was stopped | `lock` relied on it | `lock` continues a stopped guard, and also sends SIGKILL itself |
| A job under `timeout` survived SIGKILL to both processes | The pipe whose closing makes the kernel kill a group existed only for the command's group | The guard looks for new groups every 0.2 s, and gives each a pipe |
| After SIGKILL to the guard alone, `lock` released the lock beside a process group that was under 0.2 s old | One scan of `/proc` without a descendant counted as their end, but a scan misses a process whose parent is reaped meanwhile | `lock` then reaps only between scans, so a scan finds at least a zombie while any descendant exists |
| `exec quorate lock` killed a background process of the script | `lock` killed all its children after every end of the guard | It does so only if the guard has not reported the end of all descendants, and spares older processes |
| After the reuse of a process ID, an unrelated process was killed, or a descendant was missed | A scan took the previous one's record by the ID alone | It also compares the inode of the process's directory in `/proc`, and sets the owner of each pipe again |
| With 1,024 descriptors, 90 of 600 process groups ran beside the next holder | The groups' pipes left no descriptor for a scan | They leave 64 |
| Under `hidepid=2`, a daemon that is not dumpable ran beside the next holder | `/proc` did not list it | A scan also reads the subreaper's list of children, which the daemon joins when its ancestors have ended |

**Cost** of the last three fixes, which was not measured: a scan also reads one file for each thread of the subreaper, and each renewal of a pipe's owner takes six `fcntl` calls.

## A process that cannot be killed

A descendant of another user gets no signal. The lock passed on beside it if `lock` was stopped or killed, and after an outage, although the lease had outlasted that: the session stopped renewing at 70% of the TTL, and then revoked the lease.

**Fix.** From 70%, or from the death of `lock`, both processes look for a descendant that refuses signals, or that has survived SIGKILL for 5% of the TTL. Each then renews the lease on a connection of its own until the descendants end or the key is gone.
The guard gets the credentials through its pipe. The session no longer revokes the lease before the release.

**Cost.** Killing `lock` no longer frees such a lock: end the process, kill the guard too, or break the lock. The guard lists `/proc` five times a second, and reads only the entries that are new.

## A reused group ID under `hidepid`

A tester (a model) that wrote none of the code found that `lock` killed an unrelated group that had got the ID of an ended one between two scans, in 4 of 4 runs.
With process 1 hidden, no unrelated process was classified, so none removed the ID. Now an unclassified process removes the group that has its ID.
A group whose leader is hidden too, or exits before the next scan, cannot be told from the ended one. `TestLockCommandSparesGroupWithReusedIDAndHiddenAncestor` shows the fix.

## What remains

If the lease expires or the lock is broken, the next holder starts whatever `lock` does, so it gives up on such a process after 10 s. If both processes are killed, nobody renews the lease, and a group that is younger than the last scan survives too.
Only the kernel could prevent that, and each of its means was rejected by reasoning:

| Means | Obstacle |
|---|---|
| A PID namespace or a cgroup | It needs privileges, or a user namespace, which disables `sudo` |
| `PTRACE_O_EXITKILL` | It disables set-user-ID programs and debuggers |
| A seccomp listener that delays `setsid` and `setpgid` until the group has a pipe | It needs privileges or disables set-user-ID programs, and a nested `lock` cannot have a second listener |

A group also has no pipe if it exceeds the guard's descriptors, or if `/proc` hides all its processes and their parent runs. That matters only if both processes are killed.

**Tests.** `TestLockCommandSparesProcessWithReusedID`, `TestGuardKillsMoreGroupsThanItHasDescriptors`, `TestLockCommandKillsDescendantThatProcHides`, `TestLockCommandKillsRespawningDescendant`, `TestLockCommandFindsRespawningDescendantOfKilledGuard`, `TestLockCommandKeepsScheduleWithStoppedGuard`, `TestOtherProcessGroupEndsWithLockCommandAndGuard`, `TestLockCommandSparesEarlierChildren`, `TestLockIsHeldUntilDescendantOfOtherUserEnds`.
`TestKnownIssueNewProcessGroupSurvivesLockCommandAndGuard` and `TestKnownIssueDescendantOfOtherUserSurvivesLockCommandAndGuard` show what remains.

## An ID that is reused during a scan

Under `hidepid`, another tester (a model) that wrote none of the code forced the reuse of a group's ID between the listing and the binding of one scan, and an unrelated job was killed in 4 of 24 runs.
The pipe stayed armed, because it was dropped only when its group was empty.

**Fix.** Each scan disarms the pipes of the groups that it no longer attributes to the command, and the guard disarms all when no descendant remains. The job then survived 24 of 24 runs. The cost is two `fcntl` calls for each group.

A group without a visible leader is still taken for the ended one, and gets the signals for the remaining descendants. Its members look like those of a descendant's group whose parent is hidden, and sparing those would allow two holders.

**Tests.** `TestLockCommandSparesLeaderlessGroupWithReusedID`. The test of the remaining case failed in 7 of 10 runs.

## No group is remembered

All of these kills had one cause: the guard remembered group IDs between scans, because a scan can miss every process of a chain in which each starts the next and exits. Only the kernel's own references pin an ID.

**Fix.** The guard now reaps no child during a scan and its signals, as `lock` already did, so such a chain leaves a zombie in its group. A group is signaled only if the same scan found a descendant in it, whose start time and group are read again just before the signal.
A pipe's owner is a reference to the group itself, not its number, so a pipe stays armed until its group is empty, and its member is checked again after each binding.

What is left is the time between two system calls, in which the group would have to end and its ID be reused. `pidfd_send_signal` could close that for groups from Linux 6.9 on; I did not add a second path for it.

**Tests.** `TestLockCommandSparesLeaderlessGroupWhileItSignalsDescendants` was the known issue. `TestGroupWithReusedIDIsNotBound` replaces `TestScanUnbindsUnrelatedGroup`, which required a later scan to undo a wrong binding.

## A PID namespace

`--pid-namespace` makes the guard process 1, and its SIGKILL step is then its own exit. That closes both cases of "What remains". It is not the default even for root: commands that signal a daemon by its PID file, read `ps` or mount a file system would break.
Without the flag no fix exists, by the table above, so the two tests that show it are now listed among the guarantees' limits.

**Tests.** `TestPIDNamespaceEndsAllProcesses`, `TestPIDNamespaceKeepsExitCodeAndDropsCapabilities`, `TestJobControlInPIDNamespace`.
