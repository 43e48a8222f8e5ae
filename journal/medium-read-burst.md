# An idle replica dropped the responses of a burst of medium reads

**Found by** reading [bursts](bursts.md), and then reproduced.

**Symptom.** One client sent 1,200 gets of 60 KB to a replica with a memory limit of 1 GiB, and some returned `Unavailable`, in 3 of 3 runs. Through the proxies, whose windows pace them, none did.

**Cause.** Only a response above 64 KiB was sent as its client read it. Smaller ones were copied into the connection at once, and dropped at half of the output budget.

**Fix.** While a connection holds an eighth of that budget, a read with a response above 1 KiB keeps only its request. It is evaluated again when the backlog has room for it, which is still after its barrier.

**Rejected by arithmetic.** Running them as large reads: each waits with a goroutine of 16 KiB, so about 1,000 fit.

**Cost.** Such a read is evaluated twice. The response of a write cannot be built again, so it can still be dropped.

**Test.** `TestBurstOfMediumReadsIsAnswered`.

## Found in review

By a tester (a model) that wrote none of the code:

- **A paused worker's lists held up other workers' gets for 30 s.** A proxy's connection carries both, and the lists waited for their own streams' windows. A proxy's reads are no longer postponed. Its connection then still dropped those gets, by the rule of half the budget. A response that can be sent at once is now never dropped (`TestMediumReadsDoNotWaitBehindListsOfPausedWorker`).
- **A burst of 20,000 gets of 1,200 bytes was partly refused,** because the waiting reads' budget was full. Such a read now replies at once, as before. The tester's case passes, and has no test here.
