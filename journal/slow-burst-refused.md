# A proxy refused a burst of large puts that arrived slowly

**Found by** the race suite, and again by `TestFirstWritesOfDistantClientAreNotRefused` on a host that withheld cores.

**Symptom.** 200 puts of 100 KB, or 96 of 1 MiB, got `too many requests` long before their deadlines, although the burst was finite and fitted in the proxy's memory.

**Cause.** A queue that has grown for over a second counts as a lasting excess, and then refuses what has waited for 30 ms. A slow proxy needs that long to receive a burst of large requests, and cannot tell the two apart.

**Fix.** A request above 8 KiB may use half of the time to its deadline, unless a small request of its client waits too.

**Failed version.** It let large requests wait until their deadline was near. A tester (a model) that wrote none of the code showed that an `Unlock` then took 5 s behind its client's puts instead of 0.16 s, and that 1,665 puts instead of 180 had an unknown outcome. Its case now has 0.14 s and 162 (`TestLargeWritesInOverloadAreRefusedAheadOfSmallOneOfTheirClient`).

**Result.** With random pauses of 50 to 400 ms in the proxy and the replica, the first test failed 2 of 7 runs before and 0 of 7 after.

**Cost.** Under a lasting excess of large writes, a client without small calls has a longer queue: in that case a host proxy's peak was 300 MB instead of 150 at most. A slow burst beside a small call of the same client can still be refused. Goodput and other clients' small writes are unchanged (`TestLastingExcessOfLargeWritesKeepsGoodputAndDelaysNoLightWriter`).

**Tests.** `TestSlowProxyAcceptsBurstOfLargePuts` was an expected failure. `TestBurstOfLargePutsIsAccepted` is no longer skipped under the race detector.
