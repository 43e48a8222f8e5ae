# Large writes, and the thresholds of the loops

## Through proxies

Between machines, 120 writers of 100 KB transactions through 30 proxies reached 16 MB/s, and 960 writers 1 MB/s. `237f258` had 50.
The leader sends each byte four times, so a link of 2 Gbit/s allows 62 MB/s.

The suspect was the adaptive window of large commands, which shrinks to 1 MiB when commits are slow. That was wrong: without proxies, the same build had 59 MB/s.
A count in apply showed that 5,674 of 7,432 large commands in the log were duplicates, after only 54 early numbers.

The proposer let small commands overtake the delayed large ones of *other clients*, and each worker behind a proxy is a client. They share one session,
so apply refused the early number, and the proxy sent all its unanswered writes again. Those copies delayed the next large writes in turn.
The proposer now keeps the order of each session.

`quorate-bench bulk`, five replicas in network namespaces with a round trip of 2.5 ms and 2 Gbit/s each, mutual TLS and auth, on ten cores. One run of 8 s each,
before the proxies had flow control:

| Build | Topology | MB/s | Light reads, p50 / p99 in ms | Light writes |
|---|---|---|---|---|
| `237f258` | direct | 59.7 | 307 / 553 | 205 / 315 |
| Adaptive window of 1 to 6 MiB | direct | 58.6 | 54 / 102 | 82 / 127 |
| | 30 proxies | 10.4 | 61 / 274 | 819 / 1,679 |
| Order per session; no window | 30 proxies | 60.2 | 143 / 293 | 200 / 245 |
| Order per session; 6 MiB | 30 proxies | 60.5 | 114 / 303 | 174 / 248 |
| **Order per session; 2 MiB** | 30 proxies | 57.9 | 43 / 239 | 178 / 297 |
| | 30 proxies, 960 writers | 57.9 | 40 / 227 | 1,106 / 1,368 |
| | direct | 60.3 | 73 / 186 | 115 / 230 |

The adaptation is deleted. A fixed window stays, because without one reads and renewals wait behind every large write. Each replica has its own,
so direct light writers wait longer than with the adaptive one. It allows one replica 2 MiB per commit latency, which is 40 MB/s at 50 ms.

## On loopback

Puts of 64 KiB had been 17% slower than with `237f258`, in runs of one second. That did not reproduce after the change, and its cause is unknown.
Five replicas write 1.8 GB/s to one disk in this test. Thousands a second, direct with mutual TLS and auth, alternating on an idle machine:

| Build | First second | Three later seconds |
|---|---|---|
| `237f258`; its first run was the machine's first | 2.7, 5.7, 4.7, 4.6, 4.7, 4.6 | 3.9, 5.5, 5.5, 5.4, 5.4, 5.6 |
| **A window of 2 MiB** | 5.4, 4.8, 4.8 | 5.9, 5.7, 5.5 |
| 64 MiB | 5.6, 4.7, 4.9 | 5.7, 6.0, 5.6 |

## Thresholds from measured load

Apply got its own core from 320,000 commands a second, and the leader was paced from 20,000, whatever a command cost.
Thousands a second, five replicas on 15 cores, direct with mutual TLS and auth, three alternating runs on an idle machine. The last three rows have packed commands too.

| Build | `put`, 1 client | 16 clients | Saturating | `txn --value-size 16 --clients 8000` |
|---|---|---|---|---|
| `5c152d4` | 1.04, 1.10, 1.13 | 11.4, 10.9, 12.8 | 256, 239, 268 | 866, 847, 899 |
| Apply's core from 50% of the time in steps | 1.08, 1.14, 1.12 | 11.3, 12.5, 12.2 | 271, 282, 273 | 900, 966, 918 |
| **From 30%** | 1.06, 1.14, 1.05 | 12.3, 13.2, 12.5 | 257, 273, 273 | 924, 940, 928 |
| From 50%, and pacing from the measured time of a step ([patch](experiments/measured-pacing.patch)) | 1.02, 0.99, 1.05 | 9.8, 9.4, 9.8 | 255, 268, 269 | 884, 1,030, 936 |

The threshold of pacing stays fixed. Its cost is the wait of clients that send one request at a time, which depends on the commands per cycle and not on the machine's speed.
