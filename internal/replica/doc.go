// Package replica drives the consensus core, the disk and the state machine.
//
// The work is divided into stages that communicate through queues. Run gives each
// stage a goroutine. A simulation instead calls Step on one goroutine, in any order:
// whenever TakeSignal reports work, and for StageConsensus also as time passes.
// A Step never waits for another stage.
//
// It runs as five stages beside the pollers, which pass writes, snapshots and hashes among them.
//
// # Threads
//
//   - Pollers: three quarters of the cores, or all but four if that is more; two on two cores: Read client sockets,
//     evaluate reads, deliver watch events, write responses.
//   - Consensus: Reads the peer sockets and runs Raft. It never waits for the disk or for apply.
//   - Storage: Writes the WAL and received snapshots.
//   - Apply: Runs the state machine.
//   - Snapshot; log read: Save and send snapshots; read the WAL for lagging followers. They are not bound to a core.
//
// Under load the first four kinds of loop keep their threads, and one eventloop.Threads per process binds them to
// cores. Where permitted, they get priority over the collector. They then run at short intervals instead of for each
// event, because a wake-up costs more than a request. Under light load they share one core, and in an idle or throttled
// process they park in the Go scheduler. The limits per core and GOMAXPROCS follow the cgroup's current CPU quota.
//
// A busy poller with hundreds of connections passes socket writes to a writer loop on the other loops' cores. A poller
// serves its connections by fair queuing, so a light connection, or one with an overdue renewal, goes before those with
// a backlog.
//
// # Writes
//
//  1. `executor` validates the request. A poller submits the commands of one iteration as a group, without those whose
//     cancellation it has read.
//  2. The groups that arrived since the last consensus step become one proposal, packed and compressed. A follower
//     forwards it.
//  3. The leader appends it as one entry, and saves it while it sends it to the followers.
//  4. The entry commits once a majority has synced it. Each replica has one WAL write outstanding; whatever arrives
//     meanwhile joins the next one. Under a high open-loop load, WAL writes start at least 1 ms apart. A busy
//     replica with one service core and frequent reads spaces them by up to 1.5 ms, and lengthens its cycle.
//  5. Every replica applies the entry. The one that proposed it returns each group of results to its poller.
//
// Small commands overtake the large ones of other clients. Large commands also wait for a healthy follower that falls
// behind, so that its reads do not. A follower that is silent, slow or still catching up delays nothing.
//
// A proposal is identified by its process's incarnation, a term and a sequence number. The leader accepts each
// incarnation's proposals strictly in sequence and only in that term, so a follower can retransmit. It retransmits
// without the commands once a proposal is an election timeout old, its caller has timed out, or the copies would exceed
// 16 KiB. If such a copy commits, it proposes those again whose callers still wait. A proposal that is uncommitted when
// an entry of a higher term commits is lost for certain, and is proposed again: a leader change costs the clients of
// surviving replicas time, not errors. If a snapshot is installed over a proposal, its outcome is unknown and the
// client gets an error.
//
// Apply computes a write's cost from logical state before it changes anything. The proposer estimates that cost to
// bound the unapplied work, and refuses the heaviest clients first. Lease renewals have a capacity of their own. A
// large range delete commits at once. Readers hide its keys until apply has written the tombstones, between later
// entries.
//
// # Reads
//
// A poller evaluates a small read itself, and a large one runs in time slices. Reads of keys, history and permissions
// share no lock with apply. Lease queries and ListContenders do: they copy their result under a mutex that apply holds
// for a bounded run of commands.
//
// # Snapshots
//
// The store's slabs are immutable, so a snapshot writes only the new ones and does not pause apply. One starts when the
// log has grown by --snapshot-log-size plus a random 0 to 25%, so that the replicas do not save at the same time.
// Growth is the largest of the WAL's bytes, the bytes that its commands wrote, and the equivalent of their estimated
// replay time. WAL writes wait for a save that lags, which bounds the WAL. A large value reaches the disk once: the
// snapshot takes a hard link to its WAL segment.
//
// A follower catches up from the leader's memory, or else from its WAL. One that is behind that too, or empty, receives
// the leader's current state on a separate connection, while the WAL keeps the entries that it will need next. It
// writes each chunk while the next arrives, and indexes them while the last are synced. Only the rename of the manifest
// makes them its state. If two states exceed its memory, it keeps no chunk, and after that rename closes and opens the
// replica, as after a crash.
//
// Every 5 s of log time each replica hashes its state at the same index and proposes the hash. A replica that differs
// from a majority exits. The hash includes a sum over all puts, token extensions and outcomes of numbered writes. A
// second hash omits the current keys, so that it can also be compared while a large delete is pending.
package replica
