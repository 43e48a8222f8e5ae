# A start can exceed a memory limit of 128 MiB

**This is open.** It was found by a tester (a model) that wrote none of the code.

**Symptom.** With `--memory-limit=128MiB` and overwrites of 120 values of 100 KB, the resident size peaks while the replica reads its disk. No other limit was tried, and no data was lost.

| Disk written by | Started with | Peak, MiB | In a cgroup of 128 MiB |
|---|---|---|---|
| `0f4185e`, three replicas | This release | 119 to 150 | 0 of 9 killed |
| | `0f4185e` | 131 to 136 | 0 of 3 killed |
| `0f4185e`, one replica | This release | Up to 182 | Killed with 8 of 11 disks; all 5 second attempts too |
| | `0f4185e` | | Killed with 5 of 8 disks |
| This release, one replica | This release | 69 to 151; above 128 in 2 of 12 | 0 of 12 killed |

**Cause.** `wal.Open` reads each segment into a buffer of 32 MiB, and copies all batches from the start of the segment that holds the snapshot's index.
Neither size follows the limit, and the snapshot is already loaded. The collector's trace showed 115 MB of live heap before the replica served.
`0f4185e` [saves later](small-memory-limit.md), and so leaves more log. The kernel can reclaim the program's pages, about 24 MiB, so a small excess is survived.

**Workaround.** Raise the cgroup's limit to 256 MiB, keep `--memory-limit`, and lower it again when the replica has saved a snapshot. After 20 MB of puts, three of three killed replicas started in 128 MiB.

**Failed attempts.**

- Entries that point into one buffer per segment, instead of copies, gave 137 to 142 MiB with three replicas.
- Stopping `0f4185e` with SIGTERM instead of SIGKILL gave 134 to 150.

**Not tried.** Skipping the copies of batches that the snapshot covers may suffice for this release's own disks. Those of `0f4185e` probably need a scan that reads a segment in parts.
Both change the code that distinguishes a torn write from damage.

**Test.** `TestKnownIssueFirstStartAfterUpgradeExceedsSmallestMemoryLimit`, which measured 129 to 170 MiB in ten starts.
