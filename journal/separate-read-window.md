# Large reads bypassed a proxy's flow control

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With reads of 45 KB through host proxies at three times a link's capacity, all timed out and almost none was refused.

**Cause.** After eight large responses, a client's reads become [separate calls](large-responses.md), which used no window.

**Fix.** Separate reads have a lane of their own. A read takes its credit after its slot, and returns it with its response or the second chunk of that, so a client that does not read holds none.
A read that is canceled after 500 ms counts as a slow response.

**Cost.** Separate reads can wait or be refused in the proxy. Slow scans share that window, of which one client gets half at most. The effect on peak throughput was not measured.

**Open.** The rest of a response above 248 KiB uses no window.

**Test.** test/overload: `LargeReadsThroughProxiesKeepGoodputOnNarrowLink`.
