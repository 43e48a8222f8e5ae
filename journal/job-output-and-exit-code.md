# `queue work` completed a failed job, or stored a part of its output

**Found by** three testers (models) that wrote none of the code.

| How it showed | Cause | Fix |
|---|---|---|
| After a job had left a process that could not be killed, a later job that exited with 1 was completed | The first job's goroutine still called `wait4(-1)`, and took the status of a later guard. That job's own channel was closed without a status, and the zero value is the exit code 0 | `lock` waits only for its own guard. A missing status counts as SIGKILL |
| `echo b > /dev/stdout` in a job stored `b`, zero bytes and the last line | The output was a memfd, which a second `open` truncates | A pipe, of which the worker keeps 1 MiB and one byte |
| `exec > >(sort)` stored an empty result | The guard terminated the remaining processes as soon as the command had exited, and reported its 0 | After an exit with 0, the job lasts until the end of the pipe. A signal between the two makes the exit code 143 |
| `--output-prefix ""` stored nothing | An empty value meant an absent flag | It is refused |
| A command that could not start or a denied completion used an attempt at each start of the worker | Every release counted | Such a job is released as unused |

Failing every job that leaves a process was the other option. It would have failed the scripts with a filter for ever, and those that leave a harmless daemon.

The first version let the guard fail the job if it had signaled a remaining process. A second tester signaled the worker and all its descendants, as systemd does, and 12 of 30 results were truncated: the filter died before the guard knew of the signal. The guard now only reports that processes outlived the command, and the worker checks for a signal after its last round trip. A command that exits with 0 after it was told to stop still completes its job, unless its standard output was then a pipe to a filter, which that signal has ended. A third tester found that case (`TestJobWhoseFilterIsTerminatedIsNotCompleted`).

A fourth tester hid the filter behind `timeout`, a wrapper and a redirection, and signaled all processes: 10 of 12 results were empty. No sample of the command's descriptor can see a filter that is already dead. So all detection is deleted: with `--output-prefix`, a job that exits with 0 after a signal to the worker returns to its queue without using an attempt (`TestJobWithHiddenFilterRunsAgainAfterSignal`). Such a job runs again although it may have finished, which 0.5 spared it.

**Cost.** With `--output-prefix`, a background process that keeps the standard output now delays the completion, as it delays `$(...)` in a shell.

**Tests.** `TestFailedJobIsNotCompletedAfterUnkillableProcess`, `TestQueueWorkerStoresWholeOutput`, `TestSignalBeforeEndOfOutputFailsJob`, `TestSignalToWorkerAndFilterFailsJob`, `TestJobWithoutOutputThatFinishesAfterSignalIsCompleted`.
