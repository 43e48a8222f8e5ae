# The test of direct clients under a burst failed on slow machines

**Found by** the authors' CI runs. A tester (a model) that wrote none of the code showed that the same failure needs no burst.

**Symptom.** `TestBurstOfDirectClientsLosesNoLease` failed in 3 of 7 runs on one machine, and never on others.

**Cause.** Its quota of 3.5% of a core and its rates were fixed. On a slow machine that quota barely served the normal 100 requests/s, and the burst was far beyond the promised three times the capacity.

**Fix.** The burst tests measure the CPU time of a short sleep and a message through a pipe, and multiply their quotas by its ratio to 44 µs, but by at least 1 and at most 2.
44 µs is the median of twelve measurements on a machine where the fixed quota passed every run, and served 4,200 to 5,800 of the 9,000 offered requests/s.
Rates, durations and the seed are unchanged, and each test now also requires that its burst overloads the server.

**A first attempt** scaled by the replicas' own CPU use before the limit, without a bound. A reviewer (a model) rejected it: a regression of the product would have bought a larger quota.
It did show that the scale matters. With the product built by `-gcflags='all=-N -l'`, a quota of 3.5% served 509 requests/s and was normal 18 s after the burst; 5.0% served 1,224 and took 5 s (one run each).

The failure itself was not reproduced, and no slow machine was at hand. Direct clients can still lose leases under other overloads: the README's known issues have the tests.

## A fast machine served the whole burst

Where a wakeup costs 6 to 10 µs, `TestBurstAtReplicasBehindProxiesLosesNoLease` served 8,925 of 8,993 requests/s without a failure, and so failed its own check for an overload. Release 0.4 did the same there.
That test's factor may now fall to 0.7, which makes it harder: 39,000 to 46,000 requests failed in three runs, and no session ended.
The same factor cut the goodput of direct clients from 8,351 to 2,100-3,000, which is beyond the promised three times the capacity. No session ended there either, but that test keeps its factor.
