# The Go package waited 20 s for a free lock

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Just after a waiter had created its guard, another client replaced the key `NAME` with data. 19 of 80 such `Lock` calls returned only after 20 s, and blocked their queues meanwhile.

**Cause.** `6bf634b5` repeats the check for try-locks if `NAME` has changed. The repetition forgot the revision up to which the first pass had checked, and waited for the watch's next progress notice.

**Fix.** That revision is kept across the passes, as in Python.

**Cost.** None.

**Test.** `TestLockIsGrantedPromptlyAfterDataReplacesItsNewGuard` failed before.
