# The batch protocol and routing

**Problem.** A stream per request cost the replicas 8.5 µs and about 270 B per request, each proxy used one replica for everything,
and five 8-core replicas saturated near `--rate 6` with half of their cores idle.

**Roofline at `--rate 10`** (estimates). Each of four followers answers 750,000 reads/s of about 110 B: 83 MB/s of a 250 MB/s link. The leader
sends four copies of 45 MB/s of log, which needs compression. Apply has 2.3 µs for each of 440,000 commands a second. A link carries about
40,000 packets/s, so a follower needs at least 40 reads per packet to stay at half of that.

**Decision.** One stream per poller for reads and renewals, and one per proxy for writes. [write-sessions](write-sessions.md) covers the writes,
and [topologies](topologies.md) has the runs. Figures below are single runs between machines unless stated.

## Each change's gain

| Change | Before | After |
|---|---|---|
| Batches alone, `--rate 1` (80 proxies of one core, then 20 of four) | Read p50 20 ms, 26 µs per request | 29 ms, 30 µs: **no gain** |
| Four messages per measured latency, `--rate 4` | 40,000-67,000 packets/s at a replica; read p50 27 ms | 11,000-19,000; 17 ms |
| Two messages per latency, in Raft too; `--rate 1`, two pairs | Lock p50 18.0, 16.1 ms | 17.9, 13.2: within the noise, not kept |
| Reads pass an upstream that is twice as slow as another, `--rate 4` | Read p99 39 ms | 44: **no gain shown**. Kept for a frozen replica, where it was not measured alone |
| Arriving responses clear the suspicion of a late probe; 30 Mbit/s, one machine, 150 host proxies | 42 leases lost in 30 s (plaintext) | None (TLS); but the queue grew to 16 s |
| Counting clients over four times the queue's delay; the same setup | Read p50 3.6 s and growing | 1.4 s and level; p99 7.4 s |

The wrong guess was that a batch which leaves at the end of each poll grows with the load. Proxies with spare cores poll often, so a message held
two requests, and the replicas' packet rate was the same at every load. Only a limit on messages made batches.

## Options that lost, by reasoning

| Option | Why not |
|---|---|
| Each poller spreads its reads over all followers | Four times the packets for the same requests |
| The replica dictates the message interval | On loopback it would add milliseconds that the latency does not justify |
| Hedged reads | They add load exactly when replicas are slow |
| Evaluating equal reads of a batch once | Each reader needs its own authorization, which cost more than the lookup in the profile |
| Falling back to a stream per request on an old replica | A second forwarding path. The proxy names the upgrade order instead |
| Forwarding a host's probes through its rack | One frozen replica would move every host of that rack |

## Renewals left on a frozen upstream

A follower that continued after 12 s proposed the renewals in its sockets, and dead workers' leases lived another TTL. Treating the stream's
end as a cancellation fixed the test but not the cluster: under load that end waits behind flow control. Counting the socket's end of file was not enough
either, probably because it waits behind unsent bytes too. The proxy now resets the connection.

## Prefetching callers

With a user per host, each read followed four cold pointers: the caller, its resolution, the user and its permissions. That was a third of the time after the barrier.
Prefetching them level by level for 64 reads took that phase from 3.2-3.8 s of CPU to 2.4-2.9 s, and a replica from 3.2-3.3 µs per request to 2.9-3.1
(one replica, `fleet --client batch --read-factor 3`, 200 MB, mutual TLS and auth, three alternating runs).
