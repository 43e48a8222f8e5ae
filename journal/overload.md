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
