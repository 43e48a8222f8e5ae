# Bytes of a client's value were read as WAL batches

**Found by** two testers (models) that wrote none of the code.

**Symptom.** A value held a well-formed batch every 4 KiB, with a guessed segment number. After a clean restart, a replica took
term 2^64-1 from it, and the cluster never elected again. With a low sequence instead, the replica reported nothing, and as leader
sent the forged entries to a follower, which applied writes that nobody had sent, or panicked at each start.

**Cause.** A recycled segment keeps its former content, so the block after the last batch can be a client's bytes. The checksums have no secret.
Recovery compared the log ID only for some headers, appended after forged batches, and `ReadEntries` compared nothing.

**Fix.** Offset 0 of a segment never holds a client's bytes, so its header gives the log ID: 64 random bits that never leave the machine.
`scanSegment`, which recovery and `ReadEntries` share, accepts only the batches that have that ID and the next sequence. Other headers count as evidence of damage
only if they have the ID of some segment. The entry type does not matter, so this covers auth and membership entries.
Segments without any intact first batch are damage, and give no term, vote or sequence. They used to pass as an empty log unless a later header was found.

No other format searches for a header: manifests, snapshot streams and backups are read in sequence, and a snapshot reads linked segments only at recorded offsets, under its own checksum.

**Rejected.** Ending a segment at the first foreign batch drops synced batches that earlier releases wrote after one. Seeding the checksum with the log ID
changes the format, and an earlier release would silently truncate the log after a rollback.

**Cost.** No format change, and nothing on the write path. A cluster is protected only once every replica is upgraded.

**Tests.** `internal/storage/wal/forged_batch_test.go`. The values of `TestRecoveryAfterCrashAtEveryOperation` now hold forged batches too; 12 of its 40 seeds failed without the fix.
