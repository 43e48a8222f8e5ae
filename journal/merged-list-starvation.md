# A merged list never finished while identical ones timed out

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A list that takes 0.9 s through a proxy missed its deadline of 20 s while ten workers repeated the same list with a timeout of 0.5 s.

**Cause.** The upstream call belongs to one of the merged calls, and ends when its client gives up. The newest call went next, which was always a retry with a short deadline.

**Fix.** The call with the latest deadline goes next. One without a deadline counts as waiting as long again as it already has, so it overtakes short calls in time.

**Second fix.** Clients that kept canceling long before a late deadline still aborted the lists of others. The upstream call now ends only when all merged calls are abandoned. The latest deadline still goes next, because a call that is abandoned while it waits for credit loses its turn.

**Rejected.** The oldest call has the least time left in a herd with equal timeouts.

**Cost.** A scan of the waiting calls for each upstream list.

**Tests.** `TestMergedListFinishesBesideListsThatAreCanceledEarly` and `TestMergedListFinishesBesideListsThatKeepTimingOut`. The latter's first version passed without the fix, because the proxy left the slow relay for the replica's own address.
