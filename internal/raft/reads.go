package raft

import "time"

// minReadInterval spaces a leader's rounds, and a follower's requests, while an earlier one is unanswered.
// Batches then grow with the load, and a long round trip does not make reads wait for the previous one.
const minReadInterval = 200 * time.Microsecond

// backupRoundInterval spaces the rounds that only offered reads wait for. Their followers need them only if a queried voter is slow.
const backupRoundInterval = 2 * time.Millisecond

// readState numbers this node's own read requests. A confirmation of one request
// covers all earlier ones, since they arrived before it.
type readState struct {
	requestTime                       time.Duration
	requestedSequence                 uint64
	confirmedSequence, confirmedIndex uint64
}

type pendingRead struct {
	sequence uint64
	// round is the first round that starts after the request reached the leader.
	round uint64
	index uint64
}

// readQueue holds one member's read requests on the leader.
type readQueue struct {
	pending                           []pendingRead
	receivedSequence                  uint64
	confirmedSequence, confirmedIndex uint64
}

// ShouldRequestReadIndex reports whether reads that have arrived should be requested now, or wait for more to join them.
func (n *Node) ShouldRequestReadIndex() bool {
	return n.role == roleLeader || n.reads.confirmedSequence == n.reads.requestedSequence || !n.deferUntil(n.reads.requestTime+minReadInterval)
}

// RequestReadIndex requests a read index for the reads that have already arrived, and
// returns the request's sequence number. The request stays open across leader changes.
func (n *Node) RequestReadIndex() uint64 {
	n.reads.requestedSequence++
	n.reads.requestTime = n.now.Boot
	return n.reads.requestedSequence
}

// GetConfirmedRead reports that the requests up to sequence may be served once index is applied.
func (n *Node) GetConfirmedRead() (sequence, index uint64) {
	return n.reads.confirmedSequence, n.reads.confirmedIndex
}

func (n *Node) confirmRead(sequence, index uint64) {
	if sequence > n.reads.confirmedSequence {
		n.reads.confirmedSequence, n.reads.confirmedIndex = sequence, index
	}
}

func (n *Node) enqueueRead(queue *readQueue, sequence uint64) {
	if sequence <= queue.receivedSequence {
		return
	}
	queue.receivedSequence = sequence
	// Until the term's first entry commits, commitIndex may trail acknowledged writes; all of them precede that entry.
	read := pendingRead{sequence: sequence, round: n.leader.round + 1, index: max(n.commitIndex, n.leader.termStartIndex)}
	queue.pending = append(queue.pending, read)
}

func (n *Node) serveReads() {
	l := &n.leader
	hasLease := n.hasLeaderLease()
	n.enqueueRead(&l.ownReads, n.reads.requestedSequence)
	if n.confirmQueuedReads(&l.ownReads, n.config.ID, hasLease) {
		l.isRoundNeeded = true
	}
	n.confirmRead(l.ownReads.confirmedSequence, l.ownReads.confirmedIndex)
	for _, peer := range l.peers {
		if n.confirmQueuedReads(&peer.reads, peer.id, hasLease) && (n.findReadOffer(peer).sequence == 0 || !n.deferUntil(l.roundSendTime+backupRoundInterval)) {
			l.isRoundNeeded = true
		}
	}
}

func (n *Node) confirmQueuedReads(queue *readQueue, requester MemberID, hasLease bool) (needsNewRound bool) {
	confirmedCount := 0
	for _, read := range queue.pending {
		if !hasLease && !n.isRoundConfirmed(read.round, requester) {
			break
		}
		queue.confirmedSequence, queue.confirmedIndex = read.sequence, read.index
		confirmedCount++
	}
	queue.pending = queue.pending[:copy(queue.pending, queue.pending[confirmedCount:])]
	return len(queue.pending) > 0 && queue.pending[len(queue.pending)-1].round > n.leader.round
}

// isRoundConfirmed reports whether a majority was still in this term when round started or
// later. The requester of a read counts without an echo: it sent its request in this term,
// after its reads arrived.
func (n *Node) isRoundConfirmed(round uint64, requester MemberID) bool {
	return round <= getQuorumValue(n, round, func(peer *progress) uint64 {
		if peer.id == requester {
			return round
		}
		return peer.round
	})
}

// getLeaseDuration allows for clock rates that differ by up to 10% in each direction.
func getLeaseDuration(promise time.Duration) time.Duration { return promise * 8 / 10 }

// hasLeaderLease is computed from the current voters, so it holds across membership changes.
func (n *Node) hasLeaderLease() bool {
	if !n.config.UseLeaderLease || n.leader.isLeaseDisabled {
		return false
	}
	return n.now.Boot < getQuorumValue(n, n.now.Boot+1, func(peer *progress) time.Duration { return peer.leaseEndTime })
}

// deferUntil reports whether sendTime is in the future, and then asks the driver for a Flush at that time.
func (n *Node) deferUntil(sendTime time.Duration) bool {
	if sendTime <= n.now.Boot {
		return false
	}
	if n.flushTime <= n.now.Boot || sendTime < n.flushTime {
		n.flushTime = sendTime
	}
	return true
}

// GetFlushDelay returns the time after which the driver should take another step even without an input, or zero if no message may be waiting.
func (n *Node) GetFlushDelay() time.Duration { return max(n.flushTime-n.now.Boot, 0) }
