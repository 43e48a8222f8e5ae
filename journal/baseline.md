# Baseline

Commit `6cf0d1f4209d4511a27ece0aa6b7e182291d1262`, called `baseline`, is the first that ran the whole `fleet` job. It has group
commit, batched read barriers and renewals, shared watch encoding and the slab store.

The plan was to serve it through grpc-go and add the native transport later. Both were ready within minutes of each other, so
the baseline already has the native one; transport.md compares the two.

## First run

Five replicas on 3 cores each, the full population, 2 GB, 20 s, the generator on 8 cores, a busy machine:

| Requests/s | Read p99 | Send lag p99 | Replica CPU per request | Largest RSS | Violations |
|---|---|---|---|---|---|
| 340,579 | 1,004 ms | 971 ms | 25.2 µs | 3,264 MiB | 0 |

The latency was the generator's: it needs about 20 µs per request, and was saturated. The rate is five times the most that
etcd served on the same cores (68,000/s at a p99 of 762 ms).

Its profile, as shares of the replicas' CPU: response workers 42% (three quarters of it socket writes), pollers 26%, watch hub 9%,
apply 7%, consensus 7%. threading.md continues from there.

## Against a later version

Three alternating runs of `fleet --data-scale 0.1 --duration 12s`, with the generator on 15 cores. The later version is `629298b`.
During the first round the hypervisor took two to three cores.

| | Read p50, ms | Read p99, ms | Lock p99, ms | µs per request |
|---|---|---|---|---|
| `baseline` | 12.4, 2.38, 2.40 | 35.8, 8.16, 7.78 | 38.7, 8.83, 8.32 | 31.3, 31.8, 31.8 |
| `629298b` | 4.67, 1.25, 1.35 | 17.3, 3.85, 5.70 | 21.9, 4.86, 6.62 | 31.9, 31.1, 32.4 |
| The same with a watch flush delay of 25 ms instead of 18 (adopted) | 4.86, 1.24, 1.40 | 15.8, 3.15, 4.93 | 20.1, 4.09, 6.14 | 31.8, 31.4, 33.3 |

The tuning halved the latency and saved no CPU.
