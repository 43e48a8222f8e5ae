# Fewer collections

## Problem

At `fleet --client batch --rate 5` with 2 GB, each replica collected every 20 to 25 s. Marking takes about 50 ms on three cores that are 80% busy, and each second with a cycle had a read p99 of 45 to 70 ms.
With five replicas that is about 1% of all reads, which is all that the objective allows.

| Allocation of one of two replicas | Share |
|---|---|
| The log's copies of short entries | 27% |
| Proposals, and frames from 4 KiB | 15% and 2% |
| Slabs and events | 23% and 8% |
| Stored outcomes | 4% |
| Pollers and TLS | About 15% |

## Changes

Two replicas with 2 GB each applied 210,000 writes a second for 70 s, on two cores each (`fleet --client batch --scale 0.4 --data-scale 1 --rate 11 --read-factor 0.02`). One run of each build.

| Build | Seconds between cycles | Resident MiB |
|---|---|---|
| `c677ac27` | 25, 25, 21, 23, 26 | 4,040 |
| The log and the proposals reuse their chunks | 41, 45 | 4,068 |
| And the store's growth does not count toward a cycle | 47, 70 | 4,119 |

**Reuse** had been [left out for its risk](lock-latency.md#2-the-collector). Only four holders of an entry's data outlive a consensus step:

| Holder | Protection |
|---|---|
| Apply | A chunk is released only below the log's base, which is applied. The state machine keeps no part of a command, because a compressed entry already lives in a reused buffer. Its tests pass when each command is overwritten after `Apply` |
| The outstanding WAL write | The chunk must also be below the saved index. The base alone is not enough: the log discards what has only been issued |
| A large message that is encoded in the background | `RetainMessage` marks the chunks as shared, and those are left to the collector |
| An archiver's or standby's read | The same, so a replica that feeds one reuses no chunk of the log |

Copying for the last two would have moved work of up to 1 MiB per peer onto the consensus core. `TestHeldEntryDataIsNotReused` failed with each protection removed, and the simulator's small logs reuse chunks of 512 bytes.
Entries and frames are now copied up to 32 KiB instead of 4, because the frames of a longer cycle exceed 4 KiB.

**The store's growth** is not garbage. The heap's goal is now the live heap of the last cycle, plus that growth, plus the same headroom as before. The peak with a full history is unchanged, and so is the rate of cycles then:
this change helps only while the history fills, which takes about two minutes at that rate, or while the data grows.

**Smaller sources.** Expired event chunks and the log's blocks are now reused, and an outcome buffer of up to 32 KiB no longer shrinks between bursts. With a history of 64 MiB and 104,000 writes a second,
two replicas allocated 74 and 73 MB in 10 s before, and three 67, 65 and 64 afterwards. Event chunks fell from 11 MB to none, and outcomes from 4.6 to 2.2, while the pollers' share rose with the bursts of that run.
Slabs are 38 MB of the remainder, and [stay on the heap](memory-settings.md#the-arena-decided).

At full size, five replicas made 7 and 10 cycles in two runs of 38 s before the first two changes, and 4 and 1 in two runs of 30 s afterwards.

## What marking scans

A replica with 8 million keys and 12,000 workers has 340,000 objects. The tree's leaves and separators are 52% of them, watches and streams about 30%, and the chunks of the other indexes 8%.
Marking took 20 to 30 ms of CPU time without clients, and 55 to 60 with them. So it cannot be made nearly free in the store alone.
[Fewer objects per leaf](experiments/write-path/leaf-objects.patch) failed. Three builds shared a core, on three cores at once, and marked a store of 8 million keys in these median times:

| Variant | ms |
|---|---|
| As it is | 90, 93, 94 |
| One object for a branch's bounds | 85, 97, 89 |
| And a leaf's slots in its node | 107, 120, 100 |

Assists were no cause: they took at most 5 ms of a cycle under `fleet`.

## Costs

- A change of the heap's goal stops the world, now about every 8 s while the history fills at rate 5. That pause was not measured alone.
- A start copies the recovered entries below 32 KiB instead of 4, so those exist twice until the next cycle.
- Puts on three replicas of one core, thousands a second with the limit of 4 KiB and of 32: values of 8 KiB, 4.2, 4.5, 4.3 and 4.4, 4.5, 4.4; values of 1 KiB, 92, 103, 89 and 77, 101, 98.
