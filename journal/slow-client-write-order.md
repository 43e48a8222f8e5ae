# A slow client's timed-out write overwrote a later one

**Found by** reading `internal/proxy/doc.go` against `docs/proxy.md`, and then reproduced.

**Symptom.** On a Unix socket, a client answered two pairs of PINGs in over 0.5 s each, and gave up while its last answer was on the way. Its write then overwrote a later one.

**Cause.** Such a client could never answer within the 1 s for which a change may hold its position. So that it could write at all, its third attempt was [checked as over TCP](write-order.md).

**Fix.** The third attempt uses PINGs too, and holds its position for up to 3 s. After that the write is refused as not executed. The unconfirmed path is deleted.

**Rejected.** Refusing at once would let a worker with a slow event loop never write beside others. Holding only the calls on the same keys had [failed before](ping-rounds.md).

**Cost.** Each write of such a client delays the proxy's other reads and writes by its two PINGs, up to 3 s. Renewals do not wait.

A tester (a model) that wrote none of the code measured that cost. Beside one writer with 600 ms of delay, the others' longest call rose from 106 ms to 1.2 s (`TestKnownIssueSlowWriterDelaysOtherWorkers`). The fix stays, because an overwritten value is worse. With 1 s of delay or more, `--replace` can refuse that writer's put as not executed, as in 0.5 (`TestKnownIssueReplacementRefusesWriteOfVerySlowWorker`). The cause is the limit of 3 s: with 9 s that test passed. It was not raised, because a frozen writer would then hold all calls of the successor for that long.

**What no proxy can do.** An intermediary that answers PINGs, and a library that reports a timeout before it cancels, hide the cancellation. The manual now states both conditions.

**Test.** `TestCanceledWriteOfSlowClientDoesNotFollowLaterWrite`.
