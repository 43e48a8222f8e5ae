// Package sim runs the production replica, Raft, state machine, WAL and snapshot code on one
// goroutine, over a simulated network, disks and clocks, and checks every guarantee.
// A seed determines a whole run. docs/simulator.md describes the faults and the checkers.
//
// # Random runs
//
// A seed selects 1 to 5 replicas, the cluster version, the read mode, the schedules for low and high load, the election
// timeout, small or default log limits, and a weighted subset of the faults. A tenth of the clusters first shrink and
// grow again. Clients send puts, deletes, compare-and-swaps, reads, compactions, lease requests, lock attempts and
// fenced writes to random replicas. After 6 to 24 election timeouts the faults end, and the cluster must recover. A
// fifth are then resized, left idle and killed, and a bare majority must resume. Requests go through the server's
// preparation of writes and its queries, whose time slices alternate with apply. In a quarter of the runs, saving a
// snapshot takes so long that the WAL waits for it. One run in 32 writes, deletes, compacts and lists 64 keys at a
// time, on stores that treat them as large data. Seeds from 10¹² on add spares and long outages, and their offset from
// 10¹² selects among the following ranges. `make test-sim` runs 100. Seeds from 1,000,000,000 on write values of up to
// 64 KiB, so that snapshots link WAL segments. They are slower, and `make test-sim` runs 24 of them. Seeds from
// 500,000,000 up to those also run two processes of one member, each reached by some peers. `make test-sim` runs 300 of
// them. Seeds from 250,000,000 up to those apply the log in parts at a start, as a replica does with a log that is too
// long for its memory. `make test-sim` runs 300 of these too. Seeds from 125,000,000 up to those add the clients of
// locks, and 5 s without faults at the start. `make test-sim` runs 300 as well. Among them, those from 200,000,000 on
// have the clients of the other primitives instead, and it runs 150.
//
//   - Network: Loss, duplication, reordering, delays of seconds, round trips of up to 0.9 election timeouts, partitions
//     that drop or buffer, one-way partitions, false reports of a dead peer.
//   - Process: Kill, shutdown, pause, host suspension, a stalled storage, apply or snapshot stage.
//   - Slow machine: Delay, packet loss with retransmissions, a narrow link with one queue or fair ones, a CPU quota.
//   - Disk: Syncs of up to an election timeout. Power loss on one, several or all machines; a crash, EIO or ENOSPC at
//     any file or witness operation; torn writes; unordered directory changes.
//   - Lost data: An empty disk, an older copy, a flipped bit, a zeroed block, a truncated or missing file; moves
//     between two machines that each keep their disk and witness.
//   - Clocks: CLOCK_BOOTTIME rate ±10%, CLOCK_MONOTONIC_RAW rate ±0.05%, new origins at a reboot.
//   - Operator: Leadership transfers; adding, promoting, updating and removing members; raising the cluster version.
//
// Data is lost only within the fault model:
//
//   - The replicas that have lost data and are not yet verified again are a minority of the voters.
//   - Together with members that never received a log, they are no majority. The cluster would otherwise wait for the
//     operator.
//   - If no voter of an earlier membership is both intact and still a voter, the last to lose its data hears from a
//     current member when it starts.
//   - A witness is never rolled back on its own machine.
//
// Seeds from 75,000,000 up to 100,000,000 add speculative reads, and those from 70,000,000 reports of overload.
//
// # Checkers
//
//   - durability: No applied revision ever changes or disappears. A witness verifies only a disk with the committed
//     entries that it acknowledged. A start finds no damage unless a fault caused it.
//   - linearizability: Each result matches the history at a revision no lower than any applied before the request.
//   - revisions: Each revision is one request or one lease's end; no write is applied twice; a response carries its own
//     revision.
//   - watches: Every replica's history is complete and ordered above its compaction revision, with correct previous
//     values, and fails explicitly below it.
//   - expiry: No lease ends before its TTL has passed, in real time, since the last acknowledged renewal was sent. Its
//     end deletes exactly its keys. Log time advances whenever writes commit, unless an apply stage is stalled.
//   - locks: An acquisition succeeds only on a free lock, a fenced write only with the current token, and only the
//     holder or its lease releases a lock.
//   - minority: Each success causally follows messages that a majority sent after the request, or at most one election
//     timeout before it for a read in lease mode.
//   - single leader: One process leads each term.
//   - state hash: All replicas have the same hash, revision and log time at each index, and the same partial hash while
//     a delete is pending.
//   - liveness: Within 30 s after the faults end, every member serves a write and a read. Within 30 s more, all
//     requests complete, leases expire and replicas converge.
//
// # Scripted schedules
//
// The *_test.go files script schedules that random runs reach rarely or never. Each runs in both read modes and cluster
// versions, with 20 timings in all, under the same checkers. Those of a slow machine also bound the latency and the
// number of leader changes. Those of discovery_test.go run the production discovery on erased machines, such as those of
// replaced voters, which must form no second cluster.
package sim
