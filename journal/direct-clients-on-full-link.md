# Direct clients lost their leases on a full link

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** 80 clients of a rack proxy, with a TTL of 10 s, offered three times the capacity of a link that the kernel shaped, with a queue of 100 ms. Up to 64 lost their leases.

**Cause.** `ss` showed where a renewal or its response waited: in its sender's socket buffer, behind 100 to 380 KB of puts or 20 to 40 KB of responses, with TCP backing off on a queue that was always full.
The [call window](direct-clients.md) counts calls and ignores watch events. Its own SETTINGS frames waited in the same buffer.

**Fix.** A connection that renews leases is probed with a PING after 16 KiB. If a probe is overdue, all but its renewals travel in rounds, each of which ends with a PING's ACK.
Responses wait in their streams. Requests wait in the client, because the stream window falls to 1 KiB and the server grants the rest.
A round starts at 2 KiB, grows while it is prompt, and halves, with a pause, when it is slow. Three overdue connections start both limits on all that renew, before those fill their sockets.

| Load | Sessions lost before | After | Longest renewal before | After |
|---|---|---|---|---|
| Puts of 100 KB on 2 MB/s | 45 | 0 | 19.6 s | 1.7 s |
| Reads of 45 KB | 38 | 0 | 15.5 s | 0.5 s |
| Watch events of 2 KB | 19 | 0 | 15.4 s | 2.1 s |
| Small calls at 4.5 times a link of 150 KB/s | 49 | **7** | 21.1 s | 13.0 s |

Each cell is one run.

**Cost.** A busy connection that renews leases gets up to three PINGs a second. While it is limited, a request above 1 KiB takes at least one more round trip.
A fast connection is limited too when three others are slow, for ten rounds or 10 s. Goodput with large messages stays low, at 4 calls a second of 17 or 40: equal shares of the link complete few of them in time.

**Since then** the byte window [requires evidence of a slow link](busy-client-throttled.md), and [no longer changes the call window](call-pacing.md). The figures on this page precede that. The small calls now cost 23 sessions.

**Open.** On the link of 150 KB/s, whose queue holds ten full packets, 7 sessions were lost at three times the capacity as well. In a trace, the frame that closes a call window was unacknowledged for 18 s,
and 485 calls that were about to expire passed through one free stream meanwhile. A window of one call, closing it after cancellations, and a first probe that is overdue after 150 ms each still lost 3 to 12.
Exempting small responses from the rounds lost 42. Bursts far above the CPU capacity of the replicas were not addressed.

A connection without a keepalive stream has no byte window, so its responses [waited behind its watch events](watch-events-delay-responses.md). With a window for every connection that has a stream,
the test of that passed in one run. That was not kept, because every watcher would then [slow down after a rise of its latency](raised-latency-stalls-calls.md).

**Tests.** test/overload: `LargePutsOnNarrowLinkLoseNoLease`. rpc: `RenewalOvertakesLargeResponseOfSlowConnection`, `LargeCallOfSlowConnectionCompletesAndLimitEnds`.
