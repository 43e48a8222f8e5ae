# A put changed who was in a lock's queue

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A leader of etcd's `concurrency` package resumed with a new session and proclaimed, which moves its key to the new lease. A waiting `Campaign` then won, while the leader's fenced writes still passed.
A put without a lease did the same. In the other direction, old data that was attached to the lease of its name became a contender ahead of the holder.

**Cause.** A key was a contender if its name ended in its present lease, so a put could add or remove one without a creation or deletion.

**Fix.** From cluster version 4 the creation decides. A put that changes the lease records, in two spare bits of the record's version, that the lease now misleads.
Snapshots, backups, reads of earlier revisions and the state hash therefore need nothing new. The reads of locks select by the status, and report it in an extra field of the key-value.
Whoever follows a queue by events adds a contender only at a creation and removes it only at a deletion. That also protects the calls that already wait on a cluster of version 3.

**Rejected.**

- Counting every leased `NAME/<hex digits>`: the guard of the lock `jobs/a` would block `jobs`.
- A table of moved keys beside the store: readers take no lock and read earlier revisions, so it would need its own history.
- The status in every read: `test/differential` showed that responses then differ from those of etcd.
- The status in watch events: a proxy of an earlier release encodes a feed's events anew and checks their total size, so it would reject the update.

**Cost.** Cluster version 4. A marked record takes up to 9 more bytes, and a decoded key-value 8. A repeated `Lock` makes one more read. A contender without a lease is missing from `quorate locks`, which lists leased keys.

**Tests.** `TestExistingLockKey` (`ResumedLeaderStays`, `HolderWithoutLeaseStays`, `AttachedDataIsNoContender`) and `TestContenderIsDecidedAtCreationFromVersion4`.

## Keys that moved before version 4

Such a key had no status, so the lock was granted again.

**Fix.** The entry that raises the version, and the restore of an earlier backup, inspect each rewritten key that has a lease. The lease at its creation decides.
If that is compacted, a name that has the form of a generated lease ID counts. Until then, the reads of locks on an upgraded replica use that rule alone.
A record is immutable and may be an event too, so the status is written by a put of the same value.

**Rejected.** Refusing the move before version 4 breaks `ResumeElection` among etcd's own clients, which worked, and misses earlier moves.

**Cost.** The entry reads all leased keys, and watchers see one more put of a moved key. Leased data directly under a lock's name becomes a contender if it was rewritten,
is named like a generated lease ID, and its creation is compacted. That blocks the lock until the key ends, as in etcd.

**Still open.** A key without a lease is not marked: it would block its lock for ever, and earlier releases have left such keys behind. A small chosen ID whose creation is compacted
leaves exactly the state of data such as `jobs/7`. `TestKnownIssueContenderThatLostItsLeaseBeforeFinalizeIsIgnored` shows the first.

**Test.** `TestContenderThatMovedBeforeVersion4IsRetained`.
