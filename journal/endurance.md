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
