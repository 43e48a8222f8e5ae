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
| The same spike, 1 s after the load has started | 23 | 156 to 202; [since fixed](#latency-jumps) |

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

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Forty Go clients offered three to four times their link's capacity, beside four on another link. Most lost their sessions, and the four had timeouts, against none on `0f4185e`.

**Cause.** The evidence was summed per server. Another link's bytes hid the surge, and its packets diluted the loss ratio. In turn, one lost packet made a connection share any congestion.

**Fix.** Each host and each subnet with at least eight connections has its own evidence too, and only the narrowest congested group is limited. Two groups that start together count as the wider one.
A connection shares a congestion by loss only at about 4%. A surge of calls counts even if that of the bytes is hidden.

| The other link; its timeouts, and sessions lost on the full one | Before | After |
|---|---|---|
| Another host, with large calls | 32; 29 | 0 to 3; 2 to 4 |
| Another host, with small calls | 1,130; 6 | 0; 3 to 5, and 3 with that link idle |
| Another subnet, with large calls | 16; 3 | 0; 0 |
| Large calls, in the subnet of 40 hosts on the full link | 16; 1 | 0 to 2; 0 |
| Likewise with small calls | Not run | 0; **27 to 30** |

Each figure is one or two runs on a shared machine, which was saturated in those before the fix.

**Cost.** About 2 KB for each host that renews leases. **Open.** The bold cell: no group shows a surge, and the stalled connections supply too few samples of their loss.

**Tests.** rpc: `CongestionIsDetectedOnlyOnItsOwnLink`, `CongestionSparesIdleLinkAndCoversSharedOne`, `OnlyHeavyLossSharesCongestion`, `LargeMessagesDoNotHideSurgeOfSmallCalls`, `KnownIssueBusyLinkHidesCongestionInSameSubnet`.

**A crash in the first version,** found by a tester (a model) that wrote none of the code. A `LeaseKeepAlive` stream that was refused, in a shutdown or at the stream limit, started probes on a connection without a group.
Such a connection now counts in the server's group, at the cost of a nil check (rpc: `ServerSurvivesProbeAfterRefusedRenewalStream`).

## Latency jumps

**Found by** the first fix's runs without overload, above.

**Symptom.** A latency spike of 3 s, 1 s after the load had started, made hundreds of calls time out.

**Cause.** After a surge, a jump causes the same retransmissions as a long queue. Each connection then needed three round trips with a closed window to recognize its longer path.

**Fix.** The probes at the start of a congestion are compared. If half of them have the same long delay, within 25%, all limits end after that one round trip.
A connection whose first probe took over 1.5 s no longer takes a constant delay for its path: that had cost 11 of 80 leases once, behind a queue of 500 ms.

| A spike of 3 s, 1 s after the load has started; timeouts | `0f4185e` | Before | After |
|---|---|---|---|
| 500 ms | 12 to 48 | 123 to 343 | 0 to 10 |
| 700 ms | 0 to 1 | 713 to 2,236 | **45 to 72** |

**Cost.** One comparison per connection at the start of a congestion. Its time was not measured.

**Open.** The bold cell. Random loss of 15% after a surge still starts pacing: 1,680 of 3,600 calls timed out, against 3 on `0f4185e`.
A lasting rise of 500 ms with 5% loss caused 2,541 to 2,799 timeouts, against 1,907 to 2,266 before and 2,570 on `0f4185e`. Behind a queue of 20 ms, 1 to 5 of 80 leases are lost, as before.

**Failed attempt.** Ending the limits when a quarter of the lossy connections answer promptly left 1,586 timeouts. It also released a full link with a queue of 20 ms, which cost 14 leases.

**Tests.** rpc: `EquallyDelayedProbesEndPacing`, `ConstantDelayAfterBacklogIsFullQueue`, `KnownIssueRandomLossAfterSurgeCountsAsCongestion`, `KnownIssueLatencyJumpAfterSurgeCountsAsCongestion`.

## Failed attempts for C-core clients

These clients [tolerate no stream limit](stream-limit-breaks-grpcio.md). A GOAWAY at the start of a congestion moves their further calls to a new connection, and leaves the renewals alone on the old one.

| Sessions lost of 80 | grpcio 1.83; 1,200 reads/s on 150 KB/s | `KnownIssueSmallCallsOfCCoreClientsOnFullLinkEndSessions` |
|---|---|---|
| No change | 56 | Not run |
| GOAWAY | 24 | 2 and 6, at 87 calls/s |
| With a byte window for the new connection | 30 | 4 |
| With the smallest receive buffer and paused reads for it instead | 12 and 15 | 0, at 21 calls/s |
| With both | 19 | 0, at 21 calls/s |
| Paused reads, and the GOAWAY at the first overdue probe | 8 and 11 | Not run |

Each figure is one run. None was kept: grpcio still loses leases, and paused reads cost three quarters of the test's remaining goodput. The GOAWAY alone was not tested for the order of a client's writes, or with healthy clients.
The test's clients are grpc-go with another user agent, so it can pass while grpcio fails.
