# Withdrawing the permission for some locks cost a Python client others

**Found by** a tester (a model) that wrote none of the code, in the [shared streams](python-many-locks.md). No release has them.

**Symptom.** With 111 of 1,000 locks forbidden, 331 to 693 of the others ended as unconfirmed. With write-only permission for those, another lock noticed its deletion after 36 s or more.

**Cause.** A rejected renewal ends its stream and names no lease, so each unanswered lease got threads of its own, which starved for the GIL. Each denied watch restarted the stream of all watches.

**Fix.** After a rejection, one thread renews each due lease in a call of its own, 1,000 at a time. On the wire, a stream with one request equals a unary call, for which grpcio needs no thread. A lease returns to the shared stream when that succeeds, and is otherwise tried again after 10% of its TTL.
A denied watch leaves the stream open, and is added again after 2 s.

**Failed attempts.** Isolating only the unanswered leases handled a few per restart of the stream, and lost sessions in 2 of 6 runs. Retrying every 2% of the TTL lost 4 locks through a proxy.
With eight threads, a second tester lost a third of 666 permitted locks at a round trip of 50 ms. With 48, 816 of 1,800 were lost.

**Cost.** A denied watch has a sleeping thread. While permissions change, the tester's case noticed a deletion after up to 3.5 s.

**Tests.** `test_many_rejected_renewals_end_no_other_session`, `test_thousands_of_distant_sessions_survive_rejected_renewals`, `test_denied_watches_do_not_delay_others`.

**The Go package** lost none of 1,000 permitted sessions beside 1,000 forbidden ones in 17 runs with responses delayed by 0.2 s. With the race detector on saturated cores it lost some in 8 of about 25:
the burst of streams delayed its probes, and each move canceled them. Most runs tried a rejected lease less often, or 32 at a time, which showed no gain and was dropped. `TestDistantSessionsSurviveRejectedRenewals` has 200 sessions.

**Open in the Go package.** The rejections cause that loss, also without the race detector. On one or two cores, 369 to 3,085 of 5,000 permitted sessions ended beside 5,000 forbidden ones, and none in 4 runs without the revocation.
Each rejection on the shared stream costs every unanswered lease a stream of its own, which saturates the core. Retrying a rejected lease every 10% of the TTL, and keeping it isolated after a transient error, still lost 380 to 2,580 in 4 of 5 runs, and was dropped.
The package now uses unary calls and that retry period, as Python does. It still lost sessions in 3 of 4 runs, and in 2 of 4 with at most 1,000 concurrent calls, which was dropped.

**A partial fix.** Counting the calls showed that their responses filled the test's link at about 2,600 a second. Retries of rejected leases took much of that, and delayed the probes, so the client changed its link and canceled the calls.
Only 64 such retries now run at a time, and first attempts stay unlimited. The case then passed 6 of 6 runs, against 1 of 4 before. With five runs and other tests on four cores, it still failed in 4 of 10, because each lease needs one call of its own.

**Cost.** If the permission returns for a few of thousands of rejected leases, they wait for their turn, a round trip for every 64. The first success releases all.

**Tests.** `TestRetriesOfRejectedRenewalsAreLimitedUntilOneSucceeds`. `TestKnownIssueThousandsOfRejectedRenewalsEndOtherSessions` shows the rest, but only on a contended core.
