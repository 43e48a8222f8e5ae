# A proxy hung after trust-disk

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After `recover trust-disk` on disks that lacked the last write of a proxy, that proxy served no write and then no read for 11 minutes, and reported ready.

**Cause.** Its session survived with a lower next number. Apply reported a gap, and the proxy resent its write until the session expired.

**Fix.** A write whose first unanswered number is above the next one proves that the proxy has an outcome that the log lacks. Apply answers that the session has ended, and the proxy registers again.

**Cost.** A write that was sent twice at that moment fails with an unknown outcome. Only the response changes, not the state, so it needs no cluster version.

**Tests.** `TestProxyServesAfterTrustOfDiskThatLacksItsWrite`.
