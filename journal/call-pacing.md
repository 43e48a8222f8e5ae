# Many direct clients overloaded a link or a replica even at the smallest call window

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** 80 clients offered 3 to 4.5 times a link of 150 KB/s that drops packets, and 5 to 7 lost their leases. 600 clients offered 4.5 times the capacity of replicas with 2% of a core, and 6 to 26 lost theirs.

**Cause.** The [call window](direct-clients.md) never went below two calls, and closed only while a probe was overdue. So the bottleneck stayed full for the whole burst.
On the link, `ss` showed renewals and the server's frames behind TCP's backoff, with a congestion window of one packet. On the replicas, probes showed that input waited 3 to 4 s in unread sockets.
A smaller window does not help: grpc-go passes a free stream to its oldest waiting call, which expires at once, so calls pass an open window at the offered rate.

Deferring the expiry on the leader was considered and would not help. etcd's client ends its session by itself when no response has arrived for one TTL.

**The attempt.** At a shared bottleneck, each connection that renews leases gets a call rate, and its window is closed while it is ahead of that rate.
Three slow links within 2 s, or a queue that ten connections meet, close all those windows at once. So does a lasting input delay of 500 ms, for the sockets with a backlog.
A rate starts at an eighth of the connection's, doubles each second until a probe meets a queue, and then rises by an eighth or falls by a third.
A server also probes up to 20 light connections a second, because 80 clients with 16 calls a second each filled a link before any of them counted as busy.

| Load | Sessions lost before | After | Longest renewal before | After |
|---|---|---|---|---|
| 4.5 times the link of 150 KB/s | 5 of 80 | 0 | 11.9 s | 3.7 s; 1.4 s after the first 6 s |
| 15 times that link | Not run | **18** | | 10.6 s; 0.13 s after the first 12 s |
| 4.5 times the replicas at 2% of a core | 26 of 600 | 0 | 5.6 s | 5.4 s |

Each cell is one run on a shared machine.

**Variants that were worse.**

- A rate that halved at each overdue probe of its own connection took 8 s to converge, and lost 2 leases.
- Reading the thread's CPU clock every 100 µs, so that the kernel throttles a poller before it runs up a debt, lost no fewer leases.
- Doubling again after eight prompt rounds caused a second wave, with renewals of 5.7 s.
- Waiting for three overdue probes once took 4.5 s on 100 KB/s. The connections that the link had stalled were never probed, and the others only saw its queue of 100 ms.
- Announcing a window of two calls first, and only to connections with recent calls, lost a lease there. The calls of some had never reached the server, and the frame that would have closed their window waited for a retransmission.
- Reducing a rate at any queue of 80 ms was dropped by reasoning: one client's own large messages would have kept it at the lowest rate for ever.

**Why it was undone.** Another tester (a model) showed that it harmed clients without any overload, because a delay alone does not prove a queue.

| No overload | With pacing | `0f4185e` | Undone |
|---|---|---|---|
| 30 Go clients whose round trip rises by 80 ms: calls in 44 s, and timeouts | 6,821; 959 | 26,282; 0 | 26,307; 0 |
| A spike of 500 ms for 3 s | 16,746; 182 | 25,150; 0 | 25,198; 0 |
| Ten Node workers with synchronous tasks: the longest call | 15.2 s | 2.1 s | 2.2 s |

Node workers also lost live leases, because each new keepalive stream waited behind their paced calls.

The [byte window](direct-clients-on-full-link.md) had also closed, paused and limited the call window after late probes, which was undone for the same reason.
With that, the small calls on 150 KB/s had cost 5 to 7 leases. Without it they cost 23, and `0f4185e` loses 49.

**What a further attempt needs.** Proof that the delay falls with the rate, as a proxy gets from its [drains](flow-control.md).
Pacing also left the first second of a burst unprotected, so it lost leases at 15 times a link, and with replicas that barely served their normal load it lost about as many as before.
Only a standing stream limit could bound that second, and [some clients break at any limit](stream-limit-breaks-grpcio.md). The code is in commit `4b9e6745`.

**Since then** links are [paced on other evidence](link-congestion.md).

**Test.** test/overload: `KnownIssueBurstFarAboveReplicaCapacityEndsDirectSessions`.
