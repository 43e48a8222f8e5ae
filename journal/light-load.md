# Light load: wake-ups are the cost

## Problem

At `fleet --scale 0.02`, 6,800 requests/s, a request cost 280 µs on three replicas, against 30 µs at scale 1.
The replicas switched context about 50,000 times a second. In a profile, a third of the time was in sending inter-processor interrupts and in
`finish_task_switch`. The consensus loop had 42%, of which peer sends were half; the pollers 27%.

## Options

Three replicas, direct, mutual TLS and auth, the stock client, 5 s runs on a shared machine. Rows of one block ran together.

| Variant | µs per request | Read p50, ms | Lock p50, ms |
|---|---|---|---|
| Three cores each, loops bound | 281 | 0.68 | 1.38 |
| Not bound | 308 | 0.72 | 1.62 |
| One core each, by `taskset` | 198 | 0.54 | 1.22 |
| | | | |
| Loops bound | 268 | 0.64 | 1.33 |
| **Loops share one core while they need less than one** | 220 | 0.58 | 1.25 |

One core is both cheaper and faster, because a wake-up on the running core needs no interrupt. The loops therefore measure their CPU time, share
a core while it is low, and spread within 25 ms of saturating it. `/proc/stat` shows whether another process uses that core.

Not built: waiting in raw system calls to keep the runtime's monitor thread asleep, which has only 3% of the time.

## Result

Five replicas with three cores each, direct, mutual TLS without auth, stock client, on an idle machine; three alternating 4 s runs.
The new build has other changes too, among them follower reads that send more messages.

| Scale 0.02 | Cores | Lock p99, ms | Read p99, ms |
|---|---|---|---|
| etcd 3.7.4 | 7.83, 7.80, 7.92 | 25.5, 11.2, 10.2 | 17.7, 15.2, 11.1 |
| `237f258` | 3.21, 3.19, 3.31 | 7.0, 2.8, 3.4 | 4.6, 2.1, 2.3 |
| New | 3.13, 3.05, 3.02 | 3.4, 3.3, 2.9 | 2.0, 2.2, 2.3 |

The p99 is under half of etcd's. The CPU is 39% of etcd's, not a third. At scale 0.1 a replica needs more than one core, so sharing does not
apply: 6.6 to 6.8 cores. The p99 of 35 to 41 ms in those runs says little, because the stock generator's own send lag was 15 to 19 ms.

## Fewer messages, and pacing for open-loop clients

Peer messages were a third of the time. A follower's read needs four, but each also started a broadcast of the leader, with eight more, as a backup.
Those broadcasts are now at least 2 ms apart. The snapshot stage now waits in the Go scheduler, because its futex wait kept waking the runtime's monitor thread; that was not measured alone.

Pacing saves more, but lowers the throughput of a client that waits for each response. So it starts early only if most input arrives 1.5 ms or more after its socket's last output.
Five replicas with three cores each, direct, mutual TLS and auth, stock client, 3 s runs. Most variants are in [a patch](experiments/poller-variants.patch).

| Scale | Variant | Cores | Read p50, ms | Lock p99, ms |
|---|---|---|---|---|
| 0.02 | etcd 3.7.4 | 8.10 | 2.4 | 11.6 |
| | A broadcast for each read | 3.19 | 0.80 | 6.8 |
| | **Spaced broadcasts**, six runs | 2.58-2.90, median 2.89 | 0.64-0.78 | 2.9-7.0, median 3.8 |
| | Plus the consensus step for a read on its poller | 2.96 | 0.78 | 3.0 |
| | Plus `goyield` | 2.72 | 0.72 | 3.0 |
| | Plus the leader's own reads asking only a majority | 2.89 | 0.74 | 3.1 |
| | Plus `SCHED_BATCH` | 2.73 | 0.69 | 2.6 |
| | Plus pacing at 350 µs | 2.36 | 1.53 | 4.0 |
| 0.1 | etcd 3.7.4 | 13.15 | 104 | 224 |
| | Spaced broadcasts, with 1.1 cores of steal | 6.63 | 1.1 | 43 |
| | Plus pacing at 500 µs | 4.59, 4.35 | 2.1 | 45, 42 |
| | **Plus pacing at 600 µs** | 4.14, 3.77 | 2.2 | 38, 33 |

At scale 0.1 the CPU is 29 to 31% of etcd's, and the generator's send lag is half of the p99. At 0.02 it is 32 to 36%. Pacing there would give 29%, and double
the median to save a tenth of a core per replica, so it is off below 2,000 events a second. The other variants are within the noise.

## A host proxy

60 proxies at 115 requests/s each, plaintext, one run: a byte relay 105 µs per request, the proxy 153 µs, that of `237f258` 162 µs.
With one core, its poller waits in the runtime's network poller and makes only raw system calls, so an event wakes one thread.
With TLS, 56% of its time is in system calls, and the rest is spread thinly over code that runs with cold caches.

A trace shows no system call to remove: an event takes three polls, one read and one write, as in the relay. Two changes remained. Each build ran beside the others on the same
busy cores, with 12 proxies, TLS and auth. The relay passes its workers' TLS through, so it encrypts nothing.

| µs per request | Three runs | Against the relay |
|---|---|---|
| Relay | 177, 206, 163 | |
| Proxy | 245, 264, 239 | 1.39, 1.28, 1.47 |
| With the program and the heap on huge pages, for 4 MiB more memory | 227, 252, 229 | 1.28, 1.22, 1.41 |
| And with the probe on a `timerfd`, which responses postpone. A runtime timer woke two threads five times a second | 219, 242, 217 | 1.24, 1.18, 1.33 |

The first relay cost 380 µs, twice the proxy. It blocked in `epoll_wait`, and each return woke the runtime's monitor thread for a burst of short sleeps.
