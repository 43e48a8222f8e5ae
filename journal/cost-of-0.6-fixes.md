# What the fixes of release 0.6 cost the main figures

`5fa978d6` and `f669c7df` ran alternately, three times each, on one 32-core machine. Each used its own generator, for 10 s per workload, at its newest cluster version. Locks and queues had three replicas on 12 cores (`run-local --replicas 3 --server-cores 0-11 --topology direct`).

The host was not quiet at first. The machine's CPUs waited 1,269, 229 and 1 s for it in the three runs of 0.5, and 193, 99 and 1 s in those of 0.6. **Only the third pair is comparable,** and it is one run each.

| Workload | Figure | 0.5 | 0.6 |
|---|---|---|---|
| `queued-locks --lock-client package --waiters 10000` | Handovers/s | 62, 496, **799** | 736, 733, **877** |
| `queued-locks --locks 8000 --waiters 7 --hold 100ms` | Grants/s | 29,810, 76,142, **77,430** | 75,204, 74,075, **77,866** |
| | Server µs per grant | 128, 91, **91** | 90, 92, **91** |
| `work-queue --items 1000000` | Jobs/s | 20,574, 44,721, **64,203** | 47,466, 48,064, **76,785** |
| | Resident MiB | 1,588, 2,018, **1,973** | 1,313, 1,311, **1,506** |
| `work-queue --workers 60000 --jobs-per-second 50000` | Claim p99, ms | 1,851, 51, **13** | 43, 18, **15** |
| | Server µs per job | 188, 162, **132** | 153, 134, **129** |
| Direct `fleet --data-scale 0.1` | Read p99, ms | 60, 11, **3.4** | 11, 3.6, **3.4** |
| | Server µs per request | 35, 36, **34** | 36, 35, **34** |
| Deployed `fleet --scale 0.1` | Read p99, ms | 51, 63, **5.3** | 48, 14, **5.1** |

No cost shows above the noise. These workloads have small values, and no full quota. Jobs of 1 MiB are about 8% slower ([queue-item-reservation](queue-item-reservation.md)). The wait of a proxy's limited lists for earlier puts ([read-after-group-grant](read-after-group-grant.md)) is timed in [proxy-call-cost](proxy-call-cost.md).
