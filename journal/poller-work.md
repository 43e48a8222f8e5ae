# The pollers' work for a batched request

## Where the time goes

One replica on three cores of an Intel host (family 6, model 207), with TLS and auth, 1 GB of records and a fifth of the fleet: `fleet --scale 0.2 --data-scale 0.5`.
The batch rows have `--client batch --rate 5`. The figures are thousandths of a core, from `perf record -g` over 4 s of `c677ac27`.

| | Batch, 4 streams | Batch, 30 streams as in the full job | gRPC, 600 connections |
|---|---|---|---|
| Requests a second | 348,000 | 344,000 | 75,000 |
| **Pollers** | **741** | **1,600** | **1,235** |
| `sendto` | 93 | 284 | 415 |
| `recvfrom` | 35 | 156 | 127 |
| TLS | 43 | 120 | 110 |
| Reads, from the barrier to the response | 206 | 346 | 122 |
| Deliveries | 111 | 185 | 61 |
| History scans, of a fifth of the full job's events | 25 | 44 | 18 |
| Input | 96 | 197 | 134 |
| Polls, sleeps, results of writes, flushes | 132 | 268 | 248 |

The host's other work slowed the second run by about 1.6, as its deliveries show. With 30 streams a message has only a few reads, so their cache misses hardly overlap.
