# After a Ctrl-C, a doubled SIGTERM ended `lock` without a release

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Before a pipe in a script, a command handled one Ctrl-C and continued. Two seconds later, `lock` got SIGTERM twice within 5 ms, as `timeout` sends it. The command's cleanup was cut short, and the lock stayed until its TTL ended.

**Cause.** A signal that follows the first within a second counts as its copy. The forwarded SIGINT had used up that second, and the supervisor stopped catching signals at the first SIGTERM.

**Fix.** The supervisor waits for the same interval. A reviewer saw that the first version still stopped at the end of the command, so that a second signal ended the release.

**Test.** `TestCommandBeforePipeInScriptGetsEachInterruptAndThenSIGTERM/repeated_signal`.
