// Package fsm is the replicated state machine: keys, leases and auth. Its state
// depends only on the sequence of entries and commands, never on a clock.
//
// The store has no rollback, so every command is authorized and checked in full
// before its first write.
//
// # Cluster version and formats
//
// The cluster version is part of the replicated state. It selects how entries apply, the state hash and the snapshot
// image. A log is at version 1 until an entry raises it, so every entry replays as it was first applied.
//
//   - 2. Release: 0.2. Adds: Write sessions, limits on a write's cost and a lease's keys, expiry that is paced by cost,
//     token extension.
//   - 3. Release: 0.3. Adds: Prefix quotas, revoked certificates, rotation of the signing key, sessions that only their
//     own users can end.
//   - 4. Release: 0.4. Adds: A key's creation decides whether it is a lock's contender. Limits apply to the sum of a
//     transaction's puts. The hash covers every change.
//   - 5. Release: 0.5. Adds: Apply grants locks and records the calls of etcd's Lock service. Lease epochs, unrenewable
//     leases, write sessions of clients and the rules of a restore.
//
// Only versions 4 and 5 are served, so only `state` and the decoders in `wire` know the earlier ones. Code that only
// they need is in files named for their version.
//
//   - New: Its first entry holds the newest version that all founding members support.
//   - Restored or imported: Its first snapshot holds the newest version.
//   - Data of versions 1 to 3: A replica proposes version 4 after its first read barrier, and answers no client until
//     it has applied that.
//   - Upgraded from version 4: `quorate upgrade finalize` commits an entry, after every member has promised to support
//     version 5.
//
// A member saves its promise in identity.json, refuses peers that cannot keep it, and passes it to those that can. It
// promises version 4 in its first handshake.
//
//   - A peer of 0.3 or earlier, or of 0.4 while neither side has promised version 4: By its hello.
//   - A proxy of 0.3 or earlier: Its batch stream names no probed cluster. A call from 0.1 names no client.
//   - An upstream of 0.3 or earlier: It answers a probe for another cluster.
//
// test/upgrade fails on a change to how a version applies its recorded scenarios, and opens the data and backups that
// releases 0.1 to 0.4 wrote. It upgrades from 0.4, rolls back and finalizes under checked load, while both releases'
// proxies, packages and `quorate lock` contend for locks. It builds the releases, so it needs the git history.
//
// The WAL, snapshot manifest, snapshot stream, store image and peer protocol each carry a format version. `make
// test-fuzz` runs the fuzz targets of their decoders. A program refuses a version that it does not know.
//
// # Limits of a request
//
// A request past a limit changes nothing, and its error names the limit. If only the response of a write exceeds one,
// the error says that the write was applied.
//
//   - Size of a write. Value: 1.5 MiB, or up to 3 MiB with --max-request-bytes. Error text: `request is too large`.
//   - Elements of a transaction. Value: 128 per list, and 16,384 in all; fewer if deeply nested. --max-txn-ops allows
//     up to 8,192 per list without nested transactions. Error text: `too many operations`.
//   - Cost of a transaction that writes. Value: 65,536. Error text: `write cost limit`.
//   - Keys of a lease. Value: 50,000, or 16 MiB of names. A transaction's deletes make no room for its puts. Error
//     text: `the lease has reached the limit`.
//   - Size of a user or role. Value: 4 MiB. Error text: `the user or role has reached the limit`.
//   - Keys, values, leases, users and roles. Value: --quota. A key counts 64 bytes more, and a lease 256. Error text:
//     `database space exceeded`.
//   - Keys and values of a prefix. Value: Its quota. Error text: `the quota of the prefix`.
//   - Size of a response. Value: 1 GiB. RangeStream has no limit. Error text: `response exceeds 1 GiB`.
//   - Memory of one client. Value: A share of the output budget. Error text: `output memory limit`.
//
// # Write cost
//
// Writes are applied one at a time, so the work of each is limited. Only the branches that run count.
//
//   - Compare of one key: 2.
//   - Compare over a range: At most 65, plus 1 per key, and 1 more per key and KiB of the operand.
//   - Put: 8, plus 8 per KiB of key and value.
//   - Range, or delete of one key: 8.
//   - Delete of a range: 72, plus 4 for each of its first 1,024 keys.
//
// To check a larger range, compare it in a read-only transaction, and guard the write with `mod < R`, which costs 1 per
// change since R, unless R is compacted. The response of a costly write can be delayed by up to 250 ms, to leave time
// for others.
//
// # Copies
//
// A grant copies an item into its worker's key, and a transfer, a mark or a Lock call writes stored values again. The
// quota reserves the copy of each unclaimed item. From cluster version 6 the leader replicates its --quota and
// --history-size, and apply enforces them:
//
//   - It compacts the history itself once copies take that past its size by an eighth, but 1 to 64 MiB. It checks each
//     time that it has copied as much, and completes a pending large delete first.
//   - After an entry has copied 8 MiB, its further grants wait for later entries. After 16 MiB, its further commands
//     that copy large values fail with `too many requests`.
//   - AcquireAll and AcquireAny store no more than their requests while the keys and values exceed the quota.
//
// At version 5, admission charges each command for the largest value that it may copy.
//
// # Large deletes
//
// A delete of any size is visible at once and atomically. Above 1,024 keys it completes in the background. Such a
// delete is refused if it takes only part of a lock with over 100,000 contenders. The quota is released as it proceeds,
// and its watch events, snapshots and backups wait for it.
//
// # Expiry
//
// Leases that are due together expire at up to 625,000 a second, or half as many with one key each. In a backlog, those
// with the shortest TTLs get every second expiry. A lease that has once grown to 128 keys, and is 500 ms late, waits
// for the other due leases.
package fsm
