# A restore to a time granted a lock while a later holder ran

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A worker took a lock with a TTL of 120 s after the time T. `archive restore --to-time T` chose a delay of 30 s, and the new cluster then granted that lock while the worker's command still ran.

**Cause.** The delay came from the restored state, but the holders that still run are those of the archive's end.

**Fix.** Before it loads an earlier state, the command replays the newest intact base to the end, takes the longest TTL, and frees that state. The refusal above five minutes uses it too. If a damaged object hides the end, it uses what it can read and names the object: a refusal would block the usual way around such an object, and the holders after any backup's end are equally unknown.

**Cost.** A restore to a time or a revision loads a second base, and replays up to `--base-interval` more. It holds one state at a time.

Another tester (a model) showed that a last state of 700 MiB thus raised the peak of a small restore from 55 to 978 MiB, so a state that does not fit blocked the way back from it.
Skipping the end whenever `--restore-delay` is given would silently undo [revocations](restore-later-revocations.md), and every restore of Kubernetes has that flag. So `--skip-end` is separate (`TestRestoreCanSkipEndOfArchive`).

**Test.** `TestRestoreDelayCoversHoldersAfterRestorePoint`.
