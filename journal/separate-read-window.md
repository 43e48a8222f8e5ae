# Large reads bypassed a proxy's flow control

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With reads of 45 KB through host proxies at three times a link's capacity, all timed out and almost none was refused.

**Cause.** After eight large responses, a client's reads become [separate calls](large-responses.md), which used no window.

**Fix.** Separate reads have a lane of their own. A read takes its credit after its slot, and returns it with its response or the second chunk of that, so a client that does not read holds none.
A read that is canceled after 500 ms counts as a slow response.

A tester (a model) then found that 150 scans of seconds filled that window, so reads of one value of 200 KB timed out although the replica would have answered in 2 ms.
There are now two windows. One has the reads of single keys, and the ranges of a client whose previous separate range took under 500 ms. With the tester's load, the longest such read took 80 ms instead of over 2 s.

**Cost.** Separate reads can wait or be refused in the proxy. A client's first separate range shares the window of the scans, of which one client gets half at most. The effect on peak throughput was not measured.

**Open.** The rest of a response above 248 KiB uses no window.

**Tests.** test/overload: `LargeReadsThroughProxiesKeepGoodputOnNarrowLink`; test/proxysim: `ScansDelayNoLargeReadOfLightClient`.

## Idle windows filled the link

**Found by** `LargeReadsThroughProxiesKeepGoodputOnNarrowLink`, which completed no read on contended cores, where its relay loses capacity.

**Cause.** Each lane's idle window admitted 64 reads, whose responses filled the sockets for over 10 s. A cancellation cannot remove them from there.

**Fix.** If a response needs 40 ms from its first byte, both lanes lose their unused credit for 4 s. A window that is used still grows.

| Reads a second that succeed, of 120 | Before | After |
|---|---|---|
| 2 MB/s | 28 to 36 | 43 to 46 |
| 1.4 MB/s | 0 to 1 | 28 to 30 |
| 1 MB/s | 0 | 7 to 9 |
| 0.7 MB/s | 0 | 15 |
| 2 MB/s, eight tests at once beside 24 busy loops on four cores | 0 to 34; six below 10 | 5 to 39; **two below 10** |

**Failed attempts.** Withholding the credit of reads that timed out shrank the windows 2 s too late, and changed nothing.
A lane's base latency can still include the queue. Capping it at 500 ms gave 13 to 15 reads a second at 1 MB/s, but left one of eight contended runs below 10, against none in another series without the cap.

**Cost.** After such a response, a burst of large reads needs more round trips, and a client's first separate range can wait for a scan. Neither was measured.

**Test.** proxy: `SlowTransferRemovesIdleCreditOfSeparateReads`.
