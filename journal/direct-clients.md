# Leases of clients without a host proxy

## Problem

[Flow control](flow-control.md) left direct clients unprotected. Their renewals share a connection with their KV calls, so they lost leases when a replica, a rack proxy or a link was saturated.

All runs are `burst` with 300 of etcd's Go clients, TLS and auth, on loopback, and under a cgroup quota. Each is one run on a shared machine, whose speed varied by a factor of two. Rows of one comparison ran at the same time or in turn.

## Consensus before the pollers

Five replicas with threads for 8 cores and 10% per 20 ms:

| Variant | Offered / answered, thousands a second | Longest write gap | Sessions lost |
|---|---|---|---|
| [A lower idle cost](idle-cost.md) alone | 35 / 11 | 4.8 s | 79 |
| Plus `GOMAXPROCS=1` | 33 / 31 | 0.17 s | 0 |
| Plus `taskset` to one core instead | 33 / 32 | 0.14 s | 0 |
| **Plus pollers that sleep 3 ms after a pause of the process**, on all cores and with gradual refusals | 40 / 28 | 0.38 s | 0 |

The idle cost was not the only cause. The pollers took each period's quota before consensus ran, so peers disconnected. Wall time is free under a quota, so the sleep costs nothing.

## Which socket is read, and which call is answered

- A poller with fewer than 64 ready sockets read all of them in one iteration of several periods, measured no delay, and refused nothing. An iteration now ends after 10 ms.
  With refusals that rise gradually from 250 ms to 1 s of delay, goodput at 4% rose from 916 to 2,513 a second.
- The first call of a backlog is the closest to its deadline. Admitting the last ones as well raised goodput from 1,984 to 3,086.
- Fair queuing charges a socket for its last read, which is larger the longer it has waited. The mean delay was 3 s and the maximum 10 s.

| At 4% and 15,000 requests/s, six to ten times what was served before the burst | Sessions lost |
|---|---|
| Fair queuing alone | 1, 4 |
| A socket with renewals enters the first quarter of the ready queue | 10, 13 |
| **It gets an extra read, round-robin, once it has waited 1 s** | 0, 0 |

At 4 to 5% a visit of each of 300 sockets takes about 1.5 s, whatever they carry. Latency is then near the deadline without any burst.

## A full link

No refusal shortens a queue in the network. The server now times a SETTINGS frame, whose acknowledgment passes the same queues as a renewal, and sizes the stream limit of a connection that renews from it.

Earlier stream limits failed because grpc-go gives a free stream to its oldest waiting call, which expires just after it is sent. Two things avoid that. Each *increase* of the limit wakes all waiting calls, so the server lowers it by one before each probe.
And the limit is 0 while a probe is overdue.

| A rack proxy behind 8 Mbit/s, three times the peak | Queue of the link | Goodput | Sessions lost |
|---|---|---|---|
| No limit | 200 KB | 56% | 267 |
| At least 8 calls; an unused window grows | 200 KB; 2 MB | 74%; 24% | 142; 115 |
| At least 4, sized by the calls per round trip | 400 KB; 2 MB | 62%; 70% | 50; 0 |
| The limit ends as soon as it is not filled | 400 KB; 2 MB | 56%; 59% | 63; 0 |
| **At least 2, and it lasts 2 s** | 400 KB; 2 MB | 94%; 86% | 0; 0 |

The start of the burst decides the result: what is sent before the limit arrives takes the overload factor times as long to drain. Judging a connection busy by its rate was wrong, because a full link lowers that rate.
One overdue probe now makes all connections probe. On the test's link of 100 KB/s, that took the lost sessions at three times its capacity from 3 and 20 of 80 to none in four runs.
Before that change, 4.5 times lost 23.

Calls that wait in the client time out and are retried, so service is normal only 3 to 6 s after the burst. Without the limit, one run at 10% recovered in 2 s.
Leaving delays of up to 1.5 s to the refusals changed nothing: 3 s with and without.

## A rack proxy under a quota

Its goodput was zero. Each period looked like a pause of the process, and the barrier that keeps calls behind unread cancellations waited for a moment without stale sockets, which never came.
The barrier now advances with the reads. With 15% of a core the proxy answers 106% of its peak. With 3.5 to 5% it loses no lease, but usually answers about 10%: each call waits one more round of the sockets, which exceeds its deadline.
Without the barrier, 5% gave 149%. It was kept, because it orders calls after canceled writes. With 2% and five times the peak, 57 of 160 sessions were lost.

The barrier has since been [replaced by confirmations](write-order.md). `TestKnownIssueRackProxyUnderSmallQuotaLosesGoodput` then failed 3 of 10 runs, with 24 to 58% of the capacity.
It failed 1 of 7 without [PING rounds](ping-rounds.md), and 0 of 7 without any confirmation, which the order of writes needs. The causes were [found later](throttled-proxy.md).

The barrier covered only pauses. A cancellation in the ordinary backlog of a saturated poller does not hold other connections' calls. That was found by reading, and not reproduced.

## Result

| Five replicas, three times the closed loop's rate | Goodput | Sessions lost | Normal after |
|---|---|---|---|
| 10%, `GOMAXPROCS=2`; two runs | 195%, 259% | 0, 0 | over 5 s, 3 s |
| 10% per 20 ms, threads for 8 cores | 254% | 0 | 4 s |
| 5%, `GOMAXPROCS=2` | 148% | 0 | over 5 s |
| The same on `5c152d4` | 112% | 153 | over 5 s |

## An open failure

`TestBurstOfDirectClientsLosesNoLease` fails when its quota of 3.5% barely serves the normal 100 requests/s. In one such run, a third of the calls kept timing out for 25 s after the burst, and a session ended in that time.
The stream limit's own probes were suspected. [Ending the limit without a backlog](experiments/call-window-early-end.patch) did not help: at 2.5% and 4,000 requests/s, four runs were normal after 7 to over 12 s,
against 6 to 7 s without it, and none of the eight lost a session. The cause is unknown.
