# A test of `lock` failed when SIGHUP was ignored

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** `TestLockCommandStopsDescendantsHoweverItEnds` always timed out under `nohup`.

**Cause.** The test's commands inherited the ignored signal. `lock` rightly leaves such a signal ignored, so the test's SIGHUP did nothing. A background shell does the same to SIGINT and SIGQUIT.

**Fix.** The tests start client commands through `env --default-signal`. Their assertions are unchanged.

**Test.** That test, run with `trap '' HUP INT QUIT`.
