# Collector pacing and huge pages

Figures are from a shared 32-core AMD EPYC VM with transparent huge pages set to `madvise`, for one replica that
holds 8 million keys (a 2.1 GB backup).

## Heap growth

Go's default lets the heap double between collections. That doubles the memory of a large store, and collects a
small one many times a second. Slabs hold no pointers, so frequent cycles over them are cheap.

Peak resident size after 1.9 GB of overwrites with a 256 MiB history, one run each:

| Setting | Peak |
|---|---|
| `GOGC=100` | 5.9 GiB |
| **Growth of max(256 MiB, 15%)** | 3.8 GiB |

`GOMEMLIMIT` needs a number that only the operator knows. A percentage alone would be 6,400% for a 4 MiB heap, and the
heap can grow a hundredfold between two adjustments when a snapshot loads. An untouched 128 MiB ballast caps it at 200%.

The growth was later limited to 448 MiB or 8% ([single-operations.md](single-operations.md#memory-under-saturating-puts)),
and then raised to 20% and 608 MiB ([lock-latency.md](lock-latency.md#2-the-collector)).

## Huge pages

With small data, killing the leader stopped writes for tens of milliseconds. With 2 GB it was 877 ms, of which the election
took 42 ms. Linux frees a process's memory before it closes its files, so the followers saw the sockets close only after
700,000 pages had been released.

Six alternating runs, with the data directory on tmpfs:

| | Small pages | Huge pages |
|---|---|---|
| SIGKILL until a socket closes | 470-834 ms | 24-33 ms |
| Start until ready, in the last three runs | 2.0, 2.2, 2.5 s | 1.2, 1.4, 2.8 s |
| Resident size | 2.6 GiB | 2.6-2.7 GiB |
| Empty replica: start; resident size | 45 ms; 23-26 MB | 65-90 ms; 37 MB |

The runtime has no option for this. It never unmaps heap, so the replica allocates an address range at start, advises it,
and frees it. That covers every allocator in the process with no change to them.

The first version made one 9 GiB allocation. In one start of three it peaked at 9 GiB resident and took 12 s: the runtime
clears a whole allocation if its first page was ever used. With 8 MiB pieces, 60 empty starts peaked at 45 MB.

## Ballast, prefaulting and the slab pool, each alone

The [patch](experiments/memory-variants.patch) has the switches.

**Prefaulting** caused the p99 of a light load. Lock p99 in ms of `fleet --scale 0.02` with the stock client on a new cluster, in six alternating runs.
Only the first had a quiet host; in the others the vCPUs waited 67 to 145 s per 31 s, which alone gives the 10 ms that had been reported.

| Variant | Quiet host | Busy host | Resident, MiB |
|---|---|---|---|
| Huge pages and prefaulting | 5.0 | 5.1, 13.4, 11.2, 15.1, 10.9 | 520 |
| Huge pages only | 2.7 | 15.8, 13.2, 15.2, 10.3, 6.9 | 295 |
| Neither | 2.5 | 13.5, 10.9, 15.1, 9.9, 6.2 | 215 |

It now runs only while the heap grows by 100 MiB/s, and does at most twice that work. The WAL's zero fill was the other suspect, and was not measured alone.

**The pool** and **an arena**, under saturating 512 B puts on one replica:

| Variant | Thousand puts/s | Resident, MiB |
|---|---|---|
| Pool; 256 MiB of history, two runs | 372, 401 | 1,229 |
| **No pool** | 388, 459 | 1,006 |
| No pool; a growing heap and no snapshots, three runs | 347, 414, 518 | 1,535-2,411 |
| An mmap arena that never frees, on that load | 442, 527, 527 | 1,792-1,995 |

The pool is gone. It was added against fragmentation, but its [soaks](separate-machines.md) ended at 4.40 and 4.61 GiB with it and at 4.46 GiB without, unless it
was deducted from the headroom. No new soak was run. The arena may be faster while the heap grows, though the ranges overlap. It was not completed: watch events, responses and snapshots
hold slices of slabs and rely on the collector, so one missed reference count would return another key's bytes. With snapshots enabled, the prototype's runs failed.

**The ballast** is gone too. It bounded the overshoot of a high percentage, which the memory limit now does.

## Defaults from the memory limit

The formula in [the manual](../docs/configuration.md#memory) counts the state twice. A follower that restarts behind the retained log loads its own
state and then receives the leader's, so with a smaller factor a full cluster could never repair one. With `--memory-limit 1GiB`, a full quota of 100 KB values and such a
transfer, the replicas peaked at 388 to 454 MiB.

## The arena, decided

A second [prototype](experiments/slab-arena.patch) reuses slabs at once and counts no references, so it bounds what an arena could gain. One replica, direct with mutual TLS and auth,
saturating 512 B puts, 256 MiB of history and no snapshots. Four alternating runs, with 2.5 to 5.3 cores of steal:

| | Heap | Arena |
|---|---|---|
| µs of CPU per put | 19.7, 18.8, 18.9, 19.9 | 18.8, 17.2, 18.8, 18.7 |
| p99, ms | 24, 19, 23, 27 | 20, 22, 21, 23 |
| Resident MiB | 799-817 | 811-835 |
| Collections | 9-10 | 5-6 |
| Share of the profile: marking; allocating and writing records | 0.45%; 2.1% | 0.28%; 4.4% |

The arena's runs took 5% less CPU time, but each also had less steal than its partner, and the profile shows no gain in the code that changed. It saves no memory, because log entries need the same headroom.
Under `fleet`, slabs are only 20 to 25% of the allocation, and log entries 37 to 42%. **Slabs stay on the heap**, where a response or a snapshot cannot outlive its bytes.

## What the collector costs

| Profile between machines, aggregated | Marking | Sweeping | Assists |
|---|---|---|---|
| `--rate 10`, 60,000 leases, two runs | 0.3%, 0.7% | 0.2% | 0.01% |
| 600,000 leases | 1.6% | 0.3% | No sample |

A local replica allocated 24 to 30 MB/s at 210,000 writes a second, so with 2 GB it collects about every 20 s. Leases are no longer among the objects. What remains is the tree's leaves, and about six objects
per direct watch stream: with 300,000 streams on a replica, a cycle took 0.3 to 0.6 s on four busy cores. Lagging watchers triple the allocation.

Merging a leaf's slots into its node would remove a quarter of the tree's objects, an estimated 0.1% of the CPU time, and was not built. The effect of a cycle on the p99 was not resolved on that machine.

A heap of 1 GiB or more now also keeps 64 MiB resident ahead of slow growth. The loops otherwise take the first touch of each huge page while the history fills. Its gain was not measured.

## Soak of `8a62380`

Two replicas, direct with mutual TLS and auth, held 2 GB for 6,000 workers and took 77,000 writes a second for 33 minutes. They reached 4,475 and 4,500 MiB after 15 minutes, as the history filled,
and ended at 4,491 and 4,500 MiB.
