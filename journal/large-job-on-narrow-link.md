# A large job never crossed a narrow link

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** At 2 Mbit/s, Go's `Claim` of 1 MB had not finished after 25 s, and `Submit` and `Complete` took over 20 s. They now take 6 to 8 s.

**Cause.** Probes wait behind the call's own data, so the client moves to another link, and each move canceled the call.

**Fix.** A call that can carry an item, a result or a proclaimed value is canceled by one move only, as a read is. If moves cancel the stream of grants twice in a row, the waiting workers list their leases, and fetch their jobs by such a call.

**Cost.** If the second server of such a call freezes too, the call waits up to 15 s for gRPC's pings. From a client's second move on, each lists the leases that have waiting workers.

**Test.** `TestLargeJobCrossesNarrowLink`.
