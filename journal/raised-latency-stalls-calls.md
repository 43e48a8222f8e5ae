# A lasting rise of the round trip almost stopped a connection that renews leases

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After the round trip of an idle link rose by 0.4 s, a Go client with a lease completed 2 to 4 puts in 50 s. One that connected afterwards completed 235.

**Cause.** The base round trip of the [byte window](direct-clients-on-full-link.md) was the minimum since the connection opened. Every round looked like a queue, so it stayed at 1 KiB with a pause.

**Fix.** The base rises, to at most 1.2 s, once all probes of 4 s have exceeded it by 225 ms and four of them agree within 40 ms. A faster probe lowers it again. The client now completes about 230 puts.

**Failed attempt.** With a threshold of 40 ms, the queue of 100 ms on a full link became the base. [Call pacing](call-pacing.md), since undone, then lost its signal, and 3 of 80 leases.

**What that left.** Such a connection was still slow for 5 to 10 s after the rise, if it carried large messages. Eight clients with values of 50 KB and a deadline of 2 s had 48 timeouts after a rise of 400 ms,
and 12 in a spike of 500 ms for 3 s. `0f4185e` has none. A rise of 200 ms or a loss of 3% caused none.

Another tester combined the two, with values of 100 KB. After a rise to 100 ms with 1% loss, ten clients completed 342 and 374 of 540 calls, against 534 on `0f4185e`, and did not recover within 54 s.
Sixty clients completed 226 against 661. No lease was lost. By reading, a rise below 225 ms never becomes the base, so the limit grows by an eighth per round, and each retransmission halves it.

**Second fix.** A limit starts once a probe is 1 s late, with the bytes that the connection has transferred meanwhile. Its rounds double until they take about 1.5 s, without pauses.
The former rules apply only for a few seconds after [evidence of a congestion](link-congestion.md).

| Reads and puts in 24 s; timeouts | `0f4185e` | Before | After |
|---|---|---|---|
| 10 clients, 100 KB, a rise of 100 ms with 1% loss | 285; 0 | 171; 19 | 265; 0 |
| 60 such clients | 634; 0 | 426; 73 | 618; 0 |
| 8 clients, 50 KB, a rise of 400 ms | 384; 0 | 254; 22 | 371; 0 |
| 10 clients, 50 KB, 200 ms with 3% loss | 349; 0 | 205; 10 | 327; 0 |
| 30 clients that start together as the round trip rises by 100 ms, with 1% loss | 711; 0 | | **646; 5** |
| 30 that start together on a path of 200 ms with 3% loss | 648; 0 | | **479; 4** |

**Cost.** Large puts that overload a link without a visible surge are limited later: the longest renewal took 2 to 5 s instead of 1 to 3 s, in 12 runs without a lost lease.
Counting a probe after 550 or 850 ms shortened that, and brought timeouts back.

**Tests.** rpc: `RoundsGrowAfterLastingRiseOfLatency`, `RiseOfLatencyDoesNotSlowLargeResponses`.
