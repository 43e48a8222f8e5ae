# With frozen replicas, reads failed after 14 s instead of 5 s

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A put failed after 5.3 s, but a Range or `LeaseTimeToLive` only when its connection ended.

**Cause.** An outage failed only the requests that had not been sent.

**Fix.** It also fails the unanswered reads and renewals, and cancels the repeatable calls on an upstream whose probe has been unanswered for 5 s.

**Cost.** Such a call is tried five times, so it fails about a second later than a batched one.

**Tests.** `TestReadsFailBeforeConnectionToFrozenReplicaEnds`.
