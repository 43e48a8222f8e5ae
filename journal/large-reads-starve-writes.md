# Large reads starved a proxy's writes

**Found by** [the proxy simulation](proxy-simulation.md), and then shown with real processes.

**Symptom.** Beside eight readers of a value of 500 KB on a link of 100 KB/s, no put through a one-core proxy returned within 2 s.

**Cause.** The responses of the writes waited behind megabytes of large responses in the same TCP connection. The [window of separate reads](separate-read-window.md) covers only the first 248 KiB of each.

**Fix.** Each poller has a second upstream connection for separate reads, `RangeStream` and `Snapshot`.
5 of 5 puts a second now succeed instead of none, both through the test's relay and on a loopback device that the kernel shaped.

The first version opened all connections in turn. A tester (a model) that wrote none of the code found that 16 cores then needed 7.4 s at a round trip of 100 ms, so a reset failed calls.
All but the first two now open concurrently (`TestProxyOpensUpstreamConnectionsConcurrently`).

**Cost.** A one-core proxy has three connections per upstream instead of two, and opens them in turn. The large response of a write still shares the writes' connection.
The simulation keeps one connection per poller for both uses.

**Test.** test/overload: `LargeReadsOnNarrowLinkStarveNoWriteOfProxy`.
