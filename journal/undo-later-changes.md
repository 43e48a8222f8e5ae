# `undo` restored deleted keys, or lost the values that it was to restore

**Found by** testers (models) that wrote none of the code.

| Symptom | Cause | Fix |
|---|---|---|
| A key that a client put and deleted during the undo existed afterwards | The history was read once, and `mod_revision == 0` holds again after any delete | One watch runs from the preview to the end. Each batch omits the changed keys, waits for its own event, and conditionally deletes a key whose first change preceded it |
| A repeated batch restored keys again | The same compare | A repetition first waits until the watch is current |
| Other prefixes' writes during the prompt made it fail with all values in hand | A second watch started at the compacted revision of the preview | The same single watch |
| An interrupted run could not continue, because its own writes had compacted the history | The copy of the values had no name | The plan and the watch's position stay in a private, locked directory in `TMPDIR` until the plan is complete |
| It wrote a key that had a lease within the undone range | Only the two end states were tested | The watch starts at the first undone revision |
| A value near the request limit stopped all later keys | The compare did not fit beside it | The other keys are written, the value is kept, and `--force` writes it unconditionally |

**Before cluster version 4.** No compare tells "absent since the mistake" from "created and deleted since", so a key that a client creates and deletes within one round trip of its write
is visible until `undo` deletes it again. It stays if that write's outcome is unknown or `undo` is killed in that moment, because a client may have written the same value.
A second tester noticed that `undo` then exited with 0. Such a run, or its continuation, now ends with a scan of the prefix, lists those keys and exits with 1.
The scan misses a write that commits after it, and a key whose changes have left the history.

**From version 4**, each restore also compares that its key has no event, not even a deletion, after the revision that the watch has reached. If that revision is compacted, `undo` waits for the watch and repeats the write.
The compare has a result that etcd does not define, which earlier versions take as true. It costs a third copy of the key in the request. `TestUndoNeverWritesConcurrentlyDeletedKey` shows it.

**Cost.** `undo` receives its own writes as events, and holds the names of the keys that it wrote in memory. It can wait a second for a progress notice before it writes.

**Tests.** `test/clients/undo_interruption_test.go`. Its relay holds a request of `undo`, so no test depends on timing.
