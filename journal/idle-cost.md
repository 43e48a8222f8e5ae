# What an idle replica costs

## Problem

An idle replica of five used 7 to 13% of a core, depending on the VM's host that minute. A quota of 10% was used up before any request arrived ([direct-clients](direct-clients.md)).
Of about 2,000 wake-ups a second, 1,100 were the runtime's monitor thread. It takes the processor from a goroutine that has been in a system call for 10 ms, and then polls every 20 µs, about 60 times.

## Steps

Five idle replicas with three cores each and mutual TLS, 4 s of `schedstat`. One run per row, each including the rows above. The host's speed drifts between rows, so the wake-ups are the better measure.

| Change | % of a core | Wake-ups per second |
|---|---|---|
| Before | 7.1-7.8 | 1,870-2,140 |
| Below 0.3 of a core, the loops park in the Go scheduler, with a `timerfd` | 7.8-9.6 | 1,570-1,880 |
| Clocks are read by raw system calls; a received frame no longer interrupts its own loop; periodic tasks share ticks | 4.2-5.0 | 560-680 |
| Probes leave together; the consensus timer waits for the next probe; a read barrier every 300 ms instead of 100 | 3.7-4.5 | 410-540 |
| A pinned replica keeps all threads on one core while it parks (against 4.1-5.2 in that run) | 3.3-4.1 | 560-620 |

Parking alone gained nothing, which was the wrong guess: `unix.ClockGettime` is an ordinary system call, and each one woke the monitor thread from its deep sleep.

In one later run of all three, `5c152d4` used 9.3-10.6%, the start 11.1-12.7%, and the result 3.8-4.8%.
What remains is about 100 µs per wake-up with cold caches: 40% consensus and its messages, and 37% the scheduler.

## The cost at light load

Five replicas, direct, TLS and auth, on an otherwise idle machine; three alternating runs.

| | One client's `get`s per second | Replica cores at 675 requests/s |
|---|---|---|
| No parking | 3,020, 2,904, 3,087 | 1.28, 1.21, 1.08 |
| Parking | 2,703, 2,755, 2,884 | 1.00, 0.95, 0.81 |
| **Parking on one core** | 2,606, 3,098, 3,157 | 0.81, 0.81, 0.81 |

The failover gap is unchanged: p90 216 ms for a frozen leader and 281 ms for one that is cut off, in 20 trials each. One cut-off trial took 1,184 ms, and its cause was not found.
With a load average of 128 on the machine, the medians were 0.93 and 0.99 s, because a replica that stalls raises its silence timeout.

## Not kept

- **`GOMAXPROCS=1` while parking**: 2.6-2.8% and 260-310 wake-ups. A storm of TLS handshakes would queue the consensus loop, and the check that ends the mode, behind thousands of goroutines.
- **Fewer probes between followers**, which are three quarters of all probes. Not built: the failover gap depends on them.

`/metrics` made a TLS handshake with every peer. At one scrape a second that was 8.5% of a 4% quota, so it now reuses a healthy view for 10 s.
