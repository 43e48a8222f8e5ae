package raft

import (
	"slices"
	"time"
)

const (
	// maxMessageBytes limits the entries of one message, unless a single entry is larger.
	maxMessageBytes = 1 << 20
	// recoveryRetentionFactor multiplies the retained log from the start of a snapshot transfer
	// until its follower has caught up. A shorter log would force one transfer after another.
	recoveryRetentionFactor = 4
	// recoveryTimeoutFactor election timeouts without a response end that retention.
	recoveryTimeoutFactor = 10
)

// progress is the leader's knowledge of one incarnation of a peer.
type progress struct {
	id          MemberID
	incarnation Incarnation
	isVerified  bool
	// admissionIndex is an entry that was appended after the leader learned of the incarnation.
	admissionIndex uint64
	isUnanimous    bool
	// minVerifiedRound is the first round whose appends all carried the admissions to this incarnation.
	minVerifiedRound uint64

	// Entries up to sentIndex are assumed to arrive; a rejection rewinds it.
	matchIndex, sentIndex uint64
	// rewindIndex is where the flow-control window starts while matchIndex is lower.
	rewindIndex                  uint64
	epoch                        uint64
	isBacklogged, isApplyStalled bool

	sentCommitIndex, sentRound, sentReadSequence, sentOfferedSequence uint64
	round                                                             uint64
	// contactTime is the send time of the latest answered message. responseTime is when that answer
	// arrived, so it stays recent while messages flow in both directions, however long they take.
	contactTime, responseTime, leaseEndTime time.Duration
	// isDown is true from ReportPeerDown until the next response.
	isDown bool
	reads  readQueue
	pacer  sendPacer

	snapshot snapshotTransfer
}

type snapshotTransfer struct {
	isNeeded, isSending bool
	// index is that of the last snapshot sent, until the peer has caught up with the entries after it.
	index uint64
	// retryTime is the earliest start of another transfer.
	retryTime time.Duration
}

func (p *progress) rewindSentIndex(index uint64) {
	p.sentIndex, p.rewindIndex = index, index
	p.epoch++
}

// needsAdmission applies to an unverified response. One that follows a verified one shows that the peer has found its witness stale.
func (p *progress) needsAdmission(round uint64) bool {
	if p.isVerified {
		return round > p.round
	}
	return p.admissionIndex == 0
}

func (l *leaderState) hasRecoveringFollower() bool {
	return slices.ContainsFunc(l.peers, func(peer *progress) bool {
		return peer.snapshot.isSending || peer.snapshot.index != 0
	})
}

func (n *Node) handleAppendResponse(m *Message) {
	peer := n.leader.findPeer(m.From)
	// A response without a round only carried the term to a stale leader.
	if peer == nil || m.Round == 0 {
		return
	}
	if m.Incarnation != peer.incarnation {
		var minVerifiedRound uint64
		if peer.incarnation != (Incarnation{}) {
			minVerifiedRound, n.leader.isRoundNeeded = n.leader.round+1, true
		}
		// Nothing that another incarnation acknowledged is known to be on this one's disk.
		*peer = progress{
			id: peer.id, incarnation: m.Incarnation, sentIndex: peer.sentIndex, rewindIndex: peer.rewindIndex,
			epoch: peer.epoch, sentRound: peer.sentRound, snapshot: peer.snapshot, minVerifiedRound: minVerifiedRound,
		}
	}
	// A response that was sent while unverified carries no promise or confirmation, however late it arrives.
	if m.IsVerified && m.Round >= peer.minVerifiedRound {
		peer.isVerified = true
		// Only a new round is answered at once.
		if m.Round > peer.round {
			peer.round = m.Round
			peer.pacer.recordRoundTrip(n.now.Boot - m.SendTime)
		}
		peer.leaseEndTime = max(peer.leaseEndTime, m.SendTime+getLeaseDuration(m.Promise))
		n.enqueueRead(&peer.reads, m.ReadSequence)
	} else if !m.IsVerified && peer.needsAdmission(m.Round) {
		n.appendOwnEntry(EntryTick, nil)
		peer.isVerified, peer.isUnanimous = false, false
		peer.admissionIndex, n.leader.lastAdmissionIndex = n.log.lastIndex, n.log.lastIndex
		n.recordAdmission(Admission{ID: peer.id, Term: n.term, Index: n.log.lastIndex})
	}
	if m.SendTime > peer.contactTime {
		peer.contactTime, peer.responseTime = m.SendTime, n.now.Boot
	}
	peer.isDown = false
	peer.isBacklogged, peer.isApplyStalled = m.IsBacklogged, m.IsApplyStalled
	peer.matchIndex = max(peer.matchIndex, m.MatchIndex)
	if m.IsRejected && m.Epoch == peer.epoch {
		peer.rewindSentIndex(n.log.findPossibleMatch(m.Index, m.LogTerm))
	}
	// Committed entries match whether or not the peer has saved them, as after a snapshot.
	if knownIndex := max(peer.matchIndex, m.Commit); knownIndex > peer.sentIndex {
		peer.rewindSentIndex(min(knownIndex, n.log.lastIndex))
	}
	if peer.snapshot.index != 0 && peer.matchIndex >= peer.snapshot.index &&
		n.log.countBytes(peer.matchIndex, n.log.lastIndex) <= n.config.RetainedLogBytes/2 {
		peer.snapshot.index = 0
	}
	for _, proposal := range m.Proposals {
		n.acceptProposal(m.Incarnation, proposal)
	}
}

// replicateLog sends peer whatever it has not been told.
func (n *Node) replicateLog(peer *progress) {
	hasEntries := peer.sentIndex >= n.log.baseIndex
	transfer := &peer.snapshot
	if n.now.Boot-peer.responseTime > recoveryTimeoutFactor*n.config.ElectionTimeout {
		transfer.index = 0
	}
	transfer.isNeeded = !hasEntries && !transfer.isSending && n.isResponsive(peer) && n.now.Boot >= transfer.retryTime
	for hasEntries && peer.sentIndex < n.log.lastIndex && !peer.isBacklogged {
		windowBytes := n.config.MaxInflightBytes - n.log.countBytes(max(peer.matchIndex, peer.rewindIndex), peer.sentIndex)
		if windowBytes <= 0 {
			break
		}
		n.sendAppend(peer, max(peer.sentIndex+1, n.log.findIndexWithinBytes(peer.sentIndex, min(windowBytes, maxMessageBytes))))
	}
	if peer.sentRound < n.leader.round || peer.sentReadSequence < peer.reads.confirmedSequence ||
		peer.sentCommitIndex < min(n.commitIndex, peer.sentIndex) || peer.sentOfferedSequence < n.findReadOffer(peer).sequence {
		n.sendAppend(peer, peer.sentIndex)
	}
}

// sendAppend sends the entries after peer.sentIndex up to lastIndex, which may be none.
func (n *Node) sendAppend(peer *progress, lastIndex uint64) {
	m := Message{
		Type: MessageAppend, To: peer.id, Target: peer.incarnation, Epoch: peer.epoch, Commit: n.commitIndex,
		Round: n.leader.round, SendTime: n.now.Boot,
		ReadSequence: peer.reads.confirmedSequence, ReadIndex: peer.reads.confirmedIndex,
		AcceptedSequence: n.leader.acceptedSequences[peer.incarnation],
	}
	offer := n.findReadOffer(peer)
	m.OfferedSequence, m.OfferedIndex, peer.sentOfferedSequence = offer.sequence, offer.index, offer.sequence
	if !peer.isVerified || peer.matchIndex < max(n.leader.termStartIndex, n.leader.lastAdmissionIndex) {
		m.Admissions = n.admissions
	}
	if !peer.isVerified {
		m.AdmissionIndex, m.IsUnanimous = peer.admissionIndex, peer.isUnanimous
	}
	// A peer that needs a snapshot gets position zero, which matches every log.
	if peer.sentIndex >= n.log.baseIndex {
		m.Index, m.LogTerm = peer.sentIndex, n.log.getTerm(peer.sentIndex)
		start := len(n.entryBuffer)
		n.entryBuffer = n.log.copyEntries(n.entryBuffer, peer.sentIndex, lastIndex)
		m.Entries = n.entryBuffer[start:]
	}
	peer.sentIndex, peer.sentCommitIndex = lastIndex, n.commitIndex
	peer.sentRound, peer.sentReadSequence = m.Round, m.ReadSequence
	n.queueMessage(m)
}

// TakeSnapshotRequest returns the header for a snapshot that a peer needs.
// The driver sends the applied state and then calls ReportSnapshotSent.
func (n *Node) TakeSnapshotRequest() (Message, bool) {
	for _, peer := range n.leader.peers {
		if peer.snapshot.isNeeded {
			peer.snapshot = snapshotTransfer{isSending: true}
			return n.addSender(Message{Type: MessageSnapshot, To: peer.id}), true
		}
	}
	return Message{}, false
}

// ReportSnapshotSent ends the transfer that header started, successful or not.
func (n *Node) ReportSnapshotSent(header *Message, index uint64) {
	if peer := n.leader.findPeer(header.To); peer != nil && header.Term == n.term {
		// On success the peer's next response moves sentIndex, well before retryTime.
		peer.snapshot = snapshotTransfer{index: index, retryTime: n.now.Boot + n.config.ElectionTimeout}
	}
}

// ReportPeerConnected reports a new connection to id; earlier messages may be lost.
func (n *Node) ReportPeerConnected(id MemberID) {
	// The peer may have restarted in a membership that lacks this node, and would not ask it for a vote.
	n.queueMessage(Message{Type: MessageFloor, To: id})
	if peer := n.leader.findPeer(id); peer != nil {
		peer.sentRound = 0
	} else if id == n.leaderID {
		n.follower.lastResponse = responseSummary{}
		n.proposals.forwardedCount = 0
	}
}
