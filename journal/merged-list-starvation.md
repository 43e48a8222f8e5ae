# A merged list never finished while identical ones timed out

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A list that takes 0.9 s through a proxy missed its deadline of 20 s while ten workers repeated the same list with a timeout of 0.5 s.

**Cause.** The upstream call belongs to one of the merged calls, and ends when its client gives up. The newest call went next, which was always a retry with a short deadline.

**Fix.** The call with the latest deadline goes next. One without a deadline counts as waiting as long again as it already has, so it overtakes short calls in time.

**Rejected.** The oldest call has the least time left in a herd with equal timeouts. An upstream call that outlives its client would have to follow the abandonment of every merged call; it was not built.

**Cost.** A scan of the waiting calls for each upstream list. Clients that keep canceling long before a late deadline still abort the lists of others.

**Test.** `TestMergedListFinishesBesideListsThatKeepTimingOut`. Its first version passed without the fix, because the proxy left the slow relay for the replica's own address.
