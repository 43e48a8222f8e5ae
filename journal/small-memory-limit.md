# A full replica with the most watches exceeded a limit of 128 MiB

**Found by** the test of [an earlier fix](memory-of-valid-requests.md).

**Symptom.** With `--memory-limit=128MiB`, 31 MiB of watches and fast overwrites of 100 KiB, the peak resident size was 182 to 193 MiB, and 161 without watches.

| Cause | Fix |
|---|---|
| Apply lists the large values that the next snapshot may refer to in the WAL. The list kept overwritten values alive until the running save ended: a profile showed 100 MiB of slabs, of which the store used 36 | The list ends at twice the snapshot log size. The snapshot writes later values itself |
| A process accepted 32 MiB of watches under any limit | A replica gives them a quarter of its limit above 96 MiB. A refusal names the limit |
| The collector's limit left 13 MiB, but 24 MiB of the program's file are resident | It leaves at least 40 MiB |
| The history could exceed its size by 8 MiB under any limit | The excess is at most 1/128 of the limit |

The last three together gave 155 to 175 MiB, and all four 127 to 132. Under 192 MiB the peak is 172, and under 256 MiB it fell from 247 to 221.

**Failed attempts.**

- A collector limit of 80 MiB alone changed nothing, because the values above were live.
- A lower default quota would make the puts of existing full clusters fail after the upgrade.
- Slabs of 1 MiB gave 123 to 127 MiB. Slabs of 512 KiB gave 117 to 126, but a snapshot file for each such value and about a quarter fewer puts. Neither leaves a margin.
- Making the WAL wait for a save after 8 MiB instead of 64 halved the puts and left the peak.

**The remaining excess** was larger with values of 10 KB: 135 to 144 MiB, and 268 under a limit of 256. A profile at the peak showed 86 MiB of slabs for 22 MiB of keys and history.

| Cause | Fix, below 512 MiB |
|---|---|
| A capture with listed values waited until their WAL segment of 32 MiB was sealed, by when every key had been overwritten | No values are listed |
| The save then paced itself over 24 MiB of log, with up to 8 MiB of buffers | It runs at full speed, with 2 MiB |
| 32 cores, simulated with `GOMAXPROCS`, added 10 MiB | One core per 32 MiB |

The peak is now 106 to 117 MiB in 52 runs with values of 100 KiB, and up to 123 with larger ones. The rate of puts did not fall.
The default quota is unchanged. Watches use the margin of its formula: with the most watches, the peak was 408 MiB under a limit of 512, and 775 under 1,024. No run used a cgroup.

**Cost.** Below 224 MiB a replica accepts fewer than 65,536 watches: 16,384 at 128 MiB. Below 400 MiB it collects sooner, and below 1 GiB it compacts more often.
Below 512 MiB it writes large values twice, uses fewer cores, and its saves compete with the WAL for the disk. That delay was not measured.
After a slow save, the next snapshot may write values that it could have referred to.

**Tests.** `TestFullReplicaWithMostWatchesStaysWithinMemoryLimit`, `TestOverwrittenValuesDoNotAccumulateDuringSave` and `TestSmallMemoryLimitLowersFixedSizes`.
