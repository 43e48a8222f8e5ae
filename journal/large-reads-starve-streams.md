# Large reads starved `Observe`, and left events less than their share

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Beside 16 readers of 100 KB on a link of 500 KB/s, `Observe` got no value in 60 s, and the connection's watch stopped with it. Without `Observe`, events got 9% of the link.

**Cause.** Streams other than watches waited for an output below 256 KiB, which responses prevented. Watches waited behind them in one queue.

**Fix.** The two kinds of streams have separate queues. The 256 KiB exclude unary responses, unless the output budget is exhausted.
`Observe` now gets its values within seconds.

**Cost.** Beside unread responses, a connection can hold 256 KiB of stream messages plus one message. They count toward the output budget.

**Test.** test/overload: `LargeReadsStarveNoObserverOfTheirClient`.

## What remains

Events can still get 9% of the link: `TestKnownIssueEventsLoseTheirShareBesideLargeReads`. Their quarter of the backlog leaves out the socket's.
An attempt allowed them 512 KiB while the [event window](watch-events-delay-responses.md) applies. With windows of 4 MiB, 852 instead of 438 of 900 events arrived in 45 s.
It was dropped: it costs that memory, no test showed its effect, and with gRPC's default windows the watch was still canceled after 78 s.

A burst of 40 such reads, 8 s of the link, usually ends a lease of 5 s of that connection: `TestKnownIssueBurstOfLargeReadsEndsLeaseOfItsClient`.
Renewals got the same room as `Observe`, which did not help: 19 of 20 leases ended, and 20 before. With a TTL of 7 s, 3 of 12 ended, and 6 before.
Probably the responses enter the output before the byte window applies. Nothing overtakes them there, and the server stops reading at 2 MiB.
With the larger backlog of events, 9 of 10 leases ended instead of 7.
