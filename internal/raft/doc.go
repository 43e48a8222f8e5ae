// Package raft is the consensus core. It has no I/O, clock, goroutine or global
// randomness: its driver supplies time and messages, and carries out its output.
//
// The driver repeats these steps: collect inputs; sample the clock and call SetTime;
// deliver the inputs; call Flush; act on the Take methods. The sample must be taken
// after the inputs arrived, because vote promises, the leader lease and log time rely on it.
//
// A node is unverified until it has proof that its disk is not older than what it
// once acknowledged. It then counts toward no majority. docs/architecture.md gives the rules.
//
// It departs from the Raft paper in how it confirms reads, keeps time, replaces a leader and trusts a disk.
//
// # Reads
//
// A linearizable read waits for a barrier: a commit index that a majority confirmed after the read arrived, and then
// for that index to be applied. The leader numbers its broadcasts, and followers echo the number. A read is confirmed
// only by a broadcast that started after it reached the leader. A follower sends one request for all its waiting reads.
// That request also counts as the follower's own confirmation.
//
// The leader also offers the unconfirmed index at once, while the follower asks other voters for their term. The read
// is confirmed when a majority has answered in the leader's term, after one round trip. The leader's broadcast confirms
// it if the membership is changing, or if a voter is slow.
//
// With --read-mode=lease the leader skips the broadcast while it holds a majority of promises:
//
//   - A follower that hears the leader promises not to vote for an election timeout, at most 1 s.
//   - The lease ends 0.8 of the promise after the message's send time, on CLOCK_BOOTTIME. The clock is sampled after
//     the read arrived.
//   - A restarted replica refuses votes for 1 s, even as the only voter. A leader that starts a transfer has no lease
//     for the rest of its term. The lease is always computed from the current voters.
//
// A hypervisor that freezes every clock breaks these assumptions, so the mode is off by default.
//
// A leader can also answer a proxy's reads speculatively, once its commit index is applied, and names the processes
// that it counts as voters. The proxy holds the response until enough of them report the leader's term, or until a
// barrier on the leader does (journal/speculative-reads.md).
//
// # Leases and log time
//
// Renewals go through the log and are acknowledged after commit. Expiry runs on log time, a replicated counter that the
// leader stamps on each entry. It adds 0.999 of the CLOCK_MONOTONIC_RAW time since the previous entry was stamped or
// received, at most 250 ms. It adds nothing while the unapplied entries span over half an election timeout, on the
// leader or on so many followers that no majority remains. A leader whose apply stalls alone hands over after an
// election timeout. Log time therefore never runs faster than real time, downtime is not charged, and elections do not
// reset TTLs. Applying an entry expires the leases that are due at its stamp. While leases exist, the leader stamps at
// least every 100 ms.
//
// # Failover
//
//   - The leader shuts down: It transfers leadership first.
//   - Its process dies: Followers see the connection close and a new one refused, and campaign at once. In lease mode
//     they first wait for the end of their promises.
//   - It freezes or is cut off: A majority misses its probes. In lease mode it takes about an election timeout.
//   - It is slow: A majority finds it slow. In lease mode the promises then take another second, in which it still
//     serves.
//   - It hears no majority, or its disk stalls for an election timeout: It resigns and says so.
//   - It needs a follower whose disk has stalled: Followers report that. It resigns if one of them reaches a majority
//     that could commit, and a stalled voter grants no PreVote.
//
// Elections use PreVote, and a replica that hears its leader refuses votes, so a flapping replica does not disturb the
// others. Campaigns are staggered, their timers allow for the duration of a sync, and a process does not count its own
// pause as the silence of another.
//
// All members probe each other on a second connection, which also carries votes and read confirmations. The thresholds
// are in raft/probes.go and raft/suspicion.go, and grow with an election timeout above 1 s.
//
//   - A member finds a peer slow if its delay to it is well above that to the nearest majority. Packet loss and a
//     stalled process count as delay. Stalls suffice from 45% of the time, or from 20% if they last for 5 s and a
//     nearby majority hardly stalls.
//   - If only the second connection to a peer works, as on a path that drops large packets, the first is dialed again
//     with small TCP segments.
//   - A follower that suspects the leader says so in its probes, makes no further lease promise, and goes on following.
//     Once a verified majority suspects and its promises have ended, all stop accepting that leader's appends and elect
//     another. One that sees no new term within a second follows again.
//   - Overload moves with the leadership, so each change that does not help delays the next one longer, unless the
//     former leader stays slow as a follower.
//   - A leader outside --leader-zone hands over to a member in it that has been healthy and reached a majority for a
//     few seconds, and is not shutting down. A handover that fails delays the next.
//
// # Recovery
//
// A start loads the snapshot and replays the WAL. It trims a torn last batch, and renames any other file that fails its
// checksum to *.damaged. So it does with files that name another cluster. An intact log above four times the snapshot log
// size is not loaded whole: the start applies its committed entries in parts, before it joins the cluster. A client's
// value can look like a batch, so a batch counts only if it has the random ID of its log. Before any repair, a start
// saves in `floor` that the disk was empty, damaged or behind its witness. Until a verification clears that, trust-disk
// and a restore refuse the disk, and one that was empty counts as empty in elections.
//
// A replica cannot tell from its disk that the disk is old. Each start is therefore unverified, and draws a random
// incarnation that every message carries. An unverified replica answers no client and counts toward no majority. It
// becomes verified in one of three ways:
//
//  1. Witness. After each sync, a verified replica records its disk ID and WAL sequence number in a file on tmpfs,
//     outside the data directory. If the disk is intact and not behind that file at start, it is current. This covers
//     crashes and upgrades. A reboot loses the witness. Another path, another witness directory or a copy of the files
//     invalidates it.
//  2. Catch-up. The leader appends an entry after it learns of the incarnation, and commits it without that replica.
//     The replica is verified once it has saved the entry and learned that it committed.
//  3. Unanimous election. A candidate that every voter votes for holds every committed entry that still exists. An
//     unverified voter grants only a request that names its incarnation. This is how a cluster starts for the first
//     time and after a power loss on all machines.
//
// A witness knows only its own machine. So the replicas that take part in a catch-up or a unanimous election save which
// member it verifies, and pass that on in elections. Each member also announces a count of its own verifications, which
// includes trust-disk. A replica that relies on its witness and hears of a verification that it has not saved becomes
// unverified.
//
// So does any process that hears of a later verification than its own, so of two processes of one member at most one
// counts. One that has served, and learns that another was verified, exits. A peer that sees both keeps the one that
// answers at the member's peer address, and refuses the other.
//
// A partial or old log ends in an earlier membership, which must not decide anything. So each replica keeps a commit
// bound: the position of the newest committed membership change that it has heard of, or else of the first committed
// entry, so that a cluster that has committed never elects from empty logs. Peers send it when they connect, append and vote,
// and it is saved in the file `floor` before any entry. A log below the bound neither campaigns nor
// receives a vote, and a start waits 1 s for peers' bounds. A copy of the bound and the voters is kept beside the
// witness, so it outlives the disk. A replica believes that it was removed only if the sender has applied more than it
// has, up to the bound at least.
//
// The cost: a cluster waits while verified replicas are a minority and a voter is down. It also waits if a majority is
// empty while another member has data. docs/operations.md gives the remedies.
//
// # Differences from the Raft paper
//
//   - Verification, as above.
//   - Membership changes one member at a time and takes effect when its entry is appended. Each term's first entry
//     repeats the membership.
//   - A new member is always a learner first. A promotion to an odd number of voters needs every voter to be healthy,
//     and the new voter counts only once its promotion has committed. Both rules keep lost disks from reviving an
//     earlier membership.
//   - A leader replaces a dead voter by a spare in two such changes. The first records the second in the membership, so
//     any leader completes it.
//   - A follower may apply a committed entry before it has saved it.
//   - Until a term's first entry commits, the read index is that entry's index.
//
// # Exhaustive search
//
// TestExhaustiveSearch in internal/raft runs the production Raft core through every sequence of steps up to a depth. It
// starts from fourteen idle clusters of two to five nodes, in both read modes. Two have grown from one or two voters,
// and three have spares. In four, a member runs on two machines, and each step reaches either one.
//
//	go test ./internal/raft -run Exhaustive -v                              # 1 to 3 steps; part of make test
//	go test ./internal/raft -run Exhaustive -v -search-depth 3 -timeout 0   # 2 to 4 steps; several CPU-minutes
//
// A step is one of these, in each of its variants:
//
//   - A campaign, heartbeat, suspicion of the leader, write, transfer, promotion, removal or replacement by a spare:
//     Every subset of connected nodes; the loss of all messages after any exchange; a leader's slow disk; an idle
//     period before a campaign or a suspicion.
//   - A restart: With the witness, after a reboot, after a power loss on all nodes, with an empty disk, or with an old
//     one.
//
// Each state must have one leader per term, one entry per committed index, no stale read, and no leader that counts a
// replaced process. From each state before the last step, any majority with witnesses must commit again after a
// restart. Wherever a log conflicts with a leader's, that node also campaigns in every set without the leader, and then
// all commit bounds and the delayed messages arrive. The search has no snapshots, and delays no other message past a
// step; the random runs have both.
package raft
