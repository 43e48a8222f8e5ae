# A host's calls waited behind its events

**Problem.** [Between machines](where-the-time-goes.md), the writes of starved hosts took up to 3 s in `broadcast`. A delivery counts from its write's scheduled time, so every other host had a p99 of 2.2 s.
The explanation was that a host proxy's writes share a connection with its feed. **For a lack of CPU time that was wrong.** A late response delays nobody else's delivery, so the writes had to be late on their way up.

[backlog.sh](experiments/fan-out/backlog.sh) runs two generators on five cores of a busy machine, each with 20 hosts and a rack proxy. One of them is starved. Latencies are in ms.

## A starved machine

All processes of the second generator share one core with a spinner.

| Build; one run each | Delivery p99 of the healthy generator | Write p99 of the starved one | Its million deliveries/s, of 8 |
|---|---|---|---|
| `c64b2df4` | 1,540 | 2,507 | 4.1 |
| The same, with only the workers starved | 1,188 | 1,655 | 8.3 |
| A connection for the feed | 1,540 | 2,376 | 4.6 |
| No PINGs, which loses the [order of writes](write-order.md) | 67 | 516 | 6.3 |
| **Events wait during a confirmation** | 412 | 1,065 | 3.9 |
| That, and a send buffer of 64 KiB on a full Unix socket | 549 | 1,425 | 2.7 |

**Cause.** A write on a Unix socket is sent once its worker has answered two PINGs. Each waited behind about 300 KB of events, in the socket and in the proxy's output. A write loses its position after 30 ms, and then needs two more.

**Decision.** While a confirmation is pending on a socket that is full of events, further events stay in their streams. Only the first PING then waits behind them.
The hold ends after five ACKs, and the next one needs a full socket again, so a worker that always writes still gets its events. A client that keeps up never has a hold.

The first PING and the worker's own scheduling remain. A smaller buffer shortens that backlog, but smaller reads cost the starved machine a third of its deliveries, and its writes took longer.

Later alternating runs, on a busier machine:

| Build | Delivery p99 of the healthy generator | Million deliveries/s of the starved one |
|---|---|---|
| `c64b2df4` | 1,335, 991, 1,638, 1,745, 369, 1,671 | 4.0, 6.2, 4.4, 4.3, 6.5, 5.2 |
| Only the feed's connection | 1,483, 1,262, 1,573 | 5.0, 6.0, 4.0 |
| Only the hold | 569, 381, 379 | 4.0, 4.5, 4.1 |
| Both; the first five also have later changes | 688, 692, 627, 844, 412, 598, 416, 397 | 3.0, 3.2, 3.5, 2.8, 5.3, 3.4, 4.1, 4.0 |

**The target of 250 is missed, and the hold costs the starved machine about a quarter of its deliveries.** The guess is that a held watcher leaves the position of the others, and needs pages of its own. [A later trace](starved-host-deliveries.md) confirmed it.
It was kept, because those watchers are seconds late without it too, and the other machines' watchers are not.

## A full link

The link from the second rack proxy carries 50 Mbit/s, three quarters of the need, with a queue of 200 packets.

| Build; one run each | Write p99 / p99.9 behind the link | Refused, of about 5,000 | Million deliveries/s | Delivery p99.9 of the healthy generator |
|---|---|---|---|---|
| One connection | 1,720 / 5,046 | 3,169 | 4.1 | 1,827 |
| The feed under [the window of Watch streams](watch-events-delay-responses.md) | 301 / 733 | 96 | 1.3 | 258 |
| **A connection for the feed** | 91 / 332 | 0 | 3.9 | 200 |

Two further alternating pairs had a write p99 of 1,884 and 2,163 with one connection, and 100 and 115 with two.

With packets of 9,000 bytes and a queue of 40, the write p99 was 1,458 to 1,851 in three runs with one connection, and 408 to 995 in four with two. Refusals fell from about 3,000 to at most 174.
**But more writes failed:** 375, 366, 182 and 3, against 0, 0 and 150. The losses end a connection by its acknowledgment timeout, which ends all to that upstream, and those hosts had no other. [That is not the only cause](full-proxy-link.md).
The connection of large reads was rejected for the feed, because a lock's grant would wait behind a snapshot.

With starved host proxies alone, or a starved rack proxy alone, the connection gains nothing: the write p99 was 848 and 414 without it, and 995 and 453 with it. Those writes wait for a core.

**Cost.** A proxy with one core has four connections to each upstream instead of three. A feed's update can no longer leave with a response, so [its delay](one-core-rack.md) is removed; that had shown no gain.
In two alternating runs of the deployed fleet with 75 hosts, a rack proxy took 60 and 61 µs per request before and 60 and 64 after, and a host proxy 146 and 150 against 131 and 149. The watch p50 fell from 7.2 and 5.9 to 3.9 and 4.5.

**Tests.** `TestOnlyFirstPingOfTwoConfirmationsWaitsBehindEvents` and `TestConstantConfirmationsStarveNoWatch` in `rpc`; `TestEventsShareNoConnectionWithResponses` in test/proxy. `TestBusyShardDelaysNoFeedUpdate` replaces the test of the delay.
