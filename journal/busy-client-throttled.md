# The byte window throttled a busy client on an idle link

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A Node worker with a lease ran synchronous tasks of 500 ms. On loopback it received 73 of 480 watch events, and its watch was cut off.

**Cause.** Node answers a PING on its event loop. The [byte window](direct-clients-on-full-link.md) took each late ACK for a queue on the link, and stayed at 1 KiB per round.

**Fix.** An overdue probe counts only if the link shows a queue: the client's frames are still arriving, or `TCP_INFO` shows lost, dropped or delayed output.
Otherwise no limit starts, and an existing one doubles each round. The worker now receives 477 events, at most 0.6 s late.

**Failed attempt.** Ending the limit at one such probe let a client whose own packets were being retransmitted send its large puts again, and renewals took 5.4 s instead of 3.3.

**Cost.** A full link behind a TCP relay, in the direction of the client, looks like a busy client, so only the call window protects it. For 10 s after three slow links, busy clients are limited too.

**Tests.** rpc: `BusyClientOnIdleLinkIsNotLimited`, `RoundsGrowWhenOnlyClientDelaysThem`.
