# The endurance workload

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
