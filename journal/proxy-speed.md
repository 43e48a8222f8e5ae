# The speed of both proxy tiers

[proxy-speed.sh](experiments/proxy-speed.sh) runs the rows on 32 cores. The figures for six cores use the same workloads, with one replica for puts and for the deployed fleet,
on a machine whose other cores were busy. Latencies are in ms, as p50 / p99.

## On 32 cores

Three alternating runs of `1a5c2a9d` and `15190a61`, which also has that day's changes to the replicas. Puts ran for 3 s and the fleet for 12 s. The first run of the former had 4 cores of steal in its fleet, and all others at most 0.4. **Every target is missed.**

| Row | `1a5c2a9d` | `15190a61` | Target |
|---|---|---|---|
| Puts of 16 B, aggregated, thousands a second | 64, 79, 85 | 154, 177, 195 | 230 |
| The same, deployed | 165, 165, 178 | 171, 147, 184 | 240 |
| Deployed fleet at scale 0.1: read p99 | 130, 60, 31 | 22, 26, 19 | 5 |
| Its worst second | 283, 97, 51 | 35, 77, 28 | |
| µs per request in a rack proxy | 63, 73, 72 | 76, 76, 77 | 40 |
| The same in a host proxy | 254, 256, 248 | 235, 231, 212 | 160 |
| A rack proxy runs + waits for a core, % | 76 + 24, 84 + 18, 79 + 21 | 88 + 13, 88 + 13, 88 + 10 | |

The rack proxies are saturated in both builds, so their time per request shows only how much of a core they got.

## Each change

Three alternating runs on six cores. Reads are aggregated, at rate 3 behind a round trip of 2.8 ms, with `--cores 2`. Puts have 16 B, through one rack proxy with one core.

| Build | Read | Thousand puts/s |
|---|---|---|
| `0f4185e` | 8.3 / 12.5, 8.1 / 11.1, 8.3 / 12.4 | 304, 193, 350 |
| `1a5c2a9d` | 18.4 / 34.3, 18.4 / 21.9, 18.0 / 21.8 | 145, 121, 156 |
| [No PINGs over TCP](tcp-confirmation.md), `ef85879f` | 16.6 / 23.2, 16.9 / 21.9, 16.3 / 19.5 | 198, 140, 258 |
| Plus [dependent reads](read-order.md), and one `poll` for a connection's writes, `47c49036` | 8.7 / 13.4, 8.6 / 12.8, 8.4 / 12.9 | 240, 255, 271 |

The target of 5 / 10 is **missed**. A read makes two round trips, which take 5.6 ms. Sending 32 messages per latency instead of 4 took the p50 from 8.2 to 7.5, for 2.3 times the replicas' CPU time, and was not kept.

**A host proxy woke the runtime's `sysmon` thread** 29 times a second, for a quarter of its requests. Each time it asked a worker's socket for `TCP_INFO`, with an ordinary system call, and `sysmon` then slept in steps of 20 µs.
Those calls now bypass the scheduler. On six cores a host proxy took 172 µs per request before (one run) and 122 to 156 after. What remains is 290 wake-ups a second, of which timers cause about 17.

## The stalls of a one-core rack proxy

At scale 0.1 on 32 cores, a rack proxy seemed to use 70% of a core. Its `schedstat` showed that it also waited for a core during 15 to 55% of the time, so it was runnable almost always.
Each response wakes a host proxy, and the benchmark runs 300 of those, the racks and the generator on the same 17 cores. A saturated process stalls at any further loss of CPU time.
The hosts then take their rack for slow: they made 240 to 420 such moves in 14 s, and each resumes its watches. Whether those moves lengthen the stalls was not measured.

| One rack proxy, 99 hosts, six cores | Waits for a core | Read p99 | Steal, cores |
|---|---|---|---|
| It shares five cores | 12-14% | 4.9, 5.0, 5.8 | 0.1 |
| It has one of its own | 1% | 4.4, 5.7, 4.2 | 0.1 to 0.4 |
| It shares them at nice -10 | 13-25% | 5.9, 170, 4.7 | 0.2, 2.4, 0.0 |

So at 60% load it does not stall by itself. That does not explain why `0f4185e` stalled less on 32 cores; its host proxies' lower cost is a guess.

| Suspect | Result |
|---|---|
| The collector | A cycle comes every 4 to 7 s, and takes 20 to 100 ms at a quarter of the core. `GOGC=400` still stalled, in one run with much steal |
| [Pacing the poller](experiments/one-core-pacing.patch) at 600 µs | When it started, the rack took 43 µs instead of 55 and the replica 23 instead of 35, with a p50 of 1.6 instead of 0.5 and the same p99. It started in one run of two, because feed messages make the hosts look closed-loop. Not kept |

**The target of 40 µs is missed.** `sendto` is 59% of the profile, and half of that wakes another core of the VM. A host's message has one request, so only fewer messages to the replicas can save much.

## Not improved

Two runs each on six cores, with a saturated rack proxy of one core. `0f4185e` had 8,300 and 13,600.

| Row | Rate; target | Profile | What it needs |
|---|---|---|---|
| Gets of 64 KiB | 8,400-9,500; 20,000 | AES-GCM 33%, the kernel 30%, copies 13% | The cipher and the kernel alone take 70 µs, and the target allows 50. Two or three cores, or a cipher with VAES and fewer copies |
| JSON gets | 9,800-13,600; 25,000 | `net/http` outside the handler 50%, the handler 30% | HTTP/1.1 on the poller |

With 8,000 queued locks, the watch shard takes 46% of the rack proxy, and the requests 27%. Each wait subscribes to its key through both tiers, and unsubscribes after the grant.
Keeping one subscription per lease, or answering a wait in the batch stream, would remove most of that. Neither was built.
