# The floor: recovery that no earlier membership misleads

## Problem

Three voters shrank to {n1, n2} and grew to five. n1 and n2 were erased, and the leader died while they caught up. Their logs
ended in the membership {n1, n2}, so they elected one of themselves "unanimously", served an old value, and told the three intact
voters that they were removed. The simulator had excluded lost disks that make up an earlier membership as unsurvivable. That holds
only if they never hear from a current member, and these two had just heard from the leader.

The same kind has three more forms, each now a schedule: a WAL that damage cuts back to an earlier membership; old disks of that
time beside reachable current members; and a candidate that missed its removal, with erased voters.

## Options

| Option | Why not |
|---|---|
| Send an erased replica a snapshot, never entries | Does nothing for damaged or old disks, and needs a leader of the new release |
| Save the leader's commit index in the WAL's commit field | No format change, but damage that shortens the log lowers it too, and it has no term |
| Keep the membership from discovery until the log passes it | An old disk does no discovery |
| **A floor: the position of the newest committed change, in every message and in a file of its own** | Chosen |

## Details

**No new version.** Only an append response uses the numbers for the match index and the promise. The other messages carry the
floor there, and `237f258` ignores it, the message that a new connection gets, and the file. Behind a leader of that release, the floor
is its commit index. So each upgraded replica is protected before the upgrade is finalized.

**A race with the current members.** Old disks of {n1, n2} elected within 100 ms, possibly before any current member had redialed.
Every start now holds its vote for 1 s. A full power loss costs that second.

**The same hold closes a stale read.** Sole voters and unverified replicas skipped it, on the argument that a unanimous election
includes the lease's holder. A leader that is removing itself is no voter, and has a lease. The report named a restart of a sole
voter; a reboot of both remaining voters of three failed as well.

**A promotion that was forgotten.** A voter that makes the count odd counts once its promotion is known to be committed. The commit
index was saved only with other changes, so an idle cluster forgot it in a crash. Raising the floor now forces a write, and a
candidate learns the commit from any voter's floor. `member promote` commits one more entry before it returns, so that a majority has saved the
fact. If the leader and another voter die before that, the rest need a majority of the former voters, and say so.

**Removal notices** carry the sender's applied index. A replica believes one only if that is above its own and reaches its floor.

## What remains

Voters of an earlier membership that all return with empty disks or disks of that time, and hear from no current member for a second,
are in exactly the state of a cluster that lost power at that time. Any protocol that recovers from that also elects here.
