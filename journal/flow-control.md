# Flow control: not sending the excess

## Problem

[Refusals](overload.md) acted in the process that had no CPU left. With etcd's Go client, a rack proxy at three times its peak answered 4% of that peak,
lost 260 of 300 leases and did not recover. Renewals shared sockets with the backlog, and queues were bounded by count.

## Decision

Each stream of a proxy has a window, and a fair queue in front of it (`platform/flow`). Renewals have their own connection and no window.
It replaced the count-min sketch, the refusal shares, the upstream delay, the call budget, the election window, the lowered stream limit, and the rack's no-ops.
`api/read_limit.go` stayed: it is the only bound on the memory of direct clients' waiting reads.

Figures marked *model* come from the package's test: hosts of 20 workers behind one first-in, first-out server, with a round trip of 5 ms.

## Who sizes the window

| Model, 15 hosts, 10,000 requests/s, three times that offered | p99, queue in the receiver | p99, queue in the network |
|---|---|---|
| The receiver grants it from its own delay ([patch](experiments/receiver-grants.patch)) | 130 ms | 22 s, and no refusal |
| **The sender derives it from the latency** | 147 ms | 147 ms |

A grant is slightly better where it can see the queue, and needs the sender's rule as well where it cannot. The sender's rule alone needs no
protocol, and covers apply and the disk too. A first grant that could grow unused to 4,096 gave 12 s: an unused window must shrink.

## A queue or a slower path

Delay-based windows need the latency without a queue. Each of these was tried:

| Base latency | Result |
|---|---|
| The least ever seen, raised after 500 ms at the smallest window | Model: a path that became 120 ms long kept 57% of its throughput, and one of 180 ms kept 16% |
| The latency of probes on the control connection | Not built. On a shared link they wait in the same queue |
| The least latency in a drain of 300 ms, common to all senders | Model: full throughput at 60 to 400 ms. Real processes on a link of 30 KB/s: the queue outlasted the drain, and the base rose from 186 to 1,444 ms in 20 s |
| The same, times 7/8 | Model: a path of 400 ms kept 6% |
| The least latency in a common drain of 1.5 latencies plus 100 ms | Model: full throughput. That link: the base stayed below 210 ms from the third drain on. Separate machines at `--rate 10`: the least latency hid their ordinary stalls, and 250,000 to 590,000 requests were refused |
| **The mean latency in that drain, with an eighth of the window** | No refusal at `--rate 10` or 14. It costs under 1% of the model's goodput |

Under a CPU quota one request in many is answered within a millisecond, and a base that followed it at once kept the windows at 4. It now falls over four rounds.

## How much delay

The first target was 100 ms, halved for a window of 256 per client, with 15% of room above the use. That passed the model, but on separate machines at
`--rate 10` ordinary stalls became backlogs and 74,000 refusals. The target became 120 ms, 70% of that for such a window, and an unfilled window may be six times its use.
That room alone let a tenfold burst queue for 1.9 s in the model, so the rate of the responses also bounds the growth.

## When to refuse

| Rule | Result in the model |
|---|---|
| Growth in consecutive periods of 200 ms | Noise reset it: p99 1.1 to 1.7 s at 100 requests/s per host |
| A decaying sum of the excess | It left the overload and waited out the grace period again: 1.0 s |
| Arrivals against responses over a second, after 400 ms | 220 ms, and 600 ms for an excess of a fifth. On separate machines it took stalls for overloads |
| **The same, once the queue holds 0.5 s of work** | An excess of a fifth is detected only after seconds, and waits up to its deadline meanwhile |

The backlog of an outage of 1.3 s at 70% load shrinks, so nothing of it is refused. Neither are 960 writers that each wait for their response.

Self-clocked fair queuing made a light writer wait behind all large ones with the same tag (p99 1.9 s). Virtual time now advances by the cost per ready client,
and small requests pass large ones: 149 ms. A small put still waited for 19 of one worker's 32 puts of 1 MiB, until one client was limited to 4 MiB in flight.

## The latency of admitted requests

Between machines the p99 under overload was 1 to 2 s, where the model gave 220 ms. A trace of each lane's state showed four causes:

| Cause | Change |
|---|---|
| The shared clock came from a probe's response, which waited in the same queue. Its error reached 300 ms, so drains missed each other and the base rose from 1 to 277 ms | The least delayed sample counts |
| A first drain, outside the common period, ran while the queue was at its longest. In the model it also poisoned the bases after an outage | Only common drains, every 4 s |
| A saturated poller charged each socket by bytes. A host's batch of 700 requests then waited 3 s while smaller ones took 40 ms, and windows grew fivefold in the lucky rounds | Batches are charged a 64th of their size, and an overloaded window grows by a quarter per round at most |
| Bases of 22 and 28 ms gave two hosts windows of 30 and 94. The second then had no excess, left the overload, and queued for 0.5 s | Bases below 40 ms count as 40, and the delay above that is 80 ms |

With the clock and the charge alone, a rack proxy's link at ten times its capacity had a p99 of 261 ms in the median second instead of 2 s, and full goodput instead of 76%.
A rack proxy with 8% of a core went from 1.3 s to 700 ms. The other changes were separated only in the model. Before them, the model's tests passed or failed with
every 5 ms of the target; they now pass from 75 to 90 ms.

Exempting only 16 KiB per read, to keep light sockets ahead of a flood, brought the fault back once a host's window exceeded that. With 60 hosts and 20% of a core, the median second's p99 was 2 s, and 2.8 million
calls timed out in 60 s. With a 64th it was 434 and 676 ms, and with no charge 432, without a timeout.

The proxy simulation found a window that fell from 188 to 4 in one round of a 150 ms path, in which a new session had held all but one write. A reduction now starts from half of the window at least,
and the usual rate (below) fits until the next drain. Its seed needs both changes.

### Without drains

Four designs needed no shared clock. Each raises its target when several reductions do not lower the latency. The last is a [patch](experiments/window-without-drain.patch).

| How a raised target falls | Result |
|---|---|
| By 1/32 per full round | Model: a path of 400 ms kept 4% of its throughput |
| By 2% per round, and a raise restores the window | The model's usual cases passed. On a real link the targets rose from 100 to 420 ms in 20 s, and the goodput was 79% |
| By a fifth whenever a reduction helped | Model: a round trip that varies from 0 to 300 ms kept 6% (with drains: 79%) |
| At common times, with a higher target for senders without a backlog | Model: a third of the hosts took the whole capacity, had no backlog, and kept the others at 519 ms |

A sender that lowers its target alone cannot tell the others' queue from a slower path. The target must also fall with the window, or shares diverge. The guess that drains were the problem was wrong.

### A slow machine is no overload

A leader on a link of 100 Mbit/s was replaced in 1.2 s, but the verdict came at 1.4 s and refused 134,000 requests. A leader's delay of 50 ms shrank the windows, and locks took 754 ms instead of `5c152d4`'s 174.
Each lane now remembers its rate from before requests began to wait. For 2.5 s, that rate fits in the window up to a latency of 200 ms, and serving less than it is not an overload.

### A small excess

At 1.2 times the capacity, the model's p99 is 611 to 904 ms, because a queue that grows slowly is tolerated like that after a stall. A verdict at a tenth of a period's work and a fiftieth of growth,
with a single timeout of 30 ms, gave 205 to 418 ms. Two milder settings gave 296 to 702 ms. A verdict after three consecutive periods of growth left 390 to 498 ms in three cases. None met 250 ms in all cases, so none was kept. `TestKnownIssueSmallExcessWaitsUntilItsDeadline` shows it.

The late calls belong to hosts whose share almost equals their load, so that their queue neither grows nor shrinks. Such a host could take its backlog from those that already refuse, with a target that rises with its queue.
Eleven settings, from 5 to 120 ms, gave 167 to 414 ms at 10,000 requests/s, but 296 to 1,104 ms at 1,500, where the refusing hosts are at their least window. Five of the six that ran all tests also refused an outage's backlog. None was kept.

### Large requests

A drain leaves one large request per host in flight, so the base of `bulk` was 50 to 74 ms. With the full delay above that, small puts had a p50 of 89 and 93 ms; with a third of it, 58 to 75, at 51 to 54 MB/s either way.
In the model, unequal bases then made the shares diverge. Such senders now count bases below 80 ms as 80, and add a quarter of the delay.

### What the target costs

A rack proxy with a CPU quota pays about 50 µs per exchange and 1.5 µs per request, so longer queues make it more efficient. With 10% of a core and 76 hosts it served 27,000 requests/s,
41,000 with a delay of 240 ms, and 60,000 without windows (`5c152d4`, which collapsed to 3,000-8,000 in two of four runs). The latency target was kept.

## Direct clients

The plan was to apply HTTP/2's stream limit early. grpc-go queues calls at that limit in order, and computes `grpc-timeout` before the wait. So the server
receives every call anyway, just before its deadline, followed by its cancellation, and cannot tell. Three replicas at 3.5% of a core, 9,000 requests/s, one run each:

| | Answered per second | Timeouts | Sessions lost of 160 |
|---|---|---|---|
| With the limit from 1.5 s of delay | 4,682 | 75,764 | 22 |
| **Without it** | 5,913 | 29,930 | 0 |

It had only helped the generator's own client, which fails such a call at once. A delayed connection now gets one call admitted per socket read. The reads are already fair,
and their system calls cost more than the answer.

## A replica under a CPU quota

[direct-clients](direct-clients.md) replaces the conclusions of this section and the previous one.

Several pollers use up a quota early in each period, and the kernel then stops the consensus thread with them. At 5% of a core and six threads, direct clients
lost 300 of 300 leases, and 288 with [pollers that pause under congestion](experiments/congested-poller-pacing.patch). With two threads they lost none
(`5c152d4`: 173). A throttled replica therefore keeps its loops on one core.

That did not close the case. An idle replica of five uses 9 to 10% of a core (`5c152d4`: 8 to 9%), mostly for its peers' probes and the runtime's wake-ups, so such a quota
is below its needs before any request arrives. Between machines at 10% per 20 ms, 300 direct workers lost 22 to 195 leases in four runs (`5c152d4`: 307). With two threads, the leader
had read a third as many renewals as each follower. With eight, the consensus threads went silent for over a second.

A [stream limit of 0](experiments/call-pause.patch) for 2 to 4 s, from 1.5 s of delay, keeps calls in the client until they expire. With each replica on one core at 4%, it
lost 2, 32, 107 and 143 leases, against 9, 45, 78 and 285 without it, and had less goodput. It was not kept.

`test/overload` limits CPU time with `SIGSTOP`. At 3.5% its direct test lost 7 sessions in one full test run, and 60 to 199 in eight runs at once, in which the replicas did not even serve 100 requests/s.
The limiter then refunded the CPU time of its own signals. That was a milder fault, and [a cgroup replaced it](audit.md#changed-tests-after-5c152d4).
At 18,000 and beside other packages' tests, the clients fell 6.4 s behind their schedule and lost 3 sessions. The package now runs alone.

Renewals first counted against their connection's share of the waiting reads, and a throttled rack proxy with 18,000 workers lost 60 leases. They are now exempt.
