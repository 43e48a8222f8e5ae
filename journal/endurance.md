# The endurance workload

[The runs at full size](where-the-time-goes.md) are recorded with the other loads between machines.

The target for a million workers is at most 5 bad seconds in 30 minutes of faults, and no lost lease or lock. No workload measured that:
the fault suite checks answers at a scale of 0.002, and `fleet` has no faults.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| The load | `fleet`, with its host count, workers per host and churn as parameters, and one hook | A copy, whose checks would drift |
| The second of a request | The one in which it was scheduled | The one in which it ended, which the timeline already had. Requests that wait 5 s for one replica would all count in one second |
| Several processes | Counts are summed per second, and then judged | Judging each process, where one failure among few requests is over 0.1% |
| Who injects | Each generator: its proxies and hosts. Process 0: the backup, and a request to whoever owns the replicas. That is `run-local`, over an inherited socket pair, or a local program of the operator | A second schedule in `run-local`, which does not know when setup ends. A listener on the replicas' machines |
| A fault that overruns | The next one waits, and the measurement is extended | Overlapping faults, which could remove a majority. Skipping one, which would flatter the result |
| The stalled disk | The leader's. Every replica has a loop file system, because any may lead by then | One loop file system and a transfer of leadership, which is another disturbance |
| The plot | 95 lines that write SVG | A plotting library and its fonts, for five polylines |

## What it does not model

- Lost hosts close their connections. A power loss would leave them open and silent in the rack proxies.
- Proxies restart with SIGTERM, not `--replace`. Hosts do not move back, so the proxy that restarted last then has none.
- A loop file system adds to the time of each sync.
- The proxies' CPU time is not reported, because the meter follows process IDs.

## First runs

`run-local --proxies 4 -- endurance --scale S --duration D --shards 2`: five replicas, four rack proxies and the generator on 6 cores, which builds and tests also used.
Each is a single run. No run had a violation or a lost lock.

| Workers | Duration | Bad seconds | Before a fault | Replicas | Proxies | Backup | Destroyed | Frozen | Disk | Hosts | Lost leases | `send_lag` p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 5,000 | 120 s | 1 | 0 | 0 | 1 | 0 | 0 | 0 | 0 | 0 | 0 | 4 ms |
| 20,000 | 120 s | 26 | 0 | 15 | 5 | 6 | 0 | 0 | 0 | 0 | 0 | 102 ms |
| 20,000 | 180 s | 53 | 5 | 0 | 3 | 0 | 9 | 15 | 21 | 0 | 0 | 96 ms |
| 50,000 | 180 s | 176 | 16 | 25 | 17 | 18 | 27 | 22 | 23 | 28 | 13 | 307 ms |

- A bad second counts for the latest fault, even long after that has ended. The two runs with 20,000 workers disagree on which faults have any, so they mostly measure the other load on the cores.
- Only the restart of the proxies had bad seconds in every run. Most of its errors were `call was not processed: the connection accepts no calls`, which the lean client does not repeat.
  The moved hosts' watches resumed with a p99 of 0.7 s at 5,000 workers, and of 2.6 to 3.4 s at 20,000.
- 50,000 workers overloaded the cores before the first fault. The 13 leases were lost 4 to 5 s after the restart of the proxies, although their renewals were due and queued on time. The cause was not investigated.

## The restart of a rack proxy

The runs below had seven cores of a busy machine: three for five replicas, and four for the generator and four rack proxies. Each is a single run.
With 40,000 workers, the restart failed 15,251 requests, 17,730 more were refused, and renewals took up to 6.3 s. It had three causes.

| Cause | Change |
|---|---|
| The generator counted a call that a `GOAWAY` had left unprocessed as failed, and closed a draining connection after 1 s, with its calls. gRPC's libraries do neither | It sends such a call again, and lets the server close the connection |
| The next proxy was stopped as soon as the previous one listened. All four restarted within 1.7 s, so a host moved up to four times, and each move canceled its renewals | The restart waits for `/readyz` |
| A proxy ended all its streams at once. Its 10,000 workers then created 40,000 watches on proxies that had their own load | It drains one connection after another, at 2,000 streams a second and within 15 s |

The last two probably ended the 13 leases, whose run was overloaded before the fault. That loss was not reproduced. The changes were not measured one by one.

The listener stays open during the drain, and `/readyz` fails. With a closed listener, a client that has no other proxy would be without one for up to 15 s, which exceeds its TTL.
A `GOAWAY` in two steps was rejected: it saves a retry that every library already makes, and does not spread the load.

| Workers | Build | Duration | Bad seconds | Errors | Lost leases | Start, s | Replica's RSS, MiB | Generator's RSS, MiB |
|---|---|---|---|---|---|---|---|---|
| 40,000 | Before | 120 s | 39 | 15,251 | 0 | 6.3 | 643 | 529 |
| 10,000 | After | 62 s | 0 | 0 | 0 | 0.8 | 330 | 378 |
| 20,000 | | 71 s | 3 | 0 | 0 | 2.1 | 450 | 425 |
| 40,000 | | 150 s | 4 | 0 | 0 | 5.6 | 669 | 515 |
| 40,000 | | 99 s | 36 | 0 | 0 | 7.3 | 549 | 528 |
| 80,000 | | 107 s | 96 | 326 | 0 | 11.2 | 767 | 887 |
| 40,000 | With the next section | 150 s | 3 | 0 | 0 | | 661 | 520 |

The first run had its data on a shared disk, and the others on a tmpfs. The one with 36 bad seconds had 0.9 cores of steal. 80,000 workers saturate the four cores before any fault.
The data grows with the workers, by 2 KB each. A replica takes about 6 KB per worker in all, and a generator 7 KB.

Before the change, some watches stayed 6 to 8 s behind for 25 s after the restart, although requests had recovered. That did not recur, also not when 7,500 workers moved at once.
Its cause is unknown, and a proxy that is killed or replaced still moves all its watches at once.

With all changes, 30 minutes with 20,000 workers on five cores had no bad second, no error and no lost lease or lock. The slowest request took about 0.2 s, and the largest replica 540 MiB.

## Large feeds moved with the reads

The first run with a million workers, on separate machines, had 22 bad seconds in the 48 before any fault. Each rack proxy changed its upstream every 5 to 10 s.
Its feed of about 12,000 subscriptions followed, at about 20 µs of a replica's pollers each. That delayed the target's probes, so that other proxies moved.

- **The feed has an upstream of its own** (`route/feed.go`). From 1,250 subscriptions on, it stays when the reads move. The earlier rule delayed the move of the reads instead, by the feed's size, and did not apply to rebalancing.
  The cost is that such a proxy's watches wait about 0.8 s for a frozen upstream, instead of 0.1 s. Feeds are not rebalanced, except away from the leader and from another zone.
- **A resumed feed verifies each token once,** instead of once per range. That verification was a fifth of a subscription's time in the profile.
- The first guess was that a proxy subscribes once per watcher. It already shared a subscription among the watchers of a range and a token.

That run also had `late_expiry` violations. Log time stops while apply lags, which a generator cannot see as long as writes are acknowledged. The check stays: it shows an overloaded apply stage.
