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

## Without a reboot

The first version declared one case unsurvivable: all voters of an earlier membership return with empty or old disks and hear from no current member.
The argument forgot tmpfs. Two founders of a cluster that had grown to five were erased while the other three were down, and formed a new, empty cluster,
although both machines still had their witnesses. The floor and the voters are now recorded beside the witness, before any message that follows a change of them.

- An old disk starts with the recorded floor. One machine that has not rebooted is enough, because a revival needs every vote.
- An empty replica forms a new cluster only if every recorded voter answers and is empty. The record applies only under the same `--cluster`,
  so a smaller cluster in the same directories does not wait for a larger predecessor. The message names the file whose removal ends the wait.
  That exception was [narrowed later](retired-machines-form-cluster.md).

## What no protocol survives

Let M be an earlier membership. In execution 1, the cluster loses power while M is current, and at most a minority of M's disks are lost. In execution 2, the cluster
goes on to other voters; later all machines of M reboot with the same disk contents as in execution 1, and the messages of all current members are delayed.
M's replicas have the same flags, disks, empty tmpfs and received messages in both. They must elect in execution 1, so they do in execution 2.
If all disks are empty, execution 1 is the first start. No wait separates the two, since execution 2 can delay the messages for longer. The hold of 1 s only gives
a reachable member ten redials.

## A floor commits without a term

A floor names the term in which its entry was created, not the later one in which it may have committed. A follower of term 1 could thus commit an entry, and then
panic on the delayed append of a leader of term 2 that lacked it. An append that began after the conflict was even accepted.

| Option | Verdict |
|---|---|
| Add the committing term to the floor | Floors of released peers, of discovery and on disk lack it. Not built |
| Let the floor count a promoted voter without committing | The follower would overwrite an entry that it knows to be committed. Not built |
| Ignore every append that conflicts with a committed entry | That hides a real divergence. Not built |
| **Ignore an append that conflicts at or below the floor** | Chosen. Above the floor it still panics |

The search needs six steps for this, of five nodes. It now finds it after two, from three voters and a learner, through a check on each state with conflicting logs:
the loser wins the next term, all floors are announced, and the delayed messages arrive. The check missed the bug twice. A fresh heartbeat instead of the delayed append is
acknowledged falsely but does not panic. And messages to disconnected nodes had been dropped when they were sent.
