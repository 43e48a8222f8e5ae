# Many direct clients overloaded a link or a replica even at the smallest call window

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** 80 clients offered 3 to 4.5 times a link of 150 KB/s that drops packets, and 5 to 7 lost their leases. 600 clients offered 4.5 times the capacity of replicas with 2% of a core, and 6 to 26 lost theirs.

**Cause.** The [call window](direct-clients.md) never went below two calls, and closed only while a probe was overdue. So the bottleneck stayed full for the whole burst.
On the link, `ss` showed renewals and the server's frames behind TCP's backoff, with a congestion window of one packet. On the replicas, probes showed that input waited 3 to 4 s in unread sockets.
A smaller window does not help: grpc-go passes a free stream to its oldest waiting call, which expires at once, so calls pass an open window at the offered rate.

Deferring the expiry on the leader was considered and would not help. etcd's client ends its session by itself when no response has arrived for one TTL.

**Fix.** At a shared bottleneck, each connection that renews leases gets a call rate, and its window is closed while it is ahead of that rate.
Three slow links within 2 s, or a queue that ten connections meet, close all those windows at once. So does a lasting input delay of 500 ms, for the sockets with a backlog.
A rate starts at an eighth of the connection's, doubles each second until a probe meets a queue, and then rises by an eighth or falls by a third.
A server also probes up to 20 light connections a second, because 80 clients with 16 calls a second each filled a link before any of them counted as busy.

| Load | Sessions lost before | After | Longest renewal before | After |
|---|---|---|---|---|
| 4.5 times the link of 150 KB/s | 5 of 80 | 0 | 11.9 s | 3.7 s; 1.4 s after the first 6 s |
| 15 times that link | Not run | **18** | | 10.6 s; 0.13 s after the first 12 s |
| 4.5 times the replicas at 2% of a core | 26 of 600 | 0 | 5.6 s | 5.4 s |

Each cell is one run on a shared machine.

**Failed attempts.**

- A rate that halved at each overdue probe of its own connection took 8 s to converge, and lost 2 leases.
- Reading the thread's CPU clock every 100 µs, so that the kernel throttles a poller before it runs up a debt, lost no fewer leases.
- Doubling again after eight prompt rounds caused a second wave, with renewals of 5.7 s.
- Waiting for three overdue probes once took 4.5 s on 100 KB/s. The connections that the link had stalled were never probed, and the others only saw its queue of 100 ms.
- Announcing a window of two calls first, and only to connections with recent calls, lost a lease there. The calls of some had never reached the server, and the frame that would have closed their window waited for a retransmission.
- Reducing a rate at any queue of 80 ms was dropped by reasoning: one client's own large messages would have kept it at the lowest rate for ever.

**Cost.** A paced call waits up to 3 s in its client, or 10 s while a poller stays saturated. After a stall of the network or the server that looks like an overload, a busy client needs about 3 s to regain its rate.
Far above a replica's capacity, fewer calls succeed than with refusals alone: 590 and 696 a second, against 672 and 1,812, of 12,000.

**Open.** What clients send before the first limit reaches them precedes their renewals. That takes about a second, so a sudden burst of more than about eight times a link's capacity still costs leases.
A replica reads and refuses that backlog much faster than it answers it, and lost sessions at 50 times its capacity in one of two runs.
Only a standing stream limit on every connection that renews could prevent that. It was not tried, because it would slow every such client's bursts, and [some clients break at any limit](stream-limit-breaks-grpcio.md).

**Tests.** test/overload: `SmallCallsOnLinkThatDropsPacketsLoseNoLease`, `LastingBurstFarAboveReplicaCapacityLosesNoLease`. rpc: `PacingEndsWhenCallsStop`, `PacingEndsWithKeepAliveStream`.
