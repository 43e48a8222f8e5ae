# A restart fired the alert for mass lease expiry

**Found by** a tester (a model) that wrote none of the code, on `0f4185e`.

**Symptom and cause.** `leases_expired_total` counted the expiries of the replayed log. It fell from 400 to 200 at a restart, which Prometheus takes for 200 new ones.

**Fix.** Entries up to the recovered commit index are not counted. It costs nothing.

**Test.** fsm: `ReplayedEntriesAreAuditedButNotCounted`.
