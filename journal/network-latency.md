# Latency between machines

No run between machines met the objective, not even at `--rate 1`. Earlier comparisons used only the clients' latency, which varied more than any change did.
An instrumented build therefore timed each phase inside the replicas, beside a bare TCP echo *during* the load.

Five replicas and 12 load machines, each a VM with 8 vCPUs; aggregated, 12 rack proxies of 3 cores, `--rate 3`, 200 MB, mutual TLS and auth; runs of 10-12 s.
Figures are in ms, as p50 / p99. The idle echo was 2.3-3.0 / 6-10.

## The floor

Under load the echo took 2-7 / 7-17. It followed the machine's steal and not its packets: 2.5 with no steal at 15,000 packets/s, and 4.6 with 1.7 cores of steal at 5,000.
A read needs two of those round trips in sequence, and three in the deployed topology. The objective allows 5 ms plus three *idle* p99s.

## Raft pacing

| Sends per round trip | Leader's packets/s, in | Leader's barrier | Followers' barrier, p50 | Client's read | Client's lock |
|---|---|---|---|---|---|
| 1 | 5,200 | 9.1 / 17 | 9.5-10.5 | 19.6 / 41 | 22.4 / 42 |
| 4, as it was | 9,500 | 7.3 / 14 | 6.9-8.4 | 16.3 / 38; 17.9 / 41 | 19.3 / 41; 22.7 / 43 |
| **No limit** | 15,200 | 5.2 / 11 | 5.3-6.1 | 13.6 / 29; 14.0 / 37 | 17.4 / 34; 17.8 / 40 |

The token bucket is deleted; [the patch](experiments/raft-pacing.patch) restores it. Wrong guess: that the replicas' own packets saturated the network. The proxies' had, and those are paced.

## Congestion control

These kernels default to BBR, which paces a batch at the connection's mean rate and periodically shrinks its window to four packets. Loopback had shown no gain from replacing it.
In one pair with similar steal, Reno gave reads of 15.8 / 35 and locks of 17.7 / 31, and BBR 17.8 / 38 and 20.7 / 38. The leader's barrier took 4.9 against 6.8.
That is a single pair, and a second Reno run with smaller batches had a barrier of 6.4. Reno also ends the [stalls of large responses](single-operations.md), and any user may select it.
The cost: it recovers slowly from random loss on a long path, which was not measured.

## Renewals

They travelled with the reads, so four in five went through a follower: 12-14 ms inside the replicas against 8 on the leader. Renewals are half of the fleet's writes.

| Three alternating runs | Read | Write | Replica µs per request |
|---|---|---|---|
| With the reads | 14.5 / 29; 15.2 / 31; 15.7 / 31 | 18.7 / 34; 19.7 / 35; 21.2 / 39 | 8.0; 7.7; 7.4 |
| **With the writes** | 13.9 / 27; 13.1 / 27; 13.4 / 29 | 16.9 / 29; 15.8 / 31; 17.0 / 33 | 7.5; 7.4; 7.0 |

The committed form returns them to the reads' stream while writes are slow, so that large writes cost no lease.

## No gain

| Variant | Read | Without it |
|---|---|---|
| Reads use another route if it is 10% faster, not only twice as fast | 13.1 / 29; 14.0 / 28; 14.6 / 28 | 13.9 / 27; 13.1 / 27; 13.4 / 29 |
| 8 batches per latency, not 4 | 16.5 / 35; 12.2 / 24 | 12.0 / 25; 12.4 / 26 |
| 16 batches | 15.6 / 31; 14.1 / 31 | The same |
| 12 batches; deployed, scale 0.3 | 13.1 / 25; 12.8 / 26 | 13.4 / 25; 12.6 / 27 |
| Threads not bound to cores (BBR) | 15.2 / 42 | 13.6 / 29; 14.0 / 37 |
