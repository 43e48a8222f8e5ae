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

## At the full size

32 to 36 load machines, 2 GB; docs/performance.md of `5c152d4` has the last set of machines. Its rate runs are of `5ca889a`, and the others of `0666286`.

| Build, rate 10 | Read | Write | Watch p99 | µs per request |
|---|---|---|---|---|
| `c99bf63` | 18 / 37 | 19 / 52 | 48 | 3.8 |
| `583cccf`, other machines; in the second run one generator lagged | 21 / 53; 25 / 114 | 63 / 168; 94 / 200 | 174; 210 | 3.6; 3.7 |
| `b11da1f`, the last machines | 22 / 62 | 20 / 50 | 96 | 3.8 |

- The machines decide more than the rate does. Rate 1 was slower than rate 3 a minute earlier, because the leader had 1.9 cores of steal instead of 0.1.
- The machines refused a higher `RLIMIT_NICE`, so the loops ran without the priority that `deploy/quorate.service` gives them.
- In the ten minutes at rate 10, all refusals fell in the first 50 s, while some reads took 2-4 s and the echo from one replica had a p99 of 96 ms.
  A proxy avoids a slow replica for new reads, but leaves those that it has sent there. Sending them again elsewhere was not tried. One generator also stopped for 16 s.
- [Revisited later](slow-leader.md#the-second-election): after the first leader kill, the new leader received nothing from two followers for a second and resigned. The kernel of each had counted one more retransmission timeout than the new leader's.
  Wrong guess: the small receive window of a connection that had carried only short messages. A bare TCP burst after such traffic took 39-47 ms, and 32-35 with a larger buffer.
- A leader that was cut off caused refusals, and a frozen one did not. The gap was 0.3 s longer, which at 70,000 requests/s probably exceeded a rack proxy's limit of calls.
- An erased replica had not received its 3 GB after 70 s at rate 7, when the power loss ended the trial. The leader's machine never sent more than 110 MB/s in any run.
- `broadcast` printed 1.3 billion deliveries/s for 1.2 billion offered, presumably because lagging machines counted their backlog. The host proxies took 128 of 272 vCPUs.
- A deployed run of 15 s printed "objective: met" only because it followed `broadcast`, and its idle echo had a p99 of 110 ms. Its watch p99 was 48 ms. Why the 30 minutes had 81 is not known.
- At rate 4 the watch p99 was 37 ms including the leader's kill. From 2 s after it, the worst machine's p99 was 37-82 ms in each second.
