# Ctrl-Z or a password prompt hung `lock`

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After Ctrl-Z, or when a command with a redirected input read `/dev/tty`, the command was stopped, the shell gave no prompt, and the lock was renewed indefinitely.

**Cause.** The command has a process group of its own, and nothing noticed its stops. SIGTERM does not reach a stopped process.

**Fix.** The guard reports stops. `lock` lends the terminal to a command that needs it, or takes it back and stops its own job, and continues the command afterwards. SIGCONT follows SIGTERM.

**Rejected.** Lending `/dev/tty` from the start would take Ctrl-C from a script that runs `lock` in the background.

**Cost.** None.

**Tests.** `TestLockCommandStopsAndContinuesWithItsCommand`, `TestLockCommandLendsTerminalToPrompt`.

**Ctrl-C and `queue work`.** Once a job's command had the terminal, Ctrl-C reached only its process group, and the worker claimed the next job.
The worker now exits if such a command ends with the code of SIGINT, much as a shell's loop does (`TestKeyboardInterruptOfJobWithTerminalEndsQueueWorker`).
