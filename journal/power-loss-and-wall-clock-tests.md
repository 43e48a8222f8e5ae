# The fault suite lacked two faults

**Found by** testers (models) that wrote none of the code. The suite's power loss kept the WAL's unsynced `O_DIRECT` writes, and only the simulator faked the wall clock.

| Test | Method | Deliberate bug |
|---|---|---|
| `TestPowerLossDropsUnflushedWrites` | A FUSE file below the loop device reverts every write since the last flush | Without the WAL's sync it reports lost writes and repeated tokens, while `TestPowerLoss` passes |
| `TestWallClockJumps` | Each replica's and proxy's private copy of the vDSO adds an hour or ten years, in both directions | It fails if log time uses `time.Now` |

Neither found a bug in the product. Only the simulator tears writes, and a direct `clock_gettime` system call is not shifted.

## The simulator's recovery

Reordering and syncs of up to a tenth of an election timeout had been made to end with the faults, after recovery had failed under them. They continue again, and 2,000 seeds pass.
The later fault of syncs that take up to a whole election timeout still ends, because such a disk is ten times slower than the manual allows. If it continues, 18 of those seeds miss the 30 s for recovery.
