# Items came back as plain keys, and never ran

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Three commands reported success, and left keys that no worker got and that blocked a new `Submit`: `undo` of a deleted queue, a restore of an item that a put had given a lease, and an export followed by an import.

**Cause.** An item is a key and an entry that names its create revision. `undo` and an import wrote only keys, and a restore gave every leased key a new create revision.

**Fix.**

- A restore leaves items unchanged.
- An export describes each item in a bucket of its own. etcd ignores that bucket, but keeps it through restores, defragmentations and snapshots. An import adds the items whose keys still have their create revisions, with their priorities, attempts and policies.
- From cluster version 6 an item's record has a mark, which a range returns on request. `undo` lists a deleted item and exits with 1. At first it [wrote the other keys](undo-deletes-dead-letters.md) even so. With `--submit-items` it submits them, with `since_revision`, so that a repetition runs none twice.

**Rejected.** Recognizing items by their names: `shop/items/42` is data. Submitting by default: the history has neither an item's priority and policy, nor whether its deletion was a completion.

**Cost.** About 150 bytes and a second copy of the key per exported item.

**Older items.** An item that was submitted before cluster version 6 has no mark, and a second tester saw `undo` restore it as data and exit with 0. Marking items at the finalization would miss the deleted ones and every unfinalized cluster. So a replica reports the revision of the finalization, and `undo` leaves out a deleted key of the form `NAME/items/ID` that is not newer, until `--ambiguous-items` says what it is. Older data of that form needs the flag too.

**Tests.** `TestRestoreKeepsItemWithLease`, `TestItemsReturnToTheirQueueAfterExportAndImport`, `TestUndoCommandSubmitsItemsOrNamesThem`, `TestUndoAsksAboutItemsOfVersion5`.
