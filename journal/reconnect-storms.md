# Saturated pollers starved the handshakes of reconnecting clients

## Problem

When a replica dies, its hosts move to the others. Each needs a TLS handshake, 20 renewals and 80 watches, and a holder gives up 4 s after a renewal was due.
[`storm.sh`](experiments/reconnect-storm/storm.sh) runs `fleet` with a TTL of 10 s and kills one replica or all.
Its requests other than renewals are at a tenth of the standard rate and its reads at a hundredth, or 250,000 a second in all for 600,000 workers.

On a quiet 32-core machine, with five replicas on three cores each, that load already has a p99 of about 100 ms. One death then lost 13,746 leases.

## Cause

The first guess was that creating watches took the time. The profile of a surviving replica showed almost none of that, and under 0.5 s of handshakes in 5 s. It finished about 90 handshakes a second, of 1,500 that waited.
The pollers were busy with established clients, and have nine times the weight of a goroutine's thread. So the order was the reverse of the intended one.
A starved step also looks like one that a CPU quota has stopped, after which its core [stays unused](handshake-burst.md): 32 of 923 steps did.

Smaller runs hid this: with two cores the loops have no priority, and with fewer workers they leave idle time.

## Changes

1. **Queued creations wait in the memory of their watches.** Past 64 MiB per poller, streams used to end and start over. Flow control cannot help: a stream's four requests fit in its first window, and a paused connection would hold back its renewals.
   A queued request is smaller than its watch, so the limit is now the memory of the watches that the process could still create.
   The first version gave that also to streams that do not read, which `TestQueuedRequestsOfFullStreamsAreBounded` caught. They keep the 64 MiB.
2. **During a burst of handshakes the pollers have the goroutines' priority,** and there is one handshake per poller instead of one per two. A handshake thus gets half of a busy core, and all of an idle one.
3. **Withdrawn:** the watches of a connection from that burst waited for its end, for at most 5 s ([patch](experiments/watches-after-handshakes.patch)).

## Results

Seconds from when a renewal was due, or a stream broke, until its answer. One run each. Steal is the mean of the cores that the hypervisor withheld.
Release 0.4 was not measured. With change 1, the large runs were never compared with the 64 MiB limit.

| Load | Changes | Steal | Leases lost | Renewals, p99 / max | Watches, p50 / max |
|---|---|---|---|---|---|
| 32 cores, 600,000 workers, a replica dies | 1 | 0.2 | 13,746 | 3.7 / 10.0 | 3.9 / 11.1; 30% not counted |
| | **1 and 2** | 3.0 | 0 | 2.1 / 4.6 | 2.1 / 4.0 |
| | 1, 2 and 3 | 8.5 | Unknown | Over 7 | The run timed out |
| All restart, and serve after 6 s | 1 | 0.5 | 284,114 | 12.5 / 23.5 | 13.8 / 28.3 |
| | 1, 3 and twice the handshakes | 0.3 | 219,786 | 12.3 / 16.8 | 14.5 / 25.4 |
| 300,000 workers; all restart, and serve after 4 s | 1, 2 and 3 | 9.4 | 5,351 | 10.6 / 13.8 | 12.6 / 15.5 |
| Four busy cores, 78,000 workers, a replica dies | 1 | | 0 | 1.3 / 3.0 | 0.8 / 2.7 |
| | 1, 2 and 3 | | 0 | 0.8 / 2.8 | 1.9 / 3.2 |
| Four busy cores, 90,000 workers, the only replica restarts | None | | 0 | 5.7 / 6.9 | 3.0 / 6.9 |
| | 1 and 3 | | 0 | 5.8 / 7.0 | 8.8 / 11.2 |

Change 3 delayed the watches, and no run showed that it helps renewals: the pollers are saturated by established clients, not by new watches. Its large runs had too much steal to decide.

**Both targets are still missed.** After a death, under 0.1% of the renewals passed 70% of the TTL, and the watches took 4 s instead of 3. A restart of all was not run with changes 1 and 2 alone.
There the start alone outlasts the 4 s, and the generator is near its limit too: it used 14 of its 17 cores, and dials again whenever a starting replica ends a stream.

## A later measurement

One run each, with changes 1 and 2 and the generator's resending and backoff, on the same 32 cores without steal:

| 600,000 workers | Leases lost | Renewals, p99 / max | Watches, p50 / max |
|---|---|---|---|
| A replica dies | 225,231 | 15.0 / 23.9 | 7.7 / 25.7 |
| All restart, and serve after 6.3 s | 107,688 | 13.1 / 21.5 | 10.2 / 21.5 |

So the earlier run without a loss does not show that a death is safe at this load. The four survivors were saturated, and 4 s after the death the generator found them frozen and moved 21,000 more hosts.

Three more runs of a death, one each, lost no lease:

| Replicas | Generator | Hosts that moved | Renewals, max | Watches, max |
|---|---|---|---|---|
| `d507a100` | `d507a100` | 3,983 | 2.6 | 2.8 |
| `b710fdb8` | `d507a100` | 6,005 | 3.0 | 3.5 |
| `d507a100` | `b710fdb8` | 7,456 | 4.1 | 4.3 |

Both runs with the later generator were the worst, but also moved the most hosts. It sent a new connection's waiting calls before its renewals, which has been undone.

Three alternating runs of a death then found no difference between the builds. With two cores of steal both collapse, because the four survivors have no CPU time to spare:

| Steal, cores | `d507a100`: leases lost; watches, max | `d21976cc` |
|---|---|---|
| None | 0; 2.3 and 2.9 | 0; 3.4 and 2.6 |
| 2.2; 1.6 | 413,929; 33 | 552,055; 54 |

## With longer leases

`51bd4a04` has the [extension of leases](leases-under-overload.md) and the [cheaper queue of handshakes](handshake-collapse.md#waiting-connections). The generator does not use the packages, and repeats no renewal.
600,000 workers on a quiet 32-core machine, alternately. The runs of `51bd4a04` last 35 s, which outlasts an extended lease, and the others 20 s.

| Fault | Build | Steal | Hosts' reconnections | Leases lost | Renewals, p99 / max in s | Normal after |
|---|---|---|---|---|---|---|
| A replica dies | `afa18316` | 0.35 | | Unknown | | Stopped 60 s after its setup |
| | | 0.17 | 6,541 | 0 | 1.1 / 3.5 | 5 s |
| | | 0.03 | 5,469 | 0 | 1.2 / 3.0 | 4 s |
| | `51bd4a04` | 0.06 | 405 | 0 | 0.2 / 0.7 | At once |
| | | 0.05 | 7,514 | 0 | 1.4 / 4.3 | 5 s |
| | | 0.12 | 6,879 | 0 | 1.0 / 4.0 | 5 s |
| All restart | `51bd4a04` | 0.11 | 223,537 | 0 | 21.5 / 51.9 | **Not within 32 s** |
| The same with `--failover-timeout 0` | `51bd4a04` | 0.01 | 59,122 | 0 | 12.1 / 15.0 | 16 s, or 11 s after the first answers |

The deaths show no difference, because the base lost nothing either in the two runs that finished. After a restart no lease is lost, where earlier builds lost 92,000 or more.
**Recovery still misses its target of 5 s.** The last row shows what prevents it altogether: the generator takes a replica whose probe waits for 2 s for frozen, and moves all its hosts, [again and again](starved-proxy.md#the-loop).
In the row before it, renewals were still 25 s late at the end, so a longer run may lose leases.

**`TestKnownIssueRestartOfSaturatedReplicasEndsDirectSessions` still fails.** etcd's client gives up before its first handshake has finished, so no answer can help it. In the 12 s after the restart, a replica used nearly all of its 0.03 cores:
21 to 27% for consensus, 17% for the Go scheduler and its monitor, 14% for reserving its heap at the start, and 14 to 18% for the cryptography of handshakes. One run each:

| Variant | Sessions lost of 600 |
|---|---|
| `afa18316` | 411 |
| With the extension | 479 |
| And the cheaper queue | 385 |
| And no idle time after a throttled handshake | 290 |

The idle time was kept, because it [protects consensus](handshake-burst.md), and its removal does not come near the target.

## Not built

**TLS resumption.** A handshake costs a replica about 0.6 ms: 35% for the key exchange, 34% for the client's certificate, 11% for the signature and 8% for reading the files.
TLS 1.3 repeats the key exchange, so resumption would save under half. etcd's Go client keeps no sessions unless its application configures a cache, and the tickets' key would have to be replicated.

**Deferring expiry after a restart.** The packages and etcd's client give up on their own clocks, so it would keep the lease and not the job.

**Tests.** watch: `ReconnectingFleetWithinWatchLimitKeepsItsStreams`, `RequestsBeyondWatchLimitEndUnreadStreamsFirst`.
listener: `BurstLastsWhileHandshakesWait`. eventloop: `OnlyPollersLoseTheirPriorityWhileTheyShareCores`.
