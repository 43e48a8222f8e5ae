# `undo` deleted dead letters without restoring their items

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A defective worker moved 40 items to the dead letters. `undo` of those revisions deleted the dead letters, omitted the items, and advised `--submit-items`. Its own deletions had by then pushed the items out of the history.

**Cause.** A move to the dead letters is a put and a deletion in one revision, and the plan treated the two keys separately. It also wrote before the operator had decided about the omitted keys.

**Fix.**

- If any key is omitted, nothing is written until a flag decides. The new `--skip-items` writes the other keys. Even a plain restore of data could push the omitted values out of the history.
- A key stays, as `keep-outcome`, if its revision deleted an item that does not return. That also covers an item whose ID was submitted again later, where the command had exited with 0, and the results of completions.
- So does a dead letter whose item is outside PREFIX, as in an undo of `q/dead/`, or was submitted in the undone revisions. A second tester found that the first fix missed the latter, and other dead-letter prefixes than the default.

**Rejected.** Keeping the omitted values in the plan's directory: the only copy of an item would be in a temporary directory.

**Cost.** If the undone revisions have created a key: a second scan of the prefix, a watch of all keys over those revisions, and a read for each such dead letter.

**What remains.** If the user may not read the item, or it had another dead-letter prefix and the user may not read all keys, the command deletes the dead letter that it lists, as `del` would. So does a run that races with a new submission of the same ID after its preview.

**Tests.** `TestUndoCommandDeletesDeadLetterOnlyIfItsItemReturns`, `TestUndoCommandKeepsDeadLettersOfItemsThatItDoesNotSee`. `TestUndoCommandSubmitsItemsOrNamesThem` expected the first run to write the data, and now requires that only with `--skip-items`.
