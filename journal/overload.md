# Overload: the queue is in the sockets

## Problem

Proposals and pending reads have limits, but `fleet` at several times the capacity reached neither. The pollers were the
bottleneck, so requests waited in the kernel. There was not one refusal; renewals took 9 s, clients gave up on their
connections, and 160 live leases were lost in one run of two.

## Decision

A saturated poller puts an interrupt at the end of epoll's ready list and times its return. That is the wait of a
connection, at the cost of one system call per turn. From 250 ms on it refuses a share of the KV calls, in proportion to
the time. Longer turns also batch better, so the threshold is high: a reconnect storm or a short stall should cause no refusal.
The encoded status of a refusal is cached.

Rejected by reasoning: the time since a connection's last read, which also counts its idle time; and lowering
`MAX_CONCURRENT_STREAMS`, which costs the server nothing, but blocks new keepalive streams and gives clients timeouts instead of refusals.

## Measurements

Three replicas on one core each, on tmpfs, on a VM whose speed varied by a factor of two between runs:

    quorate-bench run-local --replicas 3 --server-cores 0-2 --client-cores 3-19 --data-dir /dev/shm -- WORKLOAD

Answered requests per second, in thousands, with `fleet --data-scale 0.02`. Only the first three rows alternated.

| Variant | `--rate 0.7` (241 offered) | `--rate 2.1` (722 offered) | Renewal p99 at 2.1 | Leases lost |
|---|---|---|---|---|
| No refusals by the poller, 6 s | 233, 240 | 353, 329 | 8.7, 9.0 s | 160, 0 |
| **Refuse at once**, 6 s | 175, 170 | 230, 261 | 1.3, 0.9 s | 0, 0 |
| Refuse after the read barrier, 6 s | 202, 229 | 160, 254 | 2.3, 1.4 s | 0, 0 |
| **Refuse at once**, 25 s and 15 s | 174 | 142, 154 | 2.1, 2.9 s | 0, 0 |
| Refuse after the read barrier, 15 s | 131, 201, 157 | 98, 71, 71 | 4.6, 12.0, 10.2 s | 0, 179, 80 |
| The same, with thresholds of 0.5-2 s | 167, 199, 183 | 99, 124, 88 | 5.5, 6.0, 8.3 s | 0, 0, 0 |

Refusing after the barrier ([patch](experiments/overload-deferred-refusals.patch)) lets a refusal share the reads' socket write.
It helped at mild overload, but keeps every refused call in memory until then, and it lost leases. Host noise may explain
part of that difference.

The chosen variant, three runs:

| Workload | Near capacity | Offered | Answered | Ratio | Resident |
|---|---|---|---|---|---|
| `get`, 1,000 connections | 404, 370, 335 (closed loop) | 1,300; the generator sent 950-1,200 | 378, 322, 368 | 87-110% | 0.7 GiB |
| `put`, 1,000 connections | 125, 125, 146 (closed loop) | 450 | 105, 114, 183 | 84-126% | 1.3 GiB, mostly history |
| `fleet`, 20 s | 158, 153, 171 (`--rate 0.6`) | 619 (`--rate 1.8`) | 90, 139, 163 | 57%, 91%, 96% | 0.7 GiB |

No lease was lost. In the first `fleet` run the generator left endpoints whose probes were refused or late, and the reconnects
caused 1.6 million errors; the others had none.

## What it costs

Refusals bound the delay, and they lower the throughput: without them the same cores answered twice as many requests, seconds late,
in ever larger batches. Against that figure the 80% target is missed. A profile at `--rate 2.1` shows why a cheaper refusal would
not recover it: 47% of the CPU is in system calls, and all parsing and refusing together take 24%.

## Fairness

The marker measured one delay for all connections, so a storm got everyone refused. [poller-scheduling](poller-scheduling.md) replaced it:
each connection has its own delay, and among the clients of one connection a count-min sketch selects the heaviest.

One replica with one poller, plaintext. 1,000 connections were to send 2 million reads/s, of which the generator managed about 0.9 million.
Two more connections sent 100 requests/s each. One run:

| | Light reads p99 | Of them refused | Light renewals p99 | Storm answered |
|---|---|---|---|---|
| `237f258` | 1,597 ms | 423 of 550 | 1,647 ms | 196,000/s |
| Fair queuing, up to 90% refused | 38 ms | 0 | 33 ms | 125,000/s |

That poller can answer about 400,000 reads/s, and a refusal costs a third of a read, so no refusing server keeps 80% of its peak here.
The cap is now 75%, which by those costs gives 200,000/s; that was not measured.

`fleet --rate 1.5` on three replicas of one core each, 13 s, one run: `237f258` answered 328,000/s and refused 2.4 million calls,
and fair queuing 482,000/s and 0.4 million. Neither lost a lease. Watches were 12 s late in that run, because their turn
had a fixed cost. It now grows with the poller's other work.

### Logins

200 clients send ever new wrong passwords for the same user from the same host. A correct login took 7.0 s on `237f258`.
Ordering the waiters by the failures of their connection, host and user made that **13 s**: in the first round nobody has failed yet,
ties went to the oldest, and bcrypt now really had a quarter of the cores. The unit test had no such case. Ties now alternate between the oldest and the newest: 105, 78 and 186 ms.
Clients that share the user and the host, and open a connection per guess, remain indistinguishable from a correct one.

## Direct clients at several times the capacity

Direct clients [lost thousands of leases](release-comparison.md#overload-without-proxies). There were four causes:

- At most 75% was refused, so the backlog grew without bound.
- The sketch counted admitted calls with a half-life shorter than a round of the connections. Each turn therefore began as a light client.
- A refusal went through a stream, the metrics, the handler and the log limiter.
- The delay covered only the receive buffer, and refusals shortened it, while most of the backlog was in the client's send buffer.

A call is now refused from its `HEADERS` frame. The delay keeps its peak until the socket is drained, and is at least a quarter of the backlog's age.
Three replicas shared one core, with 600 TLS connections and auth. The peak is about 190,000 requests/s.

| Variant | Offered, thousands a second | Answered | Lock p99, s | Leases lost |
|---|---|---|---|---|
| Before | 729 | 68% of its peak | 11-12 | 6,349 |
| Refusal from the headers, up to 99% | 729 | 17 | 3.6 | 0 |
| **Plus a lower stream limit** from a delay of 1.5 s | 729 | 131, 143 | 1.7, 1.6 | 0, 0 |
| The same, where the delay mostly stayed below 1.5 s | 429 | 80, 115 | 1.2, 1.3 | 0, 0 |

Refusals alone cannot keep 80% of the peak. In a profile of the second row's build, `recvfrom` had 28% of the core and TLS 13%, because each call is a packet and a record
of its own. Parsing, deciding and encoding the refusals had 8%. That is about 1.2 µs per refused call against 5.2 µs per answered one, so at three times
the peak, receiving alone takes over half of the core.

Only a call that is not sent costs nothing, and the stream limit achieves that. It is still the last resort, although the generator's figures would look better
with it from the start: that client fails such a call at once, but grpc-go queues it until its deadline, together with lease grants and new keepalive streams.
That reasoning is from grpc-go's behavior at the limit; the stock client cannot generate this load on one machine.

The first test of this sent 200,000 calls through our client, and found that half were executed. That client queues the `DATA` frames of a large burst behind all its `HEADERS`,
which are then read without a delay. Such a request is now judged again when it arrives.

## A saturated network

Everything ran in one network namespace whose loopback was limited to 30 Mbit/s (`tbf`), with three replicas and `fleet --scale 0.05`
(17,000 requests/s offered), in plaintext. One run each, on a busy machine.

| Topology, queuing discipline | Variant | Answered per second | Last term | Longest write gap | Leases lost |
|---|---|---|---|---|---|
| Direct, `pfifo_fast`, 15 s | `237f258` | 2,080 | 8 | 8.5 s | 0 |
| | **`SO_PRIORITY` on peer sockets** | 6,606 | 1 | 36 ms | 0 |
| Direct, `pfifo`, which ignores priorities | The same | 1,645 | 5 | 10 s | 0 |
| Host and rack proxies, `pfifo_fast`, 15 s | The same | 7,986 | 1 | 79 ms | 48 |
| | **Plus refusals in the proxy** after 1 s of slow reads | 7,905 | 1 | 87 ms | 5 |
| Host proxies, `pfifo_fast`, 30 s | Without those refusals | 10,393 | 1 | 117 ms | 105 |
| | With them | 10,962 | 1 | 213 ms | 42 |

The target of no lost lease is missed. Once round trips took seconds, proxies gave up working connections, and their dials and probes timed out.
A replica refuses nothing here: its queue is not in its own sockets' input, and a refusal is a packet like an answer.

## A one-core rack proxy past its peak

Unsolved. On a busy machine, `2f991ef` answered 113,000 requests/s near its peak, but far fewer of 249,000 offered for 10 to 12 s, with TLS and auth.
The core was saturated by receiving and refusing calls, half of it in system calls, and the stream limit withheld at most 2% of them.

| Variant | Answered, thousands a second | Renewal p99, s | Leases lost of 12,000 |
|---|---|---|---|
| **Unchanged** | 21, 31, 40 | 9.7, 2.5, 2.6 | 1, 0, 0 |
| At most 75% refused | 11 | 9.9 | 2,653 |
| The stream limit from a delay of 1 s | 46, 60 | 7.2, 2.4 | 0, 0 |
| From 0.6 s | 70, 61 | 2.9, 3.9 | 0, 0 |

An earlier stream limit was not adopted: it does not reach 80% of the peak either, and its cost to grpc-go's clients was not measured.

## Needless refusals of large puts

The count of admitted calls, below which nothing is refused, shared the half-life of the clients' counts, and that follows the delay. Under the race detector, 32 writers of 500 KB
kept a socket busy for 2 s and reached the count at a low rate. `WALStaysWithinItsLimit` failed in 10 of 10 concurrent runs. With a fixed half-life it passed 8 of 8.
Scaling the threshold with the delay instead also stopped the refusal of a burst after a stall. The overload figures above precede this change.
