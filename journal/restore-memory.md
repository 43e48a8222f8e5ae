# A restore held all leased data twice

**Found by** a tester (a model) that wrote none of the code. A backup of 220 MiB with 1.7 million leased keys took `snapshot restore` to 1,375 to 1,608 MiB, although the replica had run under a limit of 1 GiB. The restored snapshot had 504 MiB.

**Cause.** `EndFormerLocks` listed every leased key twice, deleted all and put them again. The former record, its tombstone and the copy stayed in the history.

**Fix.** It lists 16 bytes per key, rewrites 1 MiB at a time, and compacts after every 8 MiB of history. The same case peaks at 768 MiB, and writes 254 MiB. A restore from an archive, a promotion and an export share that function.

**Cost.** A restore with more leased data than that keeps no history, even at `--revision` equal to the backup's. A watcher then gets a compaction error.

**Test.** `TestRestoreHoldsLeasedKeysOnlyOnce`.
