# One transaction stopped apply for 10 s and more

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A prefix of 1,100 keys was deleted at revision R, and 400,000 keys were created under it. One transaction with 900 guards `mod < R` was within the cost limit, but no write committed for 10 s, and an unrelated session ended.

**Cause.** Such a guard reads the history, and is charged per event. The events of a large delete were always derived by a scan of its range at the earlier state, which passes every key that was created there since, without a charge.

**Fix.** Once a delete is complete, its written events are read. They are the same events, so costs and outcomes are unchanged and no cluster version is needed. Watches take the same path.

**Limit.** A delete that is still pending needs the scan, which passes the keys that were created in its range before it completes.

**Cost.** None.

**Test.** `TestReadOfCompletedDeletionPassesNoLaterKeys`.
