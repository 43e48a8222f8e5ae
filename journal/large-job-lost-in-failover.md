# A failover lost the response of a job above 8 KiB

**Found by** a tester (a model) that wrote none of the code, in release 0.5.

**How it showed.** Behind a proxy, a leader's death failed each unanswered `Claim` of a large item with `the request was applied, but its large response was lost`. The worker held a job that it had not received.

**Cause.** A session stores 8 KiB of each outcome. A large range is stored as a description, but the job was part of the response.

**Fix.** From cluster version 6, the outcome of `Claim` and `Complete` describes a large job by the worker's key and revision, and any replica builds it again from its history. At version 5 the outcome is stored as before, because 0.5 cannot read that description. `Break` describes its holder's value likewise. A response of `AcquireAll` or `AcquireAny` above 8 KiB is still not stored, but a repetition of those calls returns it.

**A failed attempt.** The first build read the job only from a revocable view. A tester let 70 workers complete jobs of 1 MiB at once: their history passed the view, and up to 28 applied completions failed without any fault. The job is now read from the current key while that is unchanged, which needs no history.

**Cost.** Such a response takes the path of a large read.

**Tests.** `TestRepeatedWriteReturnsItsLargeJob`, `TestRepeatedBreakReturnsItsLargeHolder` and `TestLargeJobOutlastsTheHistoryOfItsResponse`.
