# A range preceded the grant that a timed-out put caused

**Found by** the author of [read-order.md](read-order.md), and shown on real processes by a tester (a model) that wrote none of the code.

**Symptom.** A put took the lease from the try-lock `a`, and timed out. The next range of `b/` showed a waiting member of the group of `a` and `b`, which that put then granted.

**Cause.** A range followed only the puts of its own keys and names. A proxy cannot know which groups wait behind a key.

| Option | Result |
|---|---|
| Every range follows every put | Right, but every list through a busy proxy waits for a commit |
| The replica waits only while a group is blocked | Needs a new protocol version in all tiers |
| Judge by the response | Chosen. A grant only rewrites or deletes contenders, so a response that lists its whole range, and no key of that form, cannot change |

**Fix.** A range whose response lists a key of a contender's form is read again after the writes that were unsettled at its start. A response that can hide keys cannot be judged, so these ranges follow all earlier puts at once: those with a limit, a filter or `count_only`, those in a Txn, and large ones.

**Cost.** None for puts and reads of one key. Beside unsettled puts, a plain range pays a scan of its response's keys, one that lists contenders a second read, and the other kinds a wait of up to one commit. [proxy-call-cost](proxy-call-cost.md) has the times, and exempts the puts with a lease.

**A regression.** The rule first applied to serializable reads without a quorum too. A tester (a model) that wrote none of the code showed that one unanswered put then failed paged lists of any prefix until a quorum returned. Those reads, which may be arbitrarily old, now follow only direct conflicts (`TestSerializableReadNeedsNoQuorum`).

The simulator's seeds also stopped catching the mutation "dependent read accepts the answer of release 0.4". `TestDependentReadIsRetriedIfUpstreamLacksDependencies` now does.

**Tests.** `TestRangeFollowsGroupGrantOfEarlierPut`, `TestOnlyRangeThatHidesOrListsContendersFollowsPutOfOtherName`.

**A false lead.** A leased put that gives a try-lock a guard's value grants nothing: `isDelayedByTryLock` reads only the lease. On a real replica, six such puts with three leases left the waiting group unchanged, and a put without a lease granted it.
