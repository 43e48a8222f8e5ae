# A lock was granted beside a try-lock that preceded its last write

**Found by** a tester (a model) that wrote none of the code, by reading.

**Symptom.** The key `NAME` was deleted and a try-lock granted just before a waiter deleted its wait marker. With a lagging watch, the lock call of either package succeeded.

**Cause.** The waiter ignored the key `NAME` that the marker's deletion returned.

**Fix.** The deletion and the grant require the create revision of `NAME` that was checked. Otherwise the waiter examines `NAME` again.

**Cost.** One more comparison for each lock that waited.

**Tests.** `TestLockFailsIfTryLockPrecedesMarkerDeletion`, `test_lock_fails_if_try_lock_precedes_marker_deletion`.
