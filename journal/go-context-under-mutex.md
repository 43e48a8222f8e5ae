# The Go client deadlocked under a lock's context

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A program called `Work(lock.Context(), ...)`, and a job completed after that lock had passed 70% of its TTL. Renewals stopped, and the contexts of the client's other locks never ended, while others took those locks. A break or a pause sufficed.

**Cause.** A completion called `Err` of the context of `Work` under the client's mutex. For a lock's context, `Err` takes that mutex once the deadline has passed.

**Fix.** `Err` is called before the mutex is taken. Failed acquisitions and completions also matched their errors under it, which runs `Is` and `Error` of a caller's cause. They now classify an error first.

**Cost.** None.

**Test.** `TestCallerContextMayCallClient`.
