package raft

import "time"

// maxMessageBytes limits the entries of one message, unless a single entry is larger.
const maxMessageBytes = 1 << 20

// progress is the leader's knowledge of one incarnation of a peer.
type progress struct {
	id          MemberID
	incarnation Incarnation
	isVerified  bool
	// verificationIndex is an entry that was appended after the leader learned of the incarnation.
	verificationIndex uint64
	isUnanimous       bool
	// minVerifiedRound is the first round whose appends all carried the verifications to this incarnation.
	minVerifiedRound uint64

	// Entries up to sentIndex are assumed to arrive; a rejection rewinds it.
	matchIndex, sentIndex uint64
	// sentTerm is the term of the entry at sentIndex, or zero if it is not known.
	sentTerm uint64
	// minWindowStart is where the flow-control window starts while matchIndex is lower.
	minWindowStart               uint64
	epoch                        uint64
	isBacklogged, isApplyStalled bool
	hasApplyLag, isDiskStalled   bool
	// isThrottled is the NeedsThrottling of the latest append.
	isThrottled bool
	// throttlingDeadline ends the time in which large proposals may wait for this peer.
	throttlingDeadline time.Duration

	sentCommitIndex, sentRound, sentReadSequence, sentOfferedSequence uint64
	round                                                             uint64
	// contactTime is the send time of the latest answered message. responseTime is when that answer
	// arrived, so it stays recent while messages flow in both directions, however long they take.
	contactTime, responseTime, leaseEndTime time.Duration
	// isDown is true from ReportPeerDown until the next response.
	isDown bool
	reads  readQueue

	logRead  logReadState
	snapshot snapshotTransfer
}

type snapshotTransfer struct {
	isNeeded, isSending bool
	// retryTime is the earliest start of another transfer.
	retryTime time.Duration
	// minIndex is at most the index of the latest snapshot. It is zero once the peer has reached the log in memory.
	minIndex uint64
}

func (p *progress) rewindSentIndex(index uint64) {
	p.sentIndex, p.sentTerm, p.minWindowStart = index, 0, index
	p.epoch++
}

func (p *progress) getWindowStart() uint64 { return max(p.matchIndex, p.minWindowStart) }

// needsVerification applies to an unverified response. One that follows a verified one shows that the peer has heard of a later verification.
func (p *progress) needsVerification(round uint64) bool {
	if p.isVerified {
		return round > p.round
	}
	return p.verificationIndex == 0
}

func (n *Node) handleAppendResponse(m *Message) {
	peer := n.leader.findPeer(m.From)
	// A response without a round only carried the term to a stale leader.
	if peer == nil || m.Round == 0 {
		return
	}
	if m.Incarnation != peer.incarnation {
		// A late response of an earlier process would cost the current one its verification.
		if m.SendTime < peer.contactTime {
			return
		}
		var minVerifiedRound uint64
		if peer.incarnation != (Incarnation{}) {
			minVerifiedRound, n.leader.isRoundNeeded = n.leader.round+1, true
		}
		// Nothing that another incarnation acknowledged is known to be on this one's disk.
		*peer = progress{
			id: peer.id, incarnation: m.Incarnation, sentIndex: peer.sentIndex, minWindowStart: peer.minWindowStart,
			epoch: peer.epoch, sentRound: peer.sentRound, snapshot: peer.snapshot, minVerifiedRound: minVerifiedRound,
		}
	}
	// A response that was sent while unverified carries no promise or confirmation, however late it arrives.
	if m.IsVerified && m.Round >= peer.minVerifiedRound {
		if !peer.isVerified && !peer.isUnanimous {
			// From the moment at which this process counts, a former one must learn that it was replaced.
			n.recordVerification(Verification{ID: peer.id, VerificationCount: getLeaderCount(min(m.VerificationIndex, m.Commit))})
		}
		peer.isVerified = true
		peer.round = max(peer.round, m.Round)
		peer.leaseEndTime = max(peer.leaseEndTime, m.SendTime+getLeaseDuration(m.Promise))
		n.enqueueRead(&peer.reads, m.ReadSequence)
	} else if !m.IsVerified && peer.needsVerification(m.Round) {
		if peer.isVerified {
			// A verified response that is still on its way is older than this one.
			peer.minVerifiedRound = m.Round + 1
		}
		n.appendOwnEntry(EntryTick, nil)
		peer.isVerified, peer.isUnanimous = false, false
		peer.verificationIndex, n.leader.lastVerificationIndex = n.log.lastIndex, n.log.lastIndex
		n.recordVerification(Verification{ID: peer.id, Term: n.term, Index: n.log.lastIndex})
	}
	if m.SendTime > peer.contactTime {
		peer.contactTime, peer.responseTime = m.SendTime, n.now.Boot
	}
	peer.isDown, peer.isDiskStalled = false, m.IsDiskStalled
	peer.isBacklogged, peer.isApplyStalled, peer.hasApplyLag = m.IsBacklogged, m.IsApplyStalled, m.NeedsThrottling
	peer.matchIndex = max(peer.matchIndex, m.MatchIndex)
	if m.IsRejected && m.Epoch == peer.epoch {
		index := n.log.findPossibleMatch(m.Index, m.LogTerm)
		if index < n.log.baseIndex {
			// The terms of the discarded entries are not at hand, so only the peer's committed entries are sure to match.
			index = min(index, m.Commit)
		}
		peer.rewindSentIndex(index)
	}
	// Committed entries match whether or not the peer has saved them, as after a snapshot.
	if knownIndex := max(peer.matchIndex, m.Commit); knownIndex > peer.sentIndex {
		peer.rewindSentIndex(min(knownIndex, n.log.lastIndex))
	}
	// The peer applies committed entries before it saves them, so its reads need not wait for its disk. IsBacklogged bounds them.
	if m.IsVerified {
		peer.minWindowStart = max(peer.minWindowStart, min(m.Commit, peer.sentIndex))
	}
	for _, proposal := range m.Proposals {
		n.acceptProposal(m.Incarnation, proposal)
	}
}

// replicateLog sends peer whatever it has not been told.
func (n *Node) replicateLog(peer *progress) {
	// The size of the unacknowledged entries is known only while all of them are in memory.
	isInMemory := peer.getWindowStart() >= n.log.baseIndex
	inflightBytes := peer.logRead.inflightBytes
	if isInMemory {
		inflightBytes = n.log.countBytes(peer.getWindowStart(), peer.sentIndex)
	}
	if n.isLongQueue(inflightBytes) && n.hasUnsentUpdate(peer) {
		n.queueMessage(n.buildHeartbeat(peer))
	}
	transfer := &peer.snapshot
	if peer.matchIndex >= n.log.baseIndex {
		transfer.minIndex = 0
	}
	mayRepair := !isInMemory && !transfer.isSending && n.isResponsive(peer)
	peer.logRead.isNeeded = mayRepair && n.mayReadLogFor(peer)
	transfer.isNeeded = mayRepair && peer.sentIndex < n.log.baseIndex && peer.sentIndex <= peer.logRead.missingIndex && n.now.Boot >= transfer.retryTime
	for isInMemory && peer.sentIndex < n.log.lastIndex && !peer.isBacklogged {
		windowBytes := n.config.MaxInflightBytes - n.log.countBytes(peer.getWindowStart(), peer.sentIndex)
		if windowBytes <= 0 {
			break
		}
		lastIndex := max(peer.sentIndex+1, n.log.findIndexWithinBytes(peer.sentIndex, min(windowBytes, maxMessageBytes)))
		start := len(n.entryBuffer)
		n.entryBuffer = n.log.copyEntries(n.entryBuffer, peer.sentIndex, lastIndex)
		n.sendAppend(peer, n.entryBuffer[start:])
	}
	// An append follows every heartbeat, because only its position reveals lost entries.
	if n.hasUnsentUpdate(peer) {
		n.sendAppend(peer, nil)
	}
}

// hasUnsentUpdate reports whether a field of buildHeartbeat has changed since the latest append to peer.
func (n *Node) hasUnsentUpdate(peer *progress) bool {
	return peer.sentRound < n.leader.round || peer.sentReadSequence < peer.reads.confirmedSequence || peer.isThrottled != n.leader.isThrottling ||
		peer.sentCommitIndex < min(n.commitIndex, peer.sentIndex) || peer.sentOfferedSequence < n.findReadOffer(peer).sequence
}

// isLongQueue reports whether unacknowledgedBytes take so long to transmit that overtaking them is worth a second message.
func (n *Node) isLongQueue(unacknowledgedBytes int64) bool {
	return unacknowledgedBytes > n.config.MaxInflightBytes/16
}

func (n *Node) buildHeartbeat(peer *progress) Message {
	m := Message{
		Type: MessageHeartbeat, To: peer.id, Target: peer.incarnation, Epoch: peer.epoch, Commit: n.commitIndex,
		Round: n.leader.round, SendTime: n.now.Boot, LeaderLogTime: uint64(n.EstimateLogTime()), NeedsThrottling: n.leader.isThrottling,
		ReadSequence: peer.reads.confirmedSequence, ReadIndex: peer.reads.confirmedIndex,
		AcceptedSequence: n.leader.acceptedSequences[peer.incarnation],
	}
	offer := n.findReadOffer(peer)
	m.OfferedSequence, m.OfferedIndex = offer.sequence, offer.index
	if !peer.isVerified || peer.matchIndex < max(n.leader.termStartIndex, n.leader.lastVerificationIndex) {
		m.Verifications = n.getAnnouncedVerifications()
	}
	if !peer.isVerified {
		m.VerificationIndex, m.IsUnanimous = peer.verificationIndex, peer.isUnanimous
	}
	return m
}

// sendAppend sends entries, which follow peer.sentIndex and may be none.
func (n *Node) sendAppend(peer *progress, entries []Entry) {
	m := n.buildHeartbeat(peer)
	m.Type, m.Entries, m.MayCompress = MessageAppend, entries, n.isPeerDelayed(peer.id)
	if peer.sentIndex >= n.log.baseIndex {
		peer.sentTerm = n.log.getTerm(peer.sentIndex)
	}
	// Without a known term, the peer gets position zero, which matches every log.
	if peer.sentTerm != 0 {
		m.Index, m.LogTerm = peer.sentIndex, peer.sentTerm
	}
	if last := len(entries) - 1; last >= 0 {
		peer.sentIndex, peer.sentTerm = entries[last].Index, entries[last].Term
	}
	peer.sentCommitIndex, peer.isThrottled = n.commitIndex, m.NeedsThrottling
	peer.sentRound, peer.sentReadSequence, peer.sentOfferedSequence = m.Round, m.ReadSequence, m.OfferedSequence
	n.queueMessage(m)
}

// TakeSnapshotRequest returns the header for a snapshot that a peer needs.
// The driver sends the applied state and then calls ReportSnapshotSent.
func (n *Node) TakeSnapshotRequest() (Message, bool) {
	for _, peer := range n.leader.peers {
		if peer.snapshot.isNeeded {
			peer.snapshot = snapshotTransfer{isSending: true, minIndex: n.appliedIndex}
			return n.addSender(Message{Type: MessageSnapshot, To: peer.id}), true
		}
	}
	return Message{}, false
}

// ReportSnapshotSent ends the transfer that header started, successful or not.
func (n *Node) ReportSnapshotSent(header *Message) {
	if peer := n.leader.findPeer(header.To); peer != nil && header.Term == n.term {
		// On success the peer's next response moves sentIndex, well before retryTime.
		peer.snapshot = snapshotTransfer{retryTime: n.now.Boot + n.config.ElectionTimeout, minIndex: peer.snapshot.minIndex}
	}
}

// ReportPeerConnected reports a new connection to id; earlier messages may be lost.
func (n *Node) ReportPeerConnected(id MemberID) {
	// The peer may have restarted in a membership that lacks this node, and would not ask it for a vote.
	n.queueMessage(Message{Type: MessageCommitBound, To: id})
	if peer := n.leader.findPeer(id); peer != nil {
		peer.sentRound = 0
	} else if id == n.leaderID {
		n.follower.lastResponse = responseSummary{}
		n.proposals.forwardedCount = 0
	}
}
