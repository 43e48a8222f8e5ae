# One witness per member

## Problem

The witness was named after the absolute path of the data directory. A replica that ran once through a symlink
therefore had a second witness, and the first stayed valid for the disk as it was before that run. After that older
copy was restored, it and a lagging replica elected a leader, and an acknowledged write was gone.

The general case is a run of the member that its witness does not see: another path, another `--witness-dir` or user,
another data directory. A second case is a witness that is rolled back together with the data.

## Options

| Option | Result |
|---|---|
| Resolve symlinks | Leaves bind mounts, renames and copies |
| Name the witness after the member ID | Covers every path, but not a second witness directory. `237f258` would not find it, so an upgrade or a rollback with one member down would stop the cluster, and each release would leave the other a stale witness |
| Bind it to a file's change time | Detects every file copy, but a recursive `chown` at each start, as Kubernetes' `fsGroup` does, would invalidate it too |
| Bind it to the mount ID | A container gets a new mount at each start, and `zfs rollback` keeps the mount |
| Let it expire | A longer stop would cost the witness, and every new run would have to wait for that time |
| Keep the file, and add a pointer and a binding (chosen) | See below |

The data directory holds a pointer file with the witness's path. The witness directory holds a binding, named after the
member, with the witness's name and the pointer file's inode number and birth time. A start that finds any mismatch removes
the witness, removes the binding in the directory that the pointer names and in the default one, and writes both files anew.
A file copy has another inode, and a volume snapshot has the earlier run's pointer, so neither matches. An ordinary restart
writes neither file, so a crash during the start cannot cost the witness.

A volume snapshot keeps inodes, so a witness on a disk can be rolled back with the data. The witness directory must
now be on tmpfs. The test harness and `quorate dev` had both kept it beside the data.

## A second machine

A member runs on machine A, then on machine B, and then again on A, which has not rebooted, with the files that it left there.
B cannot reach A's tmpfs. Containers with separate tmpfs mounts are such machines.

This was first declared undetectable, because a replica that was down throughout could not know of B. That was wrong, and an audit
lost a write with it. B has no witness, so it counts only after a majority without it, or every voter, has verified it. Every later quorum
with A holds one of those. They now save an *admission* for the member beside the floor, and A gives up its witness when it hears of one that it lacks.

| Choice | Alternative, and why not |
|---|---|
| A compares its saved admissions | Comparing its log with the admission's index passes again after a partial catch-up and a restart |
| Messages carry the list | Naming the member in the entry needs the list in snapshots too, which changes a format |
| A candidate records unverified voters before the vote | In the term's first entry, a voter that never receives that entry elects A |

The first version protected only votes and commits. A review found that A could still confirm a deposed leader's read before the list reached it.
A leader now counts a new incarnation only from a round that carried the list, and a follower's term query carries the voter's admission.

An admission that the member never heard of, such as one of a failed campaign, can cost it a valid witness at its next start. That is as safe
as a reboot, but one simulator seed in 40,000 lost its quorum by it, so replicas also exchange their lists twice per election timeout.

`trust-disk` on B involved no peer, and a leader of `237f258` records no admission, so A could return unnoticed at any later time. Each member now also
counts its own verifications in its admission. `TestWitnessThatMissedTrustedRunIsRevoked` elects a lagging replica without that count.

**What no protocol survives.** Take voters M, n2 and n3. In execution 1, M stops on A, n2 dies, and M restarts on A. In execution 2, M runs on B in between and commits with n2, while n3
either is down, with `trust-disk` verifying B, or runs `237f258` and lags. A and n3 have the same disks and witnesses in both, apart from an empty entry that a leader of `237f258`
also appends to advance log time. Execution 1 is a process restart with one member down, so they must elect, and then they do in execution 2.
A has returned with an old disk together with its witness, and nothing that it can reach knows more: this is the VM snapshot with memory.
Refusing `trust-disk` on another machine would remove the only way to recover from a moved volume with a voter down, and distrusting witnesses beside `237f258` would stop a rolling upgrade with a voter down.

## trust-disk

It derived the witness's path from its own flags, and wrote a file that nobody read if they differed from the replica's.
It now follows the pointer file, and refuses another user. For a running replica, a request file in the data directory was
rejected: a volume snapshot taken during the recovery would hold the request, and trust the disk again after a rollback.
The replica listens on a Unix socket beside its witness instead.
