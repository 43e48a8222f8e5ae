# When a proxy leaves its upstream, and what happens to its backlog

## A busy upstream

**Problem.** Under the race detector, a proxy reset the connection to its only replica during a large transfer, and the call failed. Its probe had waited behind the data,
and a second connection was answered at once. The rule was "100 ms without traffic, or 4 s with traffic". A link of 1 MB/s with 8 MiB in flight reproduces it.

| Option | Result |
|---|---|
| A longer bound than 4 s | Any bound is too short for some link, and delays leaving a cut-off replica that still sends |
| A second connection for bulk data | Not built. Behind a load balancer it may reach another replica, where a write's response cannot be fetched |
| **An echo behind the backlog** | An empty batch stream needs no quorum. If it ends while the probe is open, the backlog is not the cause. No bound is needed |

A process that does not run for 600 ms still looks frozen, so a wrong verdict must be harmless. A failover now cancels only the calls that can be repeated, and a candidate
that is the same process needs 2 s of silence. The connection is reset when its last call ends, or when the cancellations cannot be sent.

Two more faults appeared on the way:

- Acknowledged bytes counted as a backlog. A frozen leader's kernel acknowledges writes until its buffer is full, which probably caused the write gap of 2.6 s between machines. They now count only while bytes wait in the sender.
- A lone host changed its rack every 10 s, because it did not count its own write stream as load that moves with it.

## The backlog of an election

**Problem.** At `--rate 7`, a frozen leader caused 892,000 refusals. Three limits are below 1.3 s of that load:

| Limit | Holds | Backlog |
|---|---|---|
| A replica's pending reads | About 450,000 | 680,000 per follower |
| A replica's pending commands | 32,000 to 96,000 | About 220,000 writes |
| A proxy's calls | 65,536 per core | 78,000 |

| Option | Result |
|---|---|
| Larger limits on the replicas | Not built. They also bound the latency under real overload |
| A retry response instead of a refusal | Not built. Hundreds of thousands of requests would return every 20 ms |
| A permanent window in the proxy | Not built. Under overload, writes would wait for seconds where the replica refuses the heaviest at once |
| **A window after a stall, for at most 3 s** | The backlog waits in the proxies, whose capacity grows with their number. Their limit is three times as large |

When a stream fails, the waiting writes return to their session. Otherwise they would all pass through the log behind the missing ones, be refused, and be sent again.

Five replicas of one core, aggregated, TLS and auth, the leader stopped for 12 s; one run each, with 1 to 2 cores of steal. All of the changes above are measured together.

| Load | Build | Refused | Write gap, ms | Lock p99 in the next seconds, ms |
|---|---|---|---|---|
| 3 proxies at 60,000 requests/s each | `44dcf37` | 1,793 | 1,184 | 1,335, 75, 58 |
| | New | 0 | 1,098 | 1,294, 107, 120, nearly all send lag |
| 69,000 requests/s, mostly writes; an election timeout of 3 s enlarges the backlog | `44dcf37` | 7,019 | 3,533 | 3,915, 4,423, 720, 35 |
| | New | 0 | 3,231 | 3,309, 2,408, 31 |

The lock p99 was above 30 ms before the fault too, so these runs cannot show the objective. Ten proxies at that rate ([proxies.py](experiments/one-machine/proxies.py))
saturate a machine of 32 cores even without a fault. Two such runs had no refusal, and gaps of 1,085 and 1,230 ms.

## A saturated proxy

A one-core rack proxy with 600 clients answered fewer requests the more it was offered. Its upstream socket had "priority", but that was about one turn per round of all clients,
so it accepted reads faster than it read their responses. It now has as many turns as the clients together. One run each:

| Offered | Before | After |
|---|---|---|
| `--scale 0.2 --read-factor 3`, 189,000/s | 58,000/s; read p50 2,851 ms, lock p50 84 ms | 149,000/s; both 0.22 s |
| `--read-factor 8` | 70,000/s | 141,000/s |
