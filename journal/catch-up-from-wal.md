# A replica that was away

Between machines at `fleet --rate 7`, resident memory rose from 4.4 to 7.3 GiB over three leader failures of about 12 s each.

## Causes

1. **The log in memory covered about 12 s.** It held 128 MiB, and that load adds about 11 MB/s. A returning replica therefore received a snapshot beside its own state.
2. **The former store stayed reachable** through the executor's last transaction, until the next write. A heap profile after an installation showed it. Under load that is brief.
3. **The runtime returns freed memory slowly**, and stops at a tenth above the heap's goal. A replica now returns it a second after an installation.

## Options

| Design | Verdict |
|---|---|
| A longer log in memory | 30 s at `--rate 10` is about 500 MB on every replica, since any may become the leader. The 5 GiB have no room for it. Not built |
| Drop the old state before receiving | Serializable reads, watches and reads past their barrier would see an empty store, so each needs a gate. It saves no transfer. Not built |
| **Read the leader's WAL** | Its limit already allowed 512 MiB, which lay unused in the free list. It replaces the fourfold log during transfers, and the log in memory falls to 32 MiB |

Raft asks its driver for entries, as it does for snapshots, and a fifth stage reads about 512 KiB at a time. Only committed and saved entries are read, so no write replaces them meanwhile.
The messages are the usual appends, so a follower of `237f258` needs no change. Three details were not obvious:

- A former leader rejects the same position forever if its uncommitted entries lie below the log in memory. The leader rewinds to its commit index instead.
- Heartbeats must carry the position of the last entry sent, or a lost window is never noticed.
- The old window counted only entries in memory, so it opened again for a frozen follower as the log's base passed it. Now nothing more is sent.

## Result

Three replicas on three cores each of a busy machine, direct, with mutual TLS and auth, 2 GB and about 300,000 writes a second. The leader was frozen for 25 s. One run each:

    experiments/replica-absence/measure.py BENCH QUORATE OUTPUT leader:8:25 --topology direct --replicas 3 --server-cores 18-26 --client-cores 27-31 \
        -- fleet --client batch --scale 0.2 --data-scale 1 --rate 35 --read-factor 0.02 --duration 60s

| | `44dcf37` | `8a62380` |
|---|---|---|
| Snapshots installed | 1 | 0 |
| Peak resident MiB of that replica; of the others | 6,019; 4,245 | 3,799; 3,941 |
| Its disk writes in the 30 s after it returned, MiB | 2,400 | 950 |
| Time until they were back at the usual rate | Over 30 s | About 15 s |

The generator's own lag was 50 to 300 ms throughout, so these runs say nothing about latency.

A replica that is behind the WAL too, or whose leader has restarted since, still holds two states while it installs a snapshot.

## A limit that the first version broke

With retention, the directory reached 940 MiB against a limit of 704. A bulk load extends files to 48 MiB. They were then reused only up to 32 MiB, and the surplus files piled up in
the free list. A file is now filled again, and one free file is kept.

## A transfer that outlasted the WAL

Between machines at 300,000 writes a second, an erased replica's snapshot of 3.2 GB took over 70 s, because the leader's link was nearly full. The WAL covered 45 s, so no transfer could succeed.

| Design | Verdict |
|---|---|
| Always keep 16 times `--snapshot-log-size` | Every replica would hold 2 GiB that it rarely needs. Not built |
| Keep the follower's entries without a limit | A follower that responds but never catches up would fill the leader's disk. Not built |
| **Pin the follower's entries, up to 16 times the setting** | The pinned index follows its acknowledgments, so the WAL shrinks during the catch-up |

The case is reproduced in the simulator. It was not measured again between machines. On one machine, with a core per replica, an erased follower needed one snapshot
and 3.5 s beside 74,000 puts a second, and one snapshot and 8 s beside transactions of 81 MB/s (one run each).
