# A timed-out write took effect after a read had shown it absent

**Found by** testers (models) that wrote none of the code. The cases with several cores and with a saturated poller were already known.

**Symptom.** Through a proxy, a JSON put, a `Proclaim` or an `Unlock` timed out, the client's next read showed the old state, and the write took effect afterwards. It needed no fault: 28 of 424 timed-out JSON puts showed it.

**Cause.** A read waited only for writes whose cancellation the proxy had already noticed. The cancellation of a JSON or Election call passes through another goroutine, and that of another connection through another poller, so the read often came first. A write without a session also counted as settled when its connection failed, although a copy could still commit.

**Fix.** A read waits for every earlier write that can still take effect, canceled or not, and for the 2 s lifetime of a lost unnumbered one. It no longer matters when the cancellation of a sent write is noticed.

**Failed attempts.** Two earlier changes made the proxy notice cancellations sooner: reading a socket to its end, and a barrier across the pollers. Each left other paths open.

**Cost.** While a write of the same proxy is in flight, a read, also a serializable one, waits for up to one commit. During an election it waits for the new leader. Renewals do not wait, unless they report a missing lease.

**Tests.** `TestReadWaitsForWriteWhoseCancellationHasNotArrived`, `TestReadWaitsForLostUnnumberedWrite`.
