# A proxy refused a burst of large puts that arrived slowly

**Found by** the race suite, and again by `TestFirstWritesOfDistantClientAreNotRefused` on a host that withheld cores.

**Symptom.** 200 puts of 100 KB, or 96 of 1 MiB, got `too many requests` long before their deadlines, although the burst was finite and fitted in the proxy's memory.

**Cause.** A queue that has grown for over a second counts as a lasting excess, and then refuses what has waited for 30 ms. A slow proxy needs that long to receive a burst of large requests, and cannot tell the two apart.

**Fix.** That rule applies only to requests below 8 KiB. A larger one waits until its deadline is near or its client's share of the memory is full, as it does in a replica. Its transfer is already paid for, and a retry would repeat that.

**Result.** With random pauses of 50 to 400 ms in the proxy and the replica, the first test failed 2 of 7 runs before and 0 of 7 after.

**Cost.** Under a lasting excess of large writes, those that succeed take almost until their deadline, and a client's small write waits behind its own large ones. Goodput and other clients' small writes are unchanged (`TestLastingExcessOfLargeWritesKeepsGoodputAndDelaysNoLightWriter`).

**Tests.** `TestSlowProxyAcceptsBurstOfLargePuts` was an expected failure. `TestBurstOfLargePutsIsAccepted` is no longer skipped under the race detector.
