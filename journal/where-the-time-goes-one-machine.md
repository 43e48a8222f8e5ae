# Where the time goes on one machine

`quorate-bench run-local --topology direct -- fleet` with 2 GB of records, at `d507a100`. The machine is a virtual one with 32 cores of AMD's family 25:
five replicas on 15 cores, with TLS and auth and without the privilege to raise a priority, and the generator on 16. The shares are from `perf record -a -g`
over 3 s of the run, sorted by stack. Latencies are in ms, as p50 / p99.

| | Scale 1: 344,000 requests/s | `--client batch --rate 10`: 3,440,000 |
|---|---|---|
| Run; cores that the hypervisor withheld (steal) | 25 s; 2.9 | 10 s; 0.4 |
| Read; its limit | 4.1 / 30; 0.16 / 1.8 | 39 / 395; the same |
| Write; its limit | 6.1 / 28; 0.5 / 3.3 | 27 / 344; the same |
| To a watcher | 17 / 58 | 110 / 455 |
| The generator's send lag, which all latencies include | 0.03 / 4.0 | 2.5 / 291 |
| Replicas' CPU per request; its limit | 36.1 µs; 18.4 | 3.8 µs; 1.6 |
| **Replicas:** computing, with TLS | 38% | 70% |
| Sending and receiving, in the kernel | 40% | 6% |
| Disk, as CPU time | 3% | 2% |
| Other kernel time: polls, wake-ups, interrupts | 8% | 8% |
| Waiting, for the next poll or consensus cycle | 10% | 14% |
| **Generator:** computing, with TLS | 48% | 91% |
| Sending and receiving, in the kernel | 32% | 4% |
| Waiting for a request to be due, mostly in polls | 20% | 5% |
| Why the slowest were slowest | A loop was off its core | Saturated shards of the generator |

**The limits.** A TCP echo with the same connections and rate takes 0.08 / 0.9 ms and 18.4 µs ([replica-cpu](replica-cpu.md)). A read on a follower needs two round trips, and a write three
and a sync of 0.23 / 0.6 ms. The limit at rate 10 adds the lowest measured costs: 1.0 µs for each of 3 million batched reads, 0.5 for each of 2.9 million deliveries, and 0.55 to apply each of 400,000 writes five times.

**The slowest reads.** A traced build records each read above 5 ms, and each iteration of a loop above 3 ms, on one clock.
With 10.5 cores of steal, 98% of the slow reads coincided with such an iteration of a replica, and 1.4% with a collection. At rate 5, with 2.9 cores of steal, the shares were 89% and 2%.
A read passes through four or five virtual CPUs, and waits for each one that the hypervisor has withheld.
Without steal, the p99 at scale 1 was 4.2 to 6.4 ms.

**The disk does not delay reads.** A read waits for the commit index, and a follower applies a committed entry before it has saved it. In those two runs, a sync above 5 ms was the only recorded cause of under 0.4% of the slow reads.
