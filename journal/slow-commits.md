# Log time and elections when commits are slow

## Problem

With a round trip of 520 ms, writes committed but no lease expired and no snapshot was sent. With a transfer every 50 ms no
lease expired either. And a stalled apply stage cost workers their leases, because log time ran on.

## Causes

| Rule | Broke at | Now |
|---|---|---|
| Log time needs a quorum's answer to a message *sent* within half an election timeout | 500 ms | Removed. The bound on unapplied log time already stops a cut-off leader |
| A peer is responsive by the same measure | 500 ms | Measured by the arrival of an answer to a newer message |
| The leader resigns by the same measure, over a whole timeout | 900 ms, or full socket buffers | Likewise. Found with real processes: 18 MB of puts at 520 ms timed out |
| Each PreVote retry draws a new nonce | **100 ms**: no election ever ended | The nonce and ballots last an election timeout |
| A campaign times out after 100 ms, doubled per failure, with 30% jitter | Split votes for over 30 s | At least two measured round trips, plus up to four |
| A dial times out after 500 ms | 500 ms | Attempts overlap, and each lasts 1.5 s |
| A new leader measures from its election | Terms under 100 ms had no tick | It measures from when it received the last entry, which is after that entry's stamp |

Only the first two and the last were in the report. The others appeared once a test also killed the leader or restarted a follower.

Three real replicas behind a TUN relay with a 520 ms round trip, one run: a 2 s lease was gone 3.5 s after its grant was sent; a
restarted follower was ready through a snapshot after 14 s; a failover took 5 s.

## A stalled apply stage

Log time stops while the unapplied entries span over half an election timeout, on the leader or on so many followers that no
majority remains. Followers send a flag, not their applied index: the index would be a round trip old, and halve the rate on a slow network.

Wrong first version: a leader whose apply stalled alone stopped all expiry while the followers acknowledged writes. The simulator's
new log time checker reported it within 400 seeds. Ignoring the leader's own stall would charge the renewals that proxies send to it.
It now stops log time, and hands over after an election timeout.

## Considered and not built

When every commit takes D, longer than half an election timeout, log time runs at about 0.6 s per D. An allowance that grows with
the observed latency would keep it at real time, but would end live leases exactly when an overload delays their renewals.
