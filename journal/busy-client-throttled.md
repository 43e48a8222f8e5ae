# The byte window throttled a busy client on an idle link

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A Node worker with a lease ran synchronous tasks of 500 ms. On loopback it received 73 of 480 watch events, and its watch was cut off.

**Cause.** Node answers a PING on its event loop. The [byte window](direct-clients-on-full-link.md) took each late ACK for a queue on the link, and stayed at 1 KiB per round.

**Fix.** A limit starts only if bytes are stuck in the link: the input ends within a frame or a TLS record, or `TCP_INFO` shows 8 KiB of lost, dropped or delayed output.
Without a sign of a queue, an existing limit doubles each round. The worker now receives 480 events, at most 1 s late.

**Failed attempts.** Any input during the last 150 ms first counted as a slow link. A second tester (a model) showed that Node writes between two tasks without reading.
Ending the limit at one silent round let a client whose own packets were being retransmitted send its large puts again.

**Cost.** A full link behind a TCP relay, in the direction of the client, looks like a busy client, so only the call window protects it.
At three times a link's capacity in large puts, the longest renewal took 2.3 to 6.3 s in three runs, against 2.1 s in one before. No lease was lost.

**Tests.** rpc: `BusyClientOnIdleLinkIsNotLimited`, `RoundsGrowWhenOnlyClientDelaysThem`.
