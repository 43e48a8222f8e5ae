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
