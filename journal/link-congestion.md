# Small calls on a full link cost direct clients their leases, and left some blocked

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** 80 Go clients with a TTL of 10 s offered three times the capacity of a link of 150 KB/s that drops packets, and up to 60 lost their leases. A few never completed another call.

**Cause.** The link stayed full at the smallest [call window](direct-clients.md), so TCP backed off for longer than the TTL. After 15 local drops in a row, the server's kernel aborted a connection without a reset, and its client kept a stream limit of 0.
[Pacing](call-pacing.md) had helped, but took every delay for a queue.

**Fix.** Pacing and the strict rules of the [byte window](direct-clients-on-full-link.md) need evidence from several connections, which a cumulative sum test combines.

| Evidence | Counts |
|---|---|
| `TCP_INFO` shows over 10% loss, beyond what the link lost before | While the offered load is 1.5 times that of the last 8 s, or after a congestion |
| Late probes on connections whose kernel shows a new queue or a loss | Likewise |
| Over 25% loss for 1 s, with a late probe | Always |
| Large messages that are stuck for 1 s, or arrive slowly and with gaps | Always, but only for the byte window |

All windows then close, and responses wait for one round trip. A connection is released if it meets neither a queue nor a loss, or if two probes show the same long delay.
The others continue at their earlier mean rate, which grows until a probe exceeds the least round trip since the start.

| 80 clients at three times 150 KB/s; sessions lost | Before | After | Longest renewal after |
|---|---|---|---|
| Small calls, shaped on the server's machine | 30 | 0 | 0.7 s |
| The same at 4.5 times | 23 | 0 | 0.7 s |
| Small calls, dropped by a router with a queue of 100 ms | 49 | 0 | 3.2 s |
| The same with a queue of 1 s | 36 | 0 | 5.4 s |
| Puts of 400 B, shaped on the clients' machine | 45 | 0 | 2.6 s |
| The same, dropped by a router | 60 | 0 | 6.3 s |
| Small calls, from 60% of the capacity | 52 | **0 to 2** | 8.9 s |
| A constant load, while the link falls to a third of it | 49 | **4 to 7** | |
| Small calls through a TCP relay of 120 KB/s | 7 | **0 to 3** | 7.9 s |
| Reads of grpcio 1.83, against `0f4185e` | 55 | **45** | |

No client stayed blocked in three runs, one of them at 15 times the capacity.

| No overload; timeouts of 30 clients in 24 s | `0f4185e` | After |
|---|---|---|
| 600 calls/s; the round trip rises by 80 ms, or by 100 ms with 3% loss | 0 | 0 |
| An outage of 2 s | 801 | 804 |
| 300 calls/s with 20% loss; five runs | 105 to 464 | 190 to 297 |
| grpcio; 80 ms with 2% loss | 0 | 0 |
| A spike of 500 ms for 3 s, which starts no pacing | 10 | 17 to 206; 34 to 101 before this fix |
| The same spike, 1 s after the load has started | 23 | **156 to 202** |

Node workers with synchronous tasks of 1 s completed as many calls as on `0f4185e`. The router was a TUN device, on a shared and saturated machine. Most cells are one to three runs.

**Failed attempts.**

- Loss alone: the retransmissions at a spike started pacing, and 937 calls timed out. Loss toward the server is also mostly invisible to it, so small puts still cost 46 leases.
- Without the wait of the responses, the queue of 1 s cost 8 to 15 leases. Without the byte window it cost 18.
- A rate that always doubled at first caused a second wave, which dropped the retransmissions that had backed off: 5 leases.
- `TCP_THIN_LINEAR_TIMEOUTS` from the start filled the long queue with duplicates, and renewals took 7.8 s. It is now set after 3 s.

**Cost.** A connection that renews leases costs up to 20 `getsockopt` calls a second. A paced link carries about half of its capacity in calls, and a call can wait for 4 s in its client.

**Open.** The bold cells. A stream limit of 0 still blocks a client that sends nothing else if its connection dies without a reset. With one free stream instead, grpc-go passes calls at the offered rate.
Pacing does not cover the CPU: at three times the peak of replicas with under 2% of a core, 29 to 319 of 600 sessions ended in three runs, against 177 and 548 before.

**Tests.** test/overload: `SmallCallsOnLinkThatDropsPacketsLoseNoLease`. rpc: `CongestionNeedsHeavyLossThatLastsOrFollowsSurge`.

## Two links

**Found by** a tester (a model) that wrote none of the code. Both cases are open. Each figure is one run, without an exact control.

**Symptom.** Forty Go clients offered three times their link's capacity, beside four on another link with 0.5% loss. 25 lost their sessions, against 32 on `0f4185e`.
The four had 4 timeouts in 71 large calls, against none on `0f4185e`, and kept their leases.

**Cause, by reading.** The evidence is summed per server. Another link's bytes hide the surge, and its packets dilute the loss ratio. In turn, one lost packet makes a connection share any congestion.
The fix stays, because the leases that it saves matter more than those timeouts. Evidence per link has not been tried.

**Tests.** `TestKnownIssueBusyLinkHidesCongestionOfAnother` and `TestKnownIssueSingleLossSharesCongestionOfAnotherLink` show the two causes, without processes.
