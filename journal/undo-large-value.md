# One imported value above 4 MiB stopped `undo`

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After an import from an etcd with a raised request limit, `undo` restored none of the keys after such a value, in any run. With `--force`, a value above the limit of a write stopped the other keys too.

**Cause.** The decoder of the saved steps had a default limit of 4 MiB. A refusal by gRPC, or of the forced put, counted as a failure of the whole run.

**Fix.** `undo` reads steps of any size, writes the other keys, and names the one that no write can hold.

**Cost.** None.

**Test.** e2e: `TestUndoRestoresOtherKeysBesideImportedValueAboveRequestLimit`.
