# A cache was "current" while 20 s behind

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With two CPU-bound threads in a Python worker, or 60% of the needed bandwidth in Go, `IsCurrent` stayed true while the lag grew to 22 s.

**Cause.** The 3 s were counted from when the client handled a progress notice. Notices queue among the events.

**Fix.** Once a second the cache reads the store's revision. When it has reached that revision, it is current until 3 s after the read was sent. The largest lag of a current cache was then 2.0 s in both cases.
A cut-off replica can no longer confirm a cache either.

**Rejected.** Timing the progress requests: servers merge or ignore them, so answers cannot be matched to requests.

**Cost.** One linearizable read a second for each cache.

**Tests.** `TestLaggingCacheIsNotCurrent`, `test_lagging_cache_is_not_current`.
