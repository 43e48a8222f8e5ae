# Cluster identity, removal and restore

## Problem

One `serve` command must start a new cluster, join one, and restart a wiped member. A "new or existing" flag is set
wrongly exactly when a disk was lost.

## Discovery

An empty replica finds itself in the membership that its peers report, and forms a cluster only if every seed is empty
and has the same list. It listens for 300 ms first, so that a member that was added later can dial in even when all the
original seeds were wiped.

**Matching by name was dropped.** The first version adopted a member by name or by peer address. An operator who
started a replacement machine before running `member replace` then got a second process with the old member's ID. If the
old machine was only partitioned, both could vote. Probing the old address does not help, for the same reason. Only the
address matches now, and `member update` is the operator's statement that a member has moved.

**The newest membership of any peer was not enough.** If the only peers that answered had missed the removal of a member and the
addition of another at its address, the replica took the removed ID for good. A unanimous election then waited for ever for the real one.

| Option | Why not |
|---|---|
| Wait for a majority of answers | After a power loss none of them need know that the change has committed |
| Keep the identity provisional, and restart with another if a peer objects | A stored flag, an order of memberships and a restart of the process's services |
| **Adopt only after a peer's read barrier, or when a peer would win a unanimous election with this vote** | Chosen. An empty replica is verified in one of these two ways anyway, so it loses nothing by waiting |

The second condition uses the candidate's latest membership, as the election does. The committed one could include a dead member whose removal
nobody knows to have committed. The cost: a replica that lost only its identity file, and has a valid witness, waits like an empty one.

**A cluster ID derived from the seed list was dropped.** It let every seed form the cluster without a message. But a cluster
that was wiped and started with the same flags kept its ID, so it accepted a disk of its predecessor, whose entries have the same
terms and indexes but other content, and a proxy saw the replacement only if the revision fell. Hashing a nonce from each seed
splits the cluster if one restarts at the wrong moment. Now only the first seed draws the IDs, and the others join as after a wipe.
The cost: a cluster in which every identity file is lost needs a restore from a data directory.

## Replicas that are erased in turn

Five machines were each stopped, erased and restarted without a barrier, and the cluster never became ready. The logs were lost, but one schedule
gives that result with real processes: the first replicas adopt the identity and the floor of one that still runs, which is erased before it has sent an entry.
They then wait for entries that no disk holds, and the last one waits for their quorum. That wait protects nothing, since erasing all five at once forms a new cluster.

| Option | Why not |
|---|---|
| Adopt only from a cluster that can elect a leader | The first replica still adopts from an intact quorum, and 2 GB take 20 s to arrive |
| Lower the floor and keep the cluster ID | The new cluster would accept a disk of the former one |
| Leave whenever every log is empty | Five logs that damage has emptied would silently become an empty cluster |
| **Leave if every member answers, started without data files, and has no entry** | Chosen. The replica removes its identity and discovers again, which equals an erasure a moment later |

A replica that has copied any entry may hold the only copy, so the cluster then waits. So it does for one that restarted after it adopted, because it cannot tell its empty log from a lost one.
Each of these waits names `quorate snapshot restore` and the way to an empty cluster. A replica in discovery used to say only "waiting for an election".

## Telling a member that it was removed

A replica cannot tell a removed member from one that was added after its own membership went stale.

| Option | Why not |
|---|---|
| Refuse unknown members | A stale voter would ignore the new member whose vote it needs |
| Replicate the removed IDs | Grows for ever, and changes the snapshot format |
| Compare membership indexes | A wiped member replays old memberships, so it needs a second, stored index |
| **Accept the peer, take a read barrier, and only then look at the membership** | Chosen. A peer has an identity only after its addition committed, so absence after a barrier proves removal |

## The revision after a restore

| Option | Why not |
|---|---|
| The backup's revision plus a constant | Restoring the same file twice repeats every token |
| Plus a random amount | The second restore is lower than the first half of the time |
| Plus the Unix time | Restoring an older file after a chain of restores goes backwards |
| The Unix time in microseconds | Chosen first, because it fits in 53 bits. That was the wrong bound: Lua's cjson prints 14 digits, and a watch from `1.7994001910711e+15` skipped three of four events |
| 100,000 per second since 2026 | 14 digits for 31 years, but a cluster can make 850,000 changes a second, so a second restore could repeat tokens |
| The backup's revision plus its age in microseconds | Restoring a newer file after an older one goes backwards |
| **Microseconds since 2026** | Chosen. It has 14 digits until March 2029. It needs a correct clock, so an implausible one is refused |

Earlier releases cannot read data of cluster version 3, so only that data is certain not to have been restored at the Unix time. Older data keeps the former rule.
The gateway refuses a rounded revision or ID, so a longer revision costs such a client an error and no event.

This is the only use of wall time, and it is in an offline command.

## What the tests found

- Removing a live voter right after another was killed lost the quorum: the leader still counted the dead one as
  responsive. It now stops at the transport's down report. That left half an election timeout for a frozen or cut-off
  voter, so a request now names a log index newer than itself, and only voters that have saved it count. Holding the proposal
  on the leader until a fresh round ends would have blocked the proposer's later writes; the proposer retries instead.
- A restore worked with small backups and never finished with 2 GB. The only member with data won, lost office after one
  election timeout because its voters were still unverified, and restarted both transfers in each new term. The
  simulator found the same livelock. The voters of a unanimous election now count toward CheckQuorum.
