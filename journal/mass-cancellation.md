# Canceling 50,000 calls ended a Go client's other locks

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** 50,000 waiting `Lock` calls were canceled together. Their withdrawal stalled the client, and a lock that it held ended with `ErrLeaseUnconfirmed`.

**Cause.** All of them, and the renewals, waited for one `sync.Mutex`. In the tester's profile, the garbage collector walked the mutex's waiters for each stack that it shrank, which is quadratic.

**Fix.** At most 64 goroutines wait for the mutex itself, and the others for a channel. In one run of each on four shared cores, the withdrawal took 5.1 s instead of 16.1 s, and the lock lasted.

**Cost.** Two channel operations when the mutex is contended. That was not measured by itself.

**Test.** `TestFewGoroutinesWaitInRuntimeSemaphore` checks the bound, not the time.
