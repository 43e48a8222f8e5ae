# Topologies in the benchmark

The benchmark ran proxies only in plaintext, on one machine, as root and with one shared token. Its merged report kept the proxies of the first process and divided
their CPU time by the requests of all, so with 20 machines it showed a twentieth of the cost.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Who starts the proxies | Each generator process, for its own hosts. One machine and several then share all code | The local launcher, which needs a second mechanism between machines |
| Replicas' CPU time on other machines | Process 0 scrapes the process metrics, which etcd has too | An agent beside each replica |
| Collecting results | Through the cluster, at an end barrier. That also keeps rack proxies up until their last user ends | Copying files, which remains for a cluster that has collapsed |
| A credential for each of 30,000 hosts | A certificate, exchanged for a token | Passwords: `UserAdd` costs a bcrypt hash. They remain for etcd and `237f258` |
| The batch client | The proxy's own `Channel` and `Session`, converted back to etcd's encoding for the unchanged checks | A second codec |

## Measurement errors found

- **The idle echo was not idle.** When one run followed another at once, its p99 was 31-91 ms instead of 4-8, which tripled into the objective. A per-second echo showed
  stalls of about 75 ms in the first 4 s after the previous generators had exited, and none later. Leave 10 s between runs.
- **Renewals during the final checks counted as writes.** When watches lagged by a minute, half of the write samples came from idle servers: at `--rate 4` the write p50 read 33 ms, and the lock p50 69.
- **etcd's `grpc-proxy` ignores a requested watch ID**, which looked like wrong events. The fleet now lets the server assign IDs.
