# Continuous backup and the standby

## Problem

The only backup was an hourly file, and at the rate of `fleet` the history holds five minutes. The targets, with 2 GB:
at most 2 s of acknowledged writes lost with all replicas, a standby that serves within 10 s, and under 10% on the p99.

## Decisions

Only the chosen options were built. The others were rejected by reasoning, so they have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| What to archive | Raft entries. One replayer then gives keys, leases, auth, queues and the reason for each end of a lock | Watch events: they lack leases, users and causes |
| How a replica serves them | A goroutine polls every 50 ms, copies up to 1,024 entries under the consensus mutex, and reads the WAL for older ones | A learner, which counts toward the members and blocks finalization; a subscriber, which apply would have to wake |
| A replica without a quorum | Each round takes a read barrier, so its stream ends, and the lag rises | Heartbeats: a cut-off replica would look current |
| Two archivers | A segment is named by its first index and created only if absent. The loser continues from the winner's. A start verifies that the store refuses a second creation | A lease: a paused archiver outlives it, and the cluster that holds it may be gone |
| A missing last segment | `head.json` holds a lower bound of the end | Listing alone cannot notice it |
| A missing `head.json` | An error, because the archiver creates it before the first segment | Taking it for a new archive, as at first: a restore then silently lost the segments that had gone with it. An older copy of the head still hides their loss |
| A gap | A segment without entries. The log continues at once, and a base follows beside it | Base first: if its upload outlasts the WAL, the archiver never catches up |
| Times | The archiver's clock, minus the log time since the entry. [Bounds from read barriers](archive-time-bounds.md) have replaced that | The time of arrival, which is wrong by the whole downtime of an archiver |
| Promotion | A Unix socket in the data directory, as for `trust-disk` | An RPC, which needs auth before the cluster exists |

**Secrets.** A backup omits the signing key, the write sessions and the lock calls. Replay needs the last two: without a session, each write of a proxy would be refused.
So a base holds them, and the log has their secrets anyway. The signing key, which gives root, stays out: the replica replaces it in the base and in the entry that set it.
That costs a decompression and a search of each entry, only with auth.

We first assumed that those secrets could only make calls fail. Both could do more:

| Secret | What the reader of an archive could do | Fix |
|---|---|---|
| Of lock calls | Send `Leave` for a call that had succeeded, which deletes a holder's key | The log and the state have only its hash |
| Of a session | Grant a lease, which needs no permission, under a proxy's next number. The proxy's write then got that stored success, and never ran | A stored success names its user, and another user's write gets an unknown outcome. That left the failures, so the log now has [only a hash](archived-secrets.md) |

**Fencing the former site** is not built. A site that is cut off keeps granting locks beside a promoted standby (`TestKnownIssueCutOffSiteGrantsLocksBesidePromotedStandby`).

| Option | Why not |
|---|---|
| The cluster serves only while it renews a lease in the archive's store | It is the only sound one, but an outage of the store or the archiver would stop a healthy cluster |
| The promotion marks the archive, and the former archiver stops its cluster | It acts only after the partition has healed, and gives the backup role and the bucket the power to stop a cluster. A drill would do so too |
| A client that has seen the descendant tells the former cluster | It acts as late, and a client's claim must never stop a cluster |

**The owner after a transfer.** A transfer keeps the key's value, so the history named the former owner for the new lease. Apply cannot replace it, because the value of an election is the application's.
The history now shows it as inherited until the holder writes another, and `lock --adopt` writes its own, on the first key of a group.

**Verification** compares the replayed state with the hashes that the replicas log every 5 s. With auth the hash covers the signing key.
It then differs by a constant per auth version, which the first checkpoint gives, so only the later ones are verified.

**An exact revision.** One entry can hold many commands and expiries, so the replayer stops after any of them. It cannot stop before the grants that a command causes, but a restore ends those.

## Wrong guesses

- **Proxies would follow a standby by the existing rule.** It needs most of `--endpoints` to lead to the new cluster, and a list of both sites gives half at best.
  Weakening it would let one restored copy attract proxies. `--standby-endpoints` names the successor instead, and keeps its closed ports out of the routing.
- **A base names its cluster.** Images of cluster version 4 do not, so the archive of an unfinalized upgrade failed its verification. The object's name now has the ID.
- **A standby that cannot follow need not read the head.** It then missed that the former cluster still ran.
- **The restore delay is free.** Two scans of 8 million keys took 1.5 s of the 3.9 s until the state was written, on three shared cores. They now run only if a lease could prolong the delay.

## Results

`journal/experiments/disaster_recovery.py --seconds 10`, three runs on an otherwise idle machine with 32 cores. Five replicas have three cores each, under direct `fleet` at 344,000 requests/s
with 8.1 million keys and 2.2 GB. The archive is on a tmpfs. The replicas and the archiver are killed together, and the command follows 3 s later. The new cluster has three members with five cores each.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Order | without, with | with, without | without, with |
| Read p99 without / with the archiver, ms | 8.8 / 4.2 | 2.9 / 2.8 | 3.4 / 3.0 |
| Write p99 | 10.9 / 5.7 | 3.4 / 3.4 | 10.6 / 4.3 |
| Watch p99 | 44.5 / 34.3 | 32.8 / 33.0 | 41.5 / 33.8 |
| Base, s | 7.0 | 4.0 | 3.9 |
| Writes lost, s | 0.22 | 0.47 | 0.45 |
| Promotion: written, loaded, serving, s | 1.6, 3.8, 6.4 | 1.8, 3.9, 6.8 | 1.8, 4.0, 6.8 |

- The archiver is no gain. Runs 1 and 3 measured "without" right after the load, and the noise exceeds 10%. Run 2 differs by at most 4%. The p99 during a base was not measured.
- The log takes 2.5 MB/s, and the archiver under a tenth of a core.
- The loss depends on the phase of the 1 s interval, and its bound is that interval plus an upload.
- A command right after the loss waits up to 3 s more for a quiet archive.
- The promotion writes the state, loads it and sends it to the other members, in turn. With all three members on three shared cores it took 14 and 16 s, before the scans were removed, and a slow disk or link adds more.
  The next steps would be to save the standby's chunks in advance, and to make every member a standby.

With all packets of the first site dropped, an almost empty standby was promoted after 4.2 s. A host proxy behind a rack proxy served from it at 6.9 s. The former holder of a lock stopped by itself, and the next got it at 36.5 s.
