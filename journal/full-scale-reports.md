# Refusals and a slow start that smaller runs did not show

Three reports came from single runs at full scale. None was reproduced, and no code changed for them. The runs below are `quorate-bench run-local --replicas 3 -- fleet --data-scale 0.002`,
with mutual TLS and auth, on six cores of a busy machine, once each. None reported a violation.

## A frozen leader

At `--rate 7` between machines, [15,000 requests were refused](../docs/performance.md). Here the hosts used two rack proxies, and the leader got SIGSTOP.

| Load | Freeze | Result |
|---|---|---|
| `--scale 0.05 --rate 1.5`: 26,000 requests/s | 4 s | No failure; a write gap of 187 ms |
| `--scale 0.02 --rate 6`: 41,000 | 4 s | No failure; 203 ms |
| `--scale 0.02 --rate 16`: 109,000, which fills the proxies' one core | 4 s | No failure; 210 ms |
| `--scale 0.1 --rate 2`, above the capacity | 4 s | No refusal; the generator dropped half of its requests, also before the freeze |
| `--scale 0.02 --rate 22 --read-factor 0.5 --rewrite-factor 100`, above the capacity, replicas on one core | 12 s | 1,602 refusals before the freeze, none in its first 9 s, and 2,301 later |

A refusal above the capacity is [documented](../docs/limits.md#overload), and the request is not executed. One below it would break the promise that a freeze costs only time.
The original run's load machines were nearly saturated, and its record does not say which limit refused. So that case is undecided.

## Starved host proxies

They were reported to answer `no replica is available` 17,000 times. Here 30 host proxies shared one core: `--topology deployed --proxies 0`, `--scale 0.01 --failover-timeout 0`. Each fault lasted 14 s.

| Fault | `too many requests` | `no replica is available` | Leases lost, of 600 |
|---|---|---|---|
| Nice 19, beside 4 busy loops | 1,992 | 0 | 0 |
| Beside 24 | 4,478 | 0 | 0 |
| Stopped for 490 of about every 500 ms | 3,366 | 0 | 280 |

Latencies were normal within 2 s of each fault's end. In the last two runs, 18 and 6 calls ended with `closed by this process`. The generator closes a dying worker's connection with its calls, which would explain them.

A proxy gives that answer after 5 s in which no probe succeeded, and counts at most 250 ms of each of its own pauses. No promise covers a host proxy that gets almost no CPU time: in the last run its calls took longer than the TTL.

## A slow start, and a reconnect storm

[The comparison between machines](network-comparison.md#after-the-second-pass-9c3c0c4) later attributed the slow start of 600,000 workers to the creation of 30,000 users, and that population then ran.

| Load | Result |
|---|---|
| `--scale 1 --rate 0.05`, direct | 60,000 workers started in 3.8 s |
| All replicas are then killed, and restarted after 1 s | All watches resumed within 6.6 s, and none was cut off. The TTL of that rate is 200 s, so this says nothing about leases |
| `--scale 3 --rate 0.01`, six rack proxies on one core | 180,000 workers started in 51 s, and then had a read p99 of 7 to 56 ms. A limit of 100 s ended the run before its final checks |
