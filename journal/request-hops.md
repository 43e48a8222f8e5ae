# Where a request waits

**Problem.** A deployed read took seven idle round trips at the median, on a path of three. After [flow control](flow-control.md), locks at `--rate 3` also took 21-22 ms instead of 13-17.

## Method

[A patch](experiments/hop-tracing.patch) makes every process time the same requests, chosen by a hash of their body. A hop's *path* is its sender's wait minus the time in its receiver:
the network, both kernels, and the wait for a poller. That needs no exact clocks. Requests for hot keys cannot be told apart, and are left out.

Machines differ more than builds do. So instead of a bisection by commit, one binary switched suspects on and off by the wall clock: eleven variants, a second at a time, in changing order.
Each got 4-9 s of a run, with about 700 sampled reads and 2,000-4,700 transactions (locks and releases). About 1 ms of a median is noise, and so is a variant's p99.

Five replicas and 30 load machines of 8 vCPUs, rack proxies of 3 cores, 200 MB, mutual TLS and auth. The idle echo took 2.3-2.6 ms. Times are in ms.

| Run | Topology |
|---|---|
| A, B | Aggregated, `--rate 3` |
| C | Deployed, by mistake without `--machines`: hosts reached their rack proxy over loopback |
| D | Deployed, with all three hops between machines |

## The regression

The renewals' connection gave each rack proxy a second paced stream to the leader, whose tunnel is limited by packets. That queue is on the path of a write twice, and of every barrier once.

| Runs A, B, C, D | A stream of renewals | **Renewals in the messages of writes** |
|---|---|---|
| Transaction, p50 | 16.3, 18.7, 19.3, 24.5 | 12.3, 13.9, 13.9, 19.8 |
| Read, p50 | 13.0, 15.2, 14.4, 20.8 | 12.2, 12.8, 12.7, 19.8 |
| Packets/s that the leader receives; B, D | 28,500, 27,600 | 23,600, 23,000 |

The measured variant always merged them. The committed form does so only while the stream of writes is paced and takes under 100 ms, and repeats on the other connection a renewal that finds a backlog.

| Other suspicion | Finding |
|---|---|
| A deployed rack proxy takes 65 µs instead of 30 | No regression: without `--machines` it pays for the delivery over loopback. `5c152d4` then took 63.7 µs, and this release 63.0. Run D took 44 |
| Replicas take 4.1-4.3 µs instead of 3.5-4.0 at `--rate 10` | The index of [response references](bytes-per-request.md) is 7% of their profile |
| Hedged and diverted reads | Switching them off changed no median beyond the noise of the runs |
| The peers' second connection, probes, packed commands | Not tried alone. The renewals account for the difference in latency and packets |

## The remaining time

Mean of each stage over the requests between p40 and p60, and over the slowest 1%. All variants are pooled, so that the tails have 69-459 samples.

| Stage | D: read | Slowest | D: transaction | Slowest | B: read | Slowest | B: transaction | Slowest |
|---|---|---|---|---|---|---|---|---|
| Worker, and its local socket | 0.6 | 17.7 | 0.6 | 13.2 | 0.8 | 5.0 | 0.6 | 5.5 |
| In the host proxy | 0.1 | 2.2 | 0.0 | 0.2 | | | | |
| Path to the rack proxy | 5.7 | 43.6 | 5.1 | 42.4 | | | | |
| In the rack proxy: pacing | 1.3 | 2.0 | 1.9 | 5.4 | 1.2 | 3.2 | 1.8 | 4.9 |
| Path to the replica | 4.9 | 20.3 | 5.7 | 23.7 | 3.8 | 17.7 | 4.4 | 16.6 |
| Barrier or commit | 5.4 | 5.9 | 5.7 | 7.1 | 5.9 | 11.4 | 6.0 | 8.5 |
| Apply | 0.3 | 0.2 | 0.6 | 0.8 | 0.3 | 2.2 | 0.7 | 1.8 |
| Response | 0.3 | 0.4 | 0.2 | 0.2 | 0.4 | 1.4 | 0.3 | 0.4 |
| **Total** | 18.5 | 92 | 19.8 | 93 | 12.5 | 41 | 13.8 | 38 |

**The target of five idle round trips, 12 ms, is missed:** with the merged renewals, deployed reads and locks both take 19.8 ms, or 8.3 of them.
No round trip is hidden. Each of the three takes over twice as long under load, 16 ms together, so removing every other stage would not meet it.

The deployed tail is on the load machines, each of which runs a generator, 101 proxies and their tunnel. The three stages that touch one are 88% of a slow read, while its barrier is normal.
Run D's read p99 was 74 ms, and run C's 31. In the aggregated runs the tail follows one machine: reads on the slowest follower had a p99 of 41, and on the others 24-30.

## Other variants

The change of the median, in the order of the runs. A and C compare with separate renewals, and B and D with merged ones.

| Variant | Runs | Read | Transaction | Also |
|---|---|---|---|---|
| [All pollers share a stream of reads](experiments/shared-read-lane.patch) | A, B, C, D | 0, -1.2, -0.7, -2.0 | +1.7, -0.5, -0.8, -1.0 | Replicas need 7-12% less CPU |
| [2 messages of writes per latency](experiments/fewer-write-messages.patch) | B, D | -0.2, -2.1 | -1.6, -1.4 | 19,000 packets/s |
| 2 messages on all streams | A, C | -0.7, -1.1 | -1.9, -3.1 | |
| 8 messages on all streams | A, C | +3.6, +1.8 | +4.8, +2.7 | |
| 8 messages of reads | B, D | +0.8, 0 | +0.3, 0 | |
| 1 message of renewals | A, C | -0.1, -1.3 | -2.8, -4.3 | Renewals +1.4, +0.6 |
| Pollers never pace | A, B, C, D | +0.8, +0.1, -0.2, -1.4 | +1.2, -0.1, -0.7, -0.7 | Rack proxies need 10-15% more CPU |
| A follower reports its sync with its next response | B, D | +0.8, -0.6 | +0.2, +0.4 | 20,300 packets/s |
| That, and a leader's cycle of 1 ms | B, D | -0.6, -1.2 | -0.2, -0.2 | 19,000 packets/s |
| The shared stream with 8 messages, 2 of writes, and the later report | B, D | -2.7, -3.5 | -1.8, -1.3 | The best read: 6.8 round trips |

The first two gain, and are not committed:

- **The shared stream** was measured between machines without a limit. Its patch returns to a stream per poller above 40,000 responses/s, and that transition was never measured.
  A poller that saturates below that rate would stay the only one, so a backlog should end the sharing too. This is the next thing to try.
- **Fewer messages of writes** add 1 ms of pacing, which only a leader that is limited by packets repays. With two rack proxies behind a TUN delay, renewals took 13.6 ms instead of 12.8 in one run.

In that run, delaying a feed's socket write so that it joins a response saved 2% of the rack proxies' CPU, and no latency.
