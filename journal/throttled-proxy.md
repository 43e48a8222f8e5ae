# A throttled rack proxy answers too late

**Found by** the project's own [bursts of direct clients](direct-clients.md). **Open:** `TestKnownIssueRackProxyUnderSmallQuotaLosesGoodput`.

**Symptom.** With 2.5% of a core and 300 direct clients at three times its capacity, a proxy answers most calls after their timeout of 2 s.

**Cause.** No function dominates the profile. An iteration of the poller takes 100 to 300 ms, a round of its sockets up to 2 s, and calls expire in four waits.

| Wait | Change in the first attempt |
|---|---|
| The [windows](flow-control.md) count the proxy's own iterations as an upstream queue | They discount 8 iterations |
| A write's [confirmation](write-order.md) waits for its socket's next turn, and holds all later calls | Up to 64 extra reads per iteration, and no background PINGs |
| Each further step of a call takes an iteration | An iteration has 24 quanta instead of 64 |
| The stream limit closes while its acknowledgment is unread | Its probe may take 12 more iterations |

**First failed attempt.** These changes applied while 64 sockets were ready and the mean iteration took 40 ms. The test then passed 10 of 10 runs, with 109 to 262% of the capacity, against 2 of 6.
But a tester (a model) that wrote none of the code showed that more leases expired, also those of light clients. The load had 300 heavy and 30 light clients for 20 s.
The capacity was about 360 calls/s with 20% puts, and 190 to 240 with only puts.

| Expired leases of 330, per run | Unchanged | First attempt |
|---|---|---|
| A: 1,000 calls/s, 20% puts, TTL 3 s | 0 | 10 |
| B: 1,700 calls/s, 20% puts, TTL 3 s | 5, 2 | 196, 37 |
| C: 1,000 puts/s, TTL 5 s | 0, 0 | 5, 0 |
| D: 1,500 puts/s, TTL 5 s | 0, 0 | 88, 0 |
| E: 2,000 puts/s, TTL 5 s | 19 | 135 |
| 6,000 puts/s, TTL 10 s, 630 leases | 35 | 196 |

**Second failed attempt.** The extra reads were suspected, because they bypass the fair queue. So they were removed, or limited to 8 per iteration with a renewal quantum after each.
All variants kept the discount and sent no background PINGs. The machine was busier, with a capacity of about 250 calls/s with 20% puts. Each variant ran beside an unchanged build.

| Extra reads, quanta, added iterations of a probe | A | B | C | D | E |
|---|---|---|---|---|---|
| Unchanged | 34, 6, 0, 0 | 0, 132, 101, 46 | 0, 0, 0, 0 | 183, 112, 1, 0 | 0, 105, 47, 112 |
| 8, 24, 12 | 87, 123 | 174, 126 | 0, 41 | 5, 22 | 2, 2 |
| 8, 24, 0 | 154, 166 | 157, 100 | 8, 28 | 140, 0 | 44, 0 |
| 0, 24, 0 | 33, 171 | 87, 127 | 0, 0 | 161, 95 | 2, 107 |
| 8, 64, 0 | 77, 84 | 121, 325 | 0, 10 | 2, 159 | 22, 3 |
| 0, 64, 0 | 13, 61 | 94, 147 | 0, 6 | 16, 0 | 16, 153 |

Runs vary widely, but every variant lost more on average under A and B, even without extra reads. So those are not the only cause. Probably the discount admits calls that cost more than their refusals, which lengthens each round.
Leases precede goodput, so nothing was kept.

**Later runs,** on a host about four times as fast: `afa18316` served 430 of a capacity of 1,148 calls a second, and a build with [longer leases](leases-under-overload.md) passed the test once. Nothing in it aims at goodput, so the issue stays open.
A profile again had no dominant function: 35% was system calls, and 28% the writing of responses and refusals.
With replicas of 0.012 cores instead of a proxy, 300 direct clients at ten times the capacity lost no session in two runs of either build.
