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

**Fix.** The entry that raises the version, and the restore of an earlier backup, inspect each rewritten key that has a lease and a numeric name.
It is marked only if its oldest retained version was a contender. Until then, the reads of locks on an upgraded replica apply the same rule.
A response in parts is evaluated twice, so its second pass repeats the decisions of the first, whatever a compaction has changed.
A record is immutable and may be an event too, so the status is written by a put of the same value.

**Failed attempt.** Commit `1d4cc9d`, which `27d8b59` undid, guessed from the name when the creation was compacted, and always before `upgrade finalize`: a hexadecimal number of 2^40 or more counted as a lease ID.
A tester (a model) that wrote none of the code stored ordinary leased data under such names. It blocked a lock, `upgrade finalize` rewrote 6,000 such keys,
and `member remove` took a holder behind one for a waiter and [deleted it](lock-withdrawal.md#the-creator-of-a-key).

**Rejected.**

- Refusing the move before version 4 breaks `ResumeElection` among etcd's own clients, which worked, and misses earlier moves.
- Counting a key because the lease of its name exists: data such as `owners/<lease ID>` may refer to any lease, and a resumed leader's former lease normally ends long before the move is compacted.

**Cost.** The entry needs an [index](contender-index.md), and watchers see one more put of a moved key.

**What no rule decides.** No rule can find a move that is compacted. Take two histories that create the leases 1 and 2. One puts `n/1` with lease 1 and then with lease 2, and the other puts it with lease 2 twice.
After a compaction both have the same keys, revisions, versions and leases, yet only the first has a contender. Any rule therefore ignores a holder or blocks a lock by data.

A key without a lease is not marked either. Take two histories that put `n/1` with lease 1 and then without a lease. In one its holder still works. In the other it has ended, its lease serves other keys or has expired, and the lock
has been free ever since, as version 3 defines it. The logs are equal. Marking the key blocks the second lock for ever, because no lease deletes it, and puts it ahead of whoever holds that lock by then.

**So the operator decides**, from release 0.5. `upgrade finalize` and `import` list both kinds of key and need `--ambiguous-contenders`.
The replica that receives the request scans the store through a view, and the entry carries the chosen keys with their create revisions. A flag in the entry would have been shorter, but every replica would scan all keys in apply.
Keys without a lease whose creation is compacted are listed only [while the lease of their name exists](import-leaseless-holder.md): `users/123` is such a key. A restore needs no choice, because it ends every lease.
`TestContenderThatMovedBeforeFinalizeNeedsChoice` and `TestImportNeedsChoiceForKeyWhoseCreationIsCompacted` show both cases.

**Tests.** `TestContenderThatMovedBeforeVersion4IsRetained`, which also checks that data is not rewritten, and `TestResumedLeaderOfEarlierReleaseKeepsElection` with the processes of each release.

## An export followed by an import

A tester (a model) that wrote none of the code read that `snapshot export` drops the status. An import derives it from earlier versions of the key, and an export had none, so the lock was granted again.

**Fix.** The export writes one earlier version of each moved contender, with the lease of its name. It lies below the compacted revision, so no client of etcd can read it.

**What remains.** etcd's next compaction removes that version, which makes the key ambiguous. Data that was attached to the lease of its name is imported as a contender, which it also is in etcd.

**Test.** `TestExportAndImportKeepMovedContender`.

Another tester (a model) that wrote none of the code got a second holder from a backup that was saved before `upgrade finalize`. The export read only the stored status, which cluster version 3 lacks.
It now also applies the rule of a restore to the backup's history, at the cost of one read per rewritten key with a lease and a numeric name (`TestExportAndImportKeepContenderThatMovedBeforeVersion4`).
