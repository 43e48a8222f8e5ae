# The test of direct clients under a burst failed on slow machines

**Found by** the authors' CI runs. A tester (a model) that wrote none of the code showed that the same failure needs no burst.

**Symptom.** `TestBurstOfDirectClientsLosesNoLease` failed in 3 of 7 runs on one machine, and never on others.

**Cause.** Its quota of 3.5% of a core and its rates were fixed. On a slow machine that quota barely served the normal 100 requests/s, and the burst was far beyond the promised three times the capacity.

**Fix.** The burst tests measure the replicas' CPU use before the limit, and multiply their quotas by its ratio to 0.09 cores if that is above 1. Rates, durations, seed and assertions are unchanged.
0.09 is the median of three runs on a machine where the fixed quota passed all six runs, and served 5,200 to 5,800 of the 9,000 offered requests/s.

| A slow machine, imitated by `-gcflags='all=-N -l'`; one run each | Quota | Served of 9,000/s | Normal after |
|---|---|---|---|
| Fixed quota | 3.5% | 509 | 18 s |
| Calibrated | 5.0% | 1,224 | 5 s |

Neither run lost a session, so the failure itself was not reproduced. Direct clients can still lose leases under other overloads: the README's known issues have the tests.
