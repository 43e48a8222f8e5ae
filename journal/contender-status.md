# A put changed who was in a lock's queue

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A leader of etcd's `concurrency` package resumed with a new session and proclaimed, which moves its key to the new lease. A waiting `Campaign` then won, while the leader's fenced writes still passed.
A put without a lease did the same. In the other direction, old data that was attached to the lease of its name became a contender ahead of the holder.

**Cause.** A key was a contender if its name ended in its present lease, so a put could add or remove one without a creation or deletion.

**Fix.** From cluster version 4 the creation decides. A put that changes the lease records, in two spare bits of the record's version, that the lease now misleads.
Snapshots, backups, reads of earlier revisions and the state hash therefore need nothing new. The reads of locks select by the status, and report it in an extra field of the key-value.
Whoever follows a queue by events adds a contender only at a creation and removes it only at a deletion. That also protects the calls that already wait on a cluster of version 3.

**Limit.** A key that was moved before version 4 has no status, and nothing tells it from leased data.

**Rejected.**

- Counting every leased `NAME/<hex digits>`: the guard of the lock `jobs/a` would block `jobs`.
- A table of moved keys beside the store: readers take no lock and read earlier revisions, so it would need its own history.
- The status in every read: `test/differential` showed that responses then differ from those of etcd.
- The status in watch events: a proxy of an earlier release encodes a feed's events anew and checks their total size, so it would reject the update.

**Cost.** Cluster version 4. A marked record takes up to 9 more bytes, and a decoded key-value 8. A repeated `Lock` makes one more read. A contender without a lease is missing from `quorate locks`, which lists leased keys.

**Tests.** `TestExistingLockKey` (`ResumedLeaderStays`, `HolderWithoutLeaseStays`, `AttachedDataIsNoContender`) and `TestContenderIsDecidedAtCreationFromVersion4`.
