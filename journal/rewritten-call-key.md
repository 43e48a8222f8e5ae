# A restart or a member's removal deleted held locks

**Found by** testers (models) that wrote none of the code. 50 of 50 leaders of `Campaign` that called `Coordination.Proclaim` lost their keys when the process that had served their calls restarted. A failed `Lock` call deleted a key that had been transferred. After `upgrade finalize --ambiguous-contenders locks`, `member remove` deleted a holder's key.

**Cause.** Apply inferred that a key had not been granted. For a stopped process it compared the key's mod revision with that of the stop, but `Proclaim` and `Transfer` raise it. For a call of release 0.4 it looked for an older contender, but the finalization can put one in front of a holder.

**Fix,** from cluster version 6. `Proclaim` and `Transfer` remove the key's record of calls, as a client's put makes it void, so no call deletes that key any more. An older contender from before version 4 proves that a key waits only if it has not been written since that key's creation. That also covers a cluster that release 0.5 has finalized, which a rewrite of the holder at the finalization would not.

**Cost.** One map lookup per rewritten key of a call. A removed member's first waiter behind such an old key stays until its lease ends.

**Tests.** `TestRewrittenKeyOutlastsItsStoppedProcess`, `TestTransferredWaiterOutlastsItsFailedCall`, `TestMemberRemovalKeepsHolderBehindChosenContender`.
