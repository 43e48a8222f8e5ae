# Deterministic simulator

The rules for old and empty disks had been checked only in a model without snapshots, membership, reads
or a real WAL. The simulator steps the production stages instead. Its author had not written Raft or the replica.

## Design

- **No search for linearizability.** Revisions order all changes, so each result is compared with one
  reference history. The lower bound is the last revision applied anywhere, which is stricter than the
  last one acknowledged.
- **Fault subsets.** Each seed enables and weights a few kinds of fault. Some faults are triggered by
  vote and snapshot messages, whose windows are too brief to hit by chance.
- **Cost.** File contents as plain byte slices made up half of the allocated bytes. Immutable shared
  sectors, with zero sectors omitted, and a fixed heap limit took a seed from about 35 ms to 25-30 ms of CPU.
  These were single runs on a shared machine, and the two changes were not measured separately.

## Bugs found

Seed numbers belong to the code of that moment and no longer reproduce.

| Found after | Kind | Bug | Fix |
|---|---|---|---|
| 200 seeds | Deadlock | A voter was added, and all machines lost power before it started. The unanimous election needed its vote, and it could not join without a leader | Members join as learners. The leader promotes a requested voter once it has caught up |
| 1,300 seeds | Data loss | A WAL file is recycled by two renames. A crash kept only the second, so the file had two segment names, and releasing the old one overwrote live batches | Sync the directory between the renames |
| 5,000 seeds | Livelock | The winner of a unanimous election resigned after one timeout, because its voters were unverified until they had caught up. Each new term aborted their snapshots, so any transfer over 1 s would never end | Those voters count for staying in office, and for nothing else |
| Review; then 200 seeds | Data loss | A disk was rolled back and verified again at a low sequence. Another old copy with a higher sequence then satisfied the witness | A new disk ID at every unverified start, and an empty batch at every start |
| 55,000 seeds | Data loss | In a promotion from two voters to three, a follower and the new voter committed without the leader's disk. The follower's disk was damaged, and the two former voters elected unanimously | A voter that makes the count odd counts only after its promotion commits |
| Analysis of the previous one | Data loss | Three voters grow to five while one of the three is down. The other two lose their disks, and the original three elect | A promotion to an odd count needs every voter to have the current membership |
| 1 in 125,000 seeds | Data loss | The process died between a sync and the witness update. After the restart it acknowledged that batch without another write, so the witness verified an older copy | Update the witness at start |
| 1 in 1,000,000 seeds | Refused start | A damaged member that had joined a cluster with one voter was taken for a single replica | Refuse only if the one voter is this member |

The counting rule has the cost that joint consensus has: until the promotion is known to be committed,
progress needs a majority of the former voters.

The rollback bug passed 6,000 seeds although they contained the fault. Losing a write also takes a
laggard and a dead leader at the same moment. An invariant on the cause (a replica that starts verified
has what it acknowledged) failed within 200 seeds, and later found the missing witness update too.

## Failures that were not bugs

- **Members without a log.** In a new cluster, one wiped disk plus a member that never received the first
  entry is a majority of empty disks. It cannot be distinguished from a real loss, so the cluster waits
  for the operator, as designed. The fault injector now avoids this state.
- **Overload.** Four seeds in 60,000 combined a flow-control window of 1,000 bytes with syncs of up to
  200 ms, and missed the recovery timeout. The one that was traced was still making progress. Slow syncs and reordering now end with the other faults.
- **A stale voter count** in the minority checker, when only the removed member had applied its removal.

One limit has no fix: if all voters of an earlier membership return with disks of that time, nothing
tells them that they were replaced.

## Random seeds against schedules

5,000 random seeds alone caught 24 of 38 mutations. One miss was in code that the simulator does not run.
The others need several rare events in order, such as Figure 8 of the Raft paper, a delayed vote request
to a wiped voter, or a forgotten lease promise. So the scripted schedules are not redundant, and a clean
random run says little about such orders. Every mutation is caught by the test that it names.

The final run, seeds 0 to 1,499,999, took 4 minutes on 192 cores and had no violation.

## Queries and slow saves

A lease query crashed a replica after a large delete and a compaction, and the simulator could not have found it. It read the store directly, its data never filled a slab,
and its hash after every step completed each pending delete. Queries and saves now run as coroutines between the steps, and one seed in 32 uses slabs of 1 KiB.
One seed in 8 made the 2,000 seeds take about a third more CPU time. Writing the checker showed a second fault: the list of leased keys took a large lease's keys at a later revision than their values.
One of 20,000 further seeds found a third. A disk error during an interrupted save counted as the interruption, and the replica then stopped with a misleading error.

## Liveness reports beyond the first 2,000 seeds

14,200 seeds with the [streamed replay](restart-memory.md) forced at every start gave no safety violation, and three of liveness. Their causes are in the simulator's model, which is unchanged, so a long run can report them.
Since appends carry the log time, the first two seeds pass without a fix, as do all seeds below 10,000. Their expected-failure test was therefore removed.

| Seed | Also without that replay | Cause |
|---|---|---|
| 6291 | Yes | A member starts 14 s after the faults have ended, and catches up through a window of 1,000 bytes, at 27 entries a second: each window waits for a sync of up to 200 ms. All serve after 35 s, and the limit is 30 |
| 7948 | Yes | The frames that a link of 5,000 bytes a second had queued keep their delivery times, until 27 s after the faults. All serve after 36 s |
| 6598 | No | A leader stops with only its first entry saved, and another of the three voters then returns to an empty disk. The cluster waits for the operator, as with any majority of empty disks, but the fault model counts that entry as a saved log |

Neither of the first two has a cause that real processes share. A replica's window is at least 1 MiB, and exceeding it would lift the bound on a follower's memory.
In seed 7948 the leader has restarted, and its appends wait behind the frames of its former process, which a new TCP connection does not. The seed passes if a start resets that order.

Seed 200001201 still fails as 6291 did, with a window of 1,000 bytes and syncs of up to 100 ms: `TestKnownIssueMemberWithSmallWindowCatchesUpLate`.

**Failed attempt.** A follower measures the leader's queue only from the first append of a term. Measuring from the first heartbeat did not help seed 7948:
two of the four followers are unverified, so no majority can replace that leader.
