# Dead workers' leases expired late while apply lagged, or with many keys

**Found by** `endurance` with a million workers, whose `late_expiry` check failed ([endurance](endurance.md)), and by the pacing's arithmetic.

## While apply lags

**Cause.** Log time stopped while the unapplied entries spanned half an election timeout, because no renewal is answered during a stall of apply.
That also held for an apply stage that ran, but late. At a lag of 2 s, log time ran at a fraction of real time although a write succeeded every 2 s, and a lease of 10 s lasted 68 s in the simulator.

**Fix.** Each node measures the time from an entry's commit until it is applied. After a lag of 0.5 to 5 s, the leader lets the committed, unapplied entries span that much more, for twice as long as the lag.
So the first stall is free, a steady lag is charged, and a stall above 5 s, in which requests time out, is an outage as before. The limit for uncommitted entries is unchanged, and so is the estimate of a cut-off leader's log time, which rests on it.

A larger constant limit was rejected without a run: it would charge every single stall to leases of 2 s.

**Cost.** A stall that follows a lag is charged up to that lag. A lag no longer slows expiry for workers whose renewals are refused meanwhile; a backlog of renewals [reports overload](leases-under-overload.md) instead, but only from cluster version 6.
If only a majority of the followers lags, and the leader does not, log time still slows down. So it does while commits take over half an election timeout, as a tester (a model) that wrote none of the code measured: 47 s for a TTL of 30 s. That is a known issue, and no fix was tried.

**Tests.** sim: `LeaseExpiresOnTimeWhileApplyLags`, `StallAfterLagOfApplyIsChargedOnlyUpToThatLag`.

## With millions of keys

**Cause.** Expiry is paced to about half of the apply loop, at 1.6 µs for each key. That was measured for small leases. A million keys of 20 full leases took 0.23 µs each if a lease's keys were adjacent, and 0.61 µs if they were scattered (one run, on a shared machine).

**Fix.** From cluster version 6, a large lease is paced at 0.8 µs a key, so 1.5 million keys end in 1.2 s instead of 2.4 s. The delay still grows with the number of keys, as it must: scattered keys now take three quarters of the apply loop. Small leases overtake as before.

**Test.** fsm: `LeasesWithMillionsOfKeysExpireWithinSeconds`.
