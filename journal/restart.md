# Restart under load

A follower with 2 GB that was killed under `fleet` at scale 1 took 14 to 24 s to serve a linearizable read again. The target is 10 s.
The machine is a 32-core AMD EPYC VM with five replicas on three cores each and one disk. Steal was below 0.2 core unless stated.

## Where the time went

`perf` on the replica's three cores showed that the guesses about clients and flow control were wrong. The pollers used 1% of a core, because the
clients had moved elsewhere, and catch-up kept apply busy. One core replayed the bulk load for 13 s, while another was idle. The snapshot on
disk was the one from the load's first 200 MB: saving it took 20 s, and the next one 65 s.

| Phase | Floor for 2 GB | Reason |
|---|---|---|
| Page faults for 3.2 GB | 0.1 s, or 2.2 s | The hypervisor takes free memory back within about 2 s. Three cores then fault 1.5 GB/s instead of 30 GB/s |
| Reading and checksumming the snapshot | 0.6 s | 3.5 GB/s |
| Building the indexes | About 0.6 s, estimated | Four passes with one overlapped cache or TLB miss per key |
| Replay and catch-up | 1 to 2 s | One core applies `fleet` 15 to 25 times as fast as it arrives; the log holds 20 to 40 s of it |

A restart within 2 s of the kill often gets its old pages back, which explains much of the spread between runs.

## Pacing by replay time

A restart replays the log since the saved snapshot's capture, so the schedule of a save now uses that quantity. The state machine estimates 1 µs per command and per
operation of a transaction, and 0.5 ns per byte. For 11 s of `fleet` it estimated 0.67 s, and the replay took 0.38 to 0.56 s. A save must end before the estimate has grown by 0.75 s.
A bulk load thus gets a snapshot every 2 s, and ends with about 200 MB unsaved instead of 1.8 GB. File removals count as work in the same schedule.
A restarted replica also no longer saves the snapshot that it has just loaded a second time.

The first version applied that rule to every load, and saved the last 200 MB at 18 MB/s. On another host all five WALs then stalled for 5 to 9 ms several times a second.
A block trace on this machine did not reproduce it: a 64 KiB snapshot write took 67 µs, all of them took 5% of the device's time, and the longest stall was 2.9 ms.
A load that needs less than 32 MiB/s now gets the background rate of 8 MiB/s anyway. That doubles the last save to 21 s; its effect on the other host is not measured here.
In the first 16 s after the load, each second's write p99 was 2.4 to 8.0 ms, at most 3.3 ms above its read p99 (one run).

## Indexing

`Restore` cost 1 µs per key. Key IDs were assigned by hash shard, so the passes in ID order touched a new 4 KiB page for each record. These changes were measured only together:

- The first pass, which streams through the slabs, also hashes the values and checks the revision order. Only replaced values are hashed again.
- The keys are distributed to buckets in event order, which is slab order.
- Shards find their events with `bytes.IndexByte` in one byte per event, and their tables start at their final size.
- Buckets grow in fixed batches, and are sorted by radix.

For 8 million keys, the CPU time fell from 8.5-9.5 s to 5.1-7.7 s on a busy machine, and the allocation from 965 to 733 MB. With two prefetched cache lines per record header,
an idle machine took 3.5-4.2 s of CPU, or 1.3-1.5 s on three cores. That is twice the estimated floor.

## Prefaulting

The manifest gives the snapshot's size, so all cores start to fault that memory, and half as much again, before it is read. The cost is 190 MB more resident memory after the start.

One idle replica, from its start until its client port opens; three alternating runs, in seconds. The second row includes the wider tree leaves.

| Variant | 3 s after the kill | At once |
|---|---|---|
| Before | 8.2, 5.7, 6.4 | 5.3, 5.1, 5.8 |
| Indexing | 4.0, 3.6, 3.9 | 2.8, 2.6, 2.7 |
| **Indexing and prefaulting** | 3.6, 3.2, 3.7 | 2.5, 2.3, 2.4 |

## Under load

Seconds until a linearizable read. Each run kills three followers in turn, at the given times after the load. The third stays down for 4 s, which is not counted.
The old and final runs were interleaved, but not strictly alternated.

| Variant | At 1 s | At 12-30 s | At 44 s, after 4 s down |
|---|---|---|---|
| Before | 17.8, 16.5, 15.3 | 20.2, 13.5, 16.3 | 22.3, 15.1, 24.5 |
| Pacing (one run, steal unknown) | 5.1 | 9.3, 5.4 | |
| ... and indexing (the first run with 0.4 core of steal) | 4.9, 4.6 | 3.9, 5.4, 8.2 | 6.1 |
| ... and prefaulting | 5.9, 5.5 | 3.3, 4.1 | 6.9, 7.4 |
| **... and the background rate** | 4.3, 4.9, 4.3 | 4.0, 6.7, 4.8 | 3.7, 6.2, 6.0 |

Those runs have little history. With 1 GiB of it, from 9 million puts before the load, the snapshot has 2.8 GB and the process 4.1 GB. After 4 s down, a restart took
9.4, 9.0 and 9.8 s before the last change and **10.1 s twice** after it; one immediate restart took 6.9 s. Of 9.2 s, 3.1 s were page faults, 0.7 s reading, 2.8 s indexing and 2.4 s replay.

| Tried on that case | Result |
|---|---|
| Prefaulting the snapshot's memory first, so that the read overlaps the remaining faults | 5.2, 6.3, 6.0 s against 5.7, 5.4, 5.6 s until the port opens. Dropped |
| Batches of 64 events, and prefetching each key's last event | 7.2-9.5 s of CPU against 7.1-10.9 s. Dropped |
| No collection during the load; reading the WAL beside the snapshot | Not built: the profile has 0.1 s of CPU and 0.2 s for them |

The snapshot interval was then lowered from 192 to 128 MiB of log, to shorten the replay. With that and a history of 11 million puts of 64 B, four restarts after 4 s down took
7.2, 5.6, 6.2 and 6.4 s. The host was faster on that day, and the old interval was not run beside it, so the change's own gain is unknown.
What would help further is an image that holds the indexes, at the cost of writing them in every snapshot.

## Sustained 1 MiB puts

The fall from 300 to 90 puts a second is the host's storage. After 25 to 30 GB, the device was still fully busy with writes of the same size, but each took four times as long.
Five plain writers did not provoke it in 26, 36 and 29 GB, so the suspicion went back to the replicas. Then the replicas were stopped during a slow phase, and the same
writers got 370 to 720 MB/s instead of 1,400.

These runs showed a real defect. No snapshot completed in 30 s, so the WAL grew by 6 GB and would have filled the disk: one file at a time gets a small share of a disk that is saturated
by large batches. With the new pacing alone, only the first completed. A save that is 256 MiB behind now writes and removes eight files at a time, and the WAL stayed at about 3 to 3.5 GB.
The cost, in one run each before the slow phase, is 160-200 puts a second during such a save instead of 290-340. A restart with a log of that size was not measured.

## Reconnecting streams

This was profiled and not changed. In the second of `fleet --scenario reconnect`, the read p99 was 74 ms, and the generator's own send lag 39 ms (one run, 0.7 core of steal).
The pollers of all replicas spend 0.4 s of CPU on the new streams. The hubs spend 1.3 s, mostly on catch-up, at the pollers' priority and on their cores. A lower priority [did not help](lock-latency.md#the-hubs-priority-under-overload).

## Many users

Each auth change cloned the maps of users and roles, and a change of a role scanned all users. The replay of 10,000 users with a role each was quadratic, and its estimate of 1 µs per command started no snapshot.
The maps are now copy-on-write B-trees, with an index of each role's holders. With 10,000 users a change takes 31 µs on a busy machine, and one of a role that all hold 92 ms. The estimate counts the bytes of the users and roles that a change replaces.
