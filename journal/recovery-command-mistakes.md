# Three mistakes of the recovery tools

**Found by** a tester (a model) that wrote none of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `undo "" REVISION` covered the whole store, although `del` refuses an empty prefix | No check. An unset shell variable suffices | It is refused | `TestUndoCommandSubmitsItemsOrNamesThem` |
| `snapshot inspect` of a wrong directory created `snapshot/` in it | It opened the directory as a replica does | A directory with neither `wal/` nor `snapshot/` is refused first | `TestInspectLeavesOtherDirectoryUnchanged` |
| With a clock that was behind, the backup timer deleted each new backup | It pruned in the order of the names, which were times | The names start with a sequence number, and sort after the former ones | `TestBackupUnitKeepsTheNewestBackups` |

**Cost.** A script that undoes the whole store must name its prefixes.
