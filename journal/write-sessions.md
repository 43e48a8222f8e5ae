# Exactly-once writes through a proxy

**Problem.** A proxy could not send a write twice, so a leader kill at peak failed 2,171 writes. A write that waited on a frozen
replica took its lock after the client had retried elsewhere and released it, 20 of 20 times.

**Decision.** The first proxy numbers its writes in a replicated session, and apply executes only the next number.
docs/proxy.md has the rules. The first simulation, which [another](proxy-simulation.md) has replaced, ran the production `Session` against two state machines: 10,000 seeds
(1.2 million writes) pass, and each of nine mutations fails within the default 300. The Raft core, the replica's batch handler
and the rack proxy are not in that simulation; `test/proxy` and the fault suite cover them with real processes.

## Options

These were decided by reasoning or by the simulation, not by timing both.

| Question | Rejected | Chosen |
|---|---|---|
| A replica or rack refuses a copy (token, quota, overload) | Answer with the refusal. It says nothing if an earlier copy ran, and it leaves a gap that blocks every other worker of the host | Propose the refusal under the write's number. Apply returns the stored outcome for a duplicate, and the refusal otherwise |
| A write whose token needs a barrier | Let later writes pass: each hits the gap and is sent again | Later numbered writes of that stream wait for the same barrier. A first version took one barrier per waiting write, so under steady load the queue would never have drained |
| Sessions per proxy | One per core, with no shared lock. A worker that reconnects can land on another core, and its old write could then pass its new one | One. Writes are an eighth of the requests |
| Outcomes | Rebuild them from the history. A failed compare leaves no history, and compaction removes the rest | Every replica builds the response, without its header. Outcomes are a cache outside the state hash, so their limits need no cluster version |
| Whose reads wait for a canceled write | That connection's. A client that reconnects to learn the outcome is missed | All linearizable reads of the proxy, for at most one write's latency |
| Who registers | The proxy's certificate. It may name no user | The credentials of the first write |
| No session available | Fail the write. One client could then fill the table and block new proxies | Send each write once, as before |
| A large response | Send it in the write stream, where it delays locks and needs its whole size in each proxy | The replica parks it under a ticket, and the proxy streams it in a call of its own |

## What went wrong

- The first version failed all pending writes when any repeated copy met an ended session. The simulation flagged an unknown outcome
  for a write that had started after its session ended. Each write now gets its own verdict: if its only copy was refused, its number was never reached, so it and all later writes start over.
- With writes on the leader and reads on a follower, a serializable read stopped seeing the client's own write. The differential
  test against etcd caught it. The proxy now repeats such a read with a barrier. Taking the barrier in advance would have blocked serializable reads without a quorum.
- A restored cluster assigns session IDs again, so the proxy took a late "unknown session" of the former session for one of the current session,
  and sent an executed write again. Copies are now matched by the secret too.
- Apply stored no outcome for a write that read over 64 keys, even if its response had 200 bytes, so `concurrency.Mutex` with 100 contenders failed in a failover.
  Keeping the views open would retain history until the proxy's next write. The outcome is now the position of each scan, and any replica evaluates them again.

## Naming a proxy across restarts

A registration ended the previous session of its name, and the name held the inode of the socket's directory or of the network namespace.
A replaced container had another name, so its predecessor's delayed write won. And any user who knew a name could end its session.

| Option | Why not |
|---|---|
| Name by boot ID and listen address alone | Two containers with one address would end each other's sessions for ever |
| A name in a file | A proxy has no disk, and a replaced container loses it |
| Sessions per registering user | A proxy registers as its first writer, who can be another user after the restart |
| **Chosen:** that address name, and a fence per user. Only the first session of a process raises it | A second container costs the first one registration |

The order across a restart now holds per user. Keeping it between users would be the same power as ending another user's session.
