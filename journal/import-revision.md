# An import at etcd's own revision hid that revision's change

**Found by** testers (models) that wrote none of the code.

**Symptom.** After `import --revision R`, where R was etcd's revision, a false compare `mod < R` succeeded and a watch from R skipped R without an error.
Separately, the import of an etcd that had been restored with `--bump-revision` counted one key too many.

**Cause.** Imported keys have no events, but a history that is compacted at R promises the events of R. The extra key was etcd's marker record, whose key is empty.

**Fix.** `--revision` must exceed the source's revision wherever the history of that revision is not carried over: in an import, in an export,
which omits deletions, and in a restore of data that is compacted at its last revision. The import skips the marker.

**Cost.** Those commands refuse one value of `--revision` that they used to accept, and name the lowest valid one.

**Tests.** e2e: `TestCopyWithoutHistoryRefusesRevisionOfSource`, `TestImportOmitsRevisionMarkerOfRestoredEtcd`.
