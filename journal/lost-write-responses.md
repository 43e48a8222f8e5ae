# A failover lost the responses of large transactions and of slow fetches

Both showed as `the request was applied, but its large response was lost`.

## A transaction of many operations

**Found by** a tester (a model) that wrote none of the code. With a raised `--max-txn-ops`, 2,000 puts behind a proxy failed when the leader froze.

**Cause.** A stored outcome had at most 8 KiB, which was sized for 128 operations.

**Fix.** From cluster version 6 it may have 256 KiB, which holds 8,192 writes. Version 5 stores what 0.5 does.

**Rejected.** Storing a run of equal responses once needs a new encoding, and misses mixed and nested operations.

**Cost.** Such outcomes now use their session's 1 MiB and their user's 32 MiB, as the same operations in small transactions do. The descriptions of thousands of reads with long keys in one write can still exceed the limit.

**Tests.** `TestRepeatedLargeTransactionReturnsResponse`, `TestRepeatedWriteOutlastsLaterOutcomes`.

## A fetch through a failing rack proxy

**Found by** [the proxy simulator](read-order.md).

**Cause.** A proxy fetches a large response by a ticket, and acknowledges no later outcome until then. At 2,000 puts a second, those displaced the one outcome that was still needed. When the host left its saturated rack proxy, it canceled the fetch first, and then got no new ticket.

**Fix.** The proxy asks for the new ticket first, and cancels the fetch only when it has one. For an upstream that never answers, a full session of version 6 drops other old outcomes first, and keeps up to 256 KiB of the descriptions of large responses.

**A wrong guess.** The second change alone left both seeds failing. The simulator's replicas hand out tickets from 1 KiB on, for outcomes that are no descriptions. Real ones do so for descriptions, and above 128 KiB.

**Rejected.** To hold new writes until the fetch ends would let one stalled worker stop its host.

**Cost.** If the outcome is gone and the upstream is frozen, the call waits until that connection fails, instead of failing at once.

**Tests.** `TestSaturatedRackProxiesDeliverLargeWriteResponse`, `TestRepeatedWriteOutlastsLaterOutcomes`, `TestFullBufferPreservesSelectedOutcomes`.
