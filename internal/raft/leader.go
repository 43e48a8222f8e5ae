package raft

import (
	"slices"
	"time"
)

// leaderState is valid for one term.
type leaderState struct {
	// peers holds every other member, in a deterministic order.
	peers          []*progress
	termStartIndex uint64
	// lastVerificationIndex is this term's latest verification entry. Appends carry the verifications until the peer has saved it.
	lastVerificationIndex uint64
	electionTime          time.Duration
	// electionRunTime is the probeState.runTime at electionTime.
	electionRunTime time.Duration
	// predecessorLogTime is this term's minimum of EstimateLogTime. It affects no entry.
	predecessorLogTime time.Duration

	// round numbers the broadcasts that confirm leadership. A heartbeat is a round.
	round         uint64
	roundSendTime time.Duration
	isRoundNeeded bool
	ownReads      readQueue

	// isThrottling is true while some peer needs it: see updateThrottling.
	isThrottling bool

	// acceptedSequences holds the last accepted proposal of each incarnation.
	acceptedSequences map[Incarnation]uint64

	// applyProgressTime is when the apply stage was last seen not to be stalled.
	applyProgressTime time.Duration
	// blockingDeadline, if not zero, is when this leader makes way for a majority without stalled disks.
	blockingDeadline time.Duration

	// quorumCheck precedes the next step of a replacement by a spare.
	quorumCheck quorumCheck

	transferTarget   MemberID
	transferDeadline time.Duration
	hasSentTimeout   bool
	// isLeaseDisabled is set for the rest of a term by a transfer, whose votes ignore promises.
	isLeaseDisabled bool
}

func (l *leaderState) findPeer(id MemberID) *progress {
	for _, peer := range l.peers {
		if peer.id == id {
			return peer
		}
	}
	return nil
}

func (n *Node) becomeLeader(isUnanimous bool) {
	n.markVerified(generation{term: n.term})
	n.role, n.leaderID = roleLeader, n.config.ID
	n.election.waitReason = ""
	n.concludeAutomaticTransfer(n.config.ID)
	n.leader = leaderState{
		termStartIndex: n.log.lastIndex + 1, electionTime: n.now.Boot, applyProgressTime: n.now.Boot,
		isRoundNeeded: true, acceptedSequences: map[Incarnation]uint64{}, predecessorLogTime: n.estimatePredecessorLogTime(),
		electionRunTime: n.probes.runTime,
	}
	n.addMissingPeers()
	for _, peer := range n.leader.peers {
		if vote, hasVoted := n.election.ballots[peer.id]; hasVoted && isUnanimous && !vote.isVerified {
			peer.incarnation, peer.verificationIndex, peer.isUnanimous = vote.incarnation, n.leader.termStartIndex, true
		}
	}
	n.appendOwnEntry(EntryTermStart, appendJSON(nil, ChangeOutcome{Membership: n.log.getMembership()}))
}

// addMissingPeers includes members whose removal is uncommitted, so that they learn of it.
func (n *Node) addMissingPeers() {
	for _, member := range slices.Concat(n.log.getMembership(), n.log.getMembershipAt(n.commitIndex)) {
		if member.ID != n.config.ID && n.leader.findPeer(member.ID) == nil {
			peer := &progress{id: member.ID}
			peer.rewindSentIndex(n.log.lastIndex)
			n.leader.peers = append(n.leader.peers, peer)
		}
	}
}

func (n *Node) appendOwnEntry(entryType EntryType, data []byte) {
	n.log.appendEntry(Entry{Index: n.log.lastIndex + 1, Term: n.term, LogTime: n.stampLogTime(), Type: entryType, Data: data})
}

func (n *Node) flushLeader() {
	l := &n.leader
	if n.hasLostQuorum() || (n.isDiskStalled() && n.log.getMembership().CountVoters() > 1) {
		n.resignLeadership()
		return
	}
	n.advanceCommitIndex()
	n.raiseCommitBoundFromLog()
	n.transferIfApplyStalls()
	n.transferToPreferredMember()
	n.advanceTransfer()
	n.acceptOwnProposals()
	n.serveReads()
	if n.shouldStartRound() {
		n.promotePendingLearners()
		l.round++
		l.roundSendTime, l.isRoundNeeded = n.now.Boot, false
	}
	n.advanceReplacement()
	n.updateThrottling()
	for _, peer := range l.peers {
		n.replicateLog(peer)
	}
	if membership := n.log.getMembership(); n.commitIndex >= n.log.getMembershipIndex() {
		l.peers = slices.DeleteFunc(l.peers, func(peer *progress) bool {
			return peer.sentCommitIndex >= n.log.getMembershipIndex() &&
				!slices.ContainsFunc(membership, func(member Member) bool { return member.ID == peer.id })
		})
		if !membership.IsVoter(n.config.ID) {
			n.resignLeadership()
		}
	}
}

// hasLostQuorum gives the peers an election timeout for their first response.
func (n *Node) hasLostQuorum() bool {
	return n.leader.electionTime < n.now.Boot-n.config.ElectionTimeout && (!n.hasQuorumWhere(n.isInContact) || n.isBlockingHealthyMajority())
}

// isInContact counts the voters of a unanimous election before they are verified. They need no
// commit for that, only time to catch up, and a new term would abort their snapshot transfers.
func (n *Node) isInContact(id MemberID) bool {
	peer := n.leader.findPeer(id)
	return id == n.config.ID || ((peer.isVerified || peer.isUnanimous) && peer.responseTime >= n.now.Boot-n.config.ElectionTimeout)
}

func (n *Node) shouldStartRound() bool {
	l := &n.leader
	if n.now.Boot-l.roundSendTime >= n.getHeartbeatInterval() {
		return true
	}
	return l.isRoundNeeded && (n.isRoundConfirmed(l.round, 0) || !n.deferUntil(l.roundSendTime+minReadInterval))
}

// resignLeadership steps down and tells the followers, which then need not wait for their election timeout.
func (n *Node) resignLeadership() {
	for _, peer := range n.leader.peers {
		n.queueMessage(Message{Type: MessageResign, To: peer.id})
	}
	n.becomeFollower()
}

// hasQuorumWhere reports whether isCounted holds for a majority of the voters, without a provisional one.
func (n *Node) hasQuorumWhere(isCounted func(MemberID) bool) bool {
	provisionalID := n.log.findProvisionalVoter(n.commitIndex)
	return n.log.getMembership().hasQuorumWhere(func(id MemberID) bool { return id != provisionalID && isCounted(id) })
}

// getQuorumValue returns the highest value that a majority of the voters has reached.
// Unverified peers and a provisional voter count as zero.
func getQuorumValue[T uint64 | time.Duration](n *Node, ownValue T, getValue func(*progress) T) T {
	var buffer [MaxMembers]T
	values := buffer[:0]
	membership, provisionalID := n.log.getMembership(), n.log.findProvisionalVoter(n.commitIndex)
	for index := range membership {
		switch member := &membership[index]; {
		case member.IsLearner:
		case member.ID == provisionalID:
			values = append(values, 0)
		case member.ID == n.config.ID:
			values = append(values, ownValue)
		default:
			var value T
			if peer := n.leader.findPeer(member.ID); peer.isVerified {
				value = getValue(peer)
			}
			values = append(values, value)
		}
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func (n *Node) advanceCommitIndex() {
	index := getQuorumValue(n, n.storage.savedIndex, func(peer *progress) uint64 { return peer.matchIndex })
	// A leader whose disk is slower than the majority would otherwise fall behind without bound, in ever larger writes, and resign.
	index = min(index, n.log.findIndexWithinBytes(n.storage.savedIndex, 2*n.config.MaxInflightBytes))
	if index >= n.leader.termStartIndex {
		n.commitIndex = max(n.commitIndex, index)
	}
}

// isHealthy reports whether id is verified, responsive, saves entries and is close to the end of the log.
func (n *Node) isHealthy(id MemberID) bool {
	if id == n.config.ID {
		return true
	}
	peer := n.leader.findPeer(id)
	return peer != nil && peer.isVerified && n.isResponsive(peer) && !peer.isDown && !peer.isDiskStalled && !peer.isBacklogged &&
		peer.matchIndex >= n.log.baseIndex && n.log.countBytes(peer.matchIndex, n.commitIndex) <= n.config.MaxInflightBytes
}

// isResponsive does not depend on the round trip time, because heartbeats do not wait for responses.
func (n *Node) isResponsive(peer *progress) bool {
	return peer.responseTime != 0 && n.now.Boot-peer.responseTime < n.config.ElectionTimeout/2
}
