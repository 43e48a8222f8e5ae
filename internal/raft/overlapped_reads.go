package raft

// A follower's read needs the leader's read index, and proof that a majority was still in the leader's term after the read
// arrived. The follower collects that proof itself while it asks the leader, which saves a round trip. It asks as few voters
// as it needs. The leader's own round confirms the read if one of them is slow, and the follower then asks others.

// readAnswer says that a member was verified and in this term after the requests up to sequence were made.
type readAnswer struct {
	id       MemberID
	sequence uint64
}

// overlappedReads is valid for one term.
type overlappedReads struct {
	queriedSequence uint64
	// offers holds the leader's unconfirmed read indexes, in the order of their sequence numbers.
	offers  []pendingRead
	answers []readAnswer
	// rotation selects the voters to ask. It advances at most once per round trip, which ends with rotationSequence.
	rotation         int
	rotationSequence uint64
}

func (n *Node) mayOverlapReads() bool { return !n.config.UseLeaderLease }

// findReadOffer returns the latest unconfirmed read of peer, if the peer knows this leader's verifications and voters:
// the membership is committed at the read's index, and the peer has saved it.
func (n *Node) findReadOffer(peer *progress) pendingRead {
	pending := peer.reads.pending
	if !n.mayOverlapReads() || len(pending) == 0 || peer.matchIndex < n.leader.lastVerificationIndex ||
		min(pending[len(pending)-1].index, peer.matchIndex, n.commitIndex) < n.log.getMembershipIndex() {
		return pendingRead{}
	}
	return pending[len(pending)-1]
}

// queryVoters asks the voters that follow this node in the membership, so that the followers share the work.
func (n *Node) queryVoters() {
	o := &n.follower.reads
	if !n.mayOverlapReads() || !n.isVerified || n.reads.requestedSequence <= max(o.queriedSequence, n.reads.confirmedSequence) {
		return
	}
	o.queriedSequence = n.reads.requestedSequence
	var buffer [MaxMembers]MemberID
	membership, otherIDs, start := n.log.getMembership(), buffer[:0], 0
	for index := range membership {
		if member := &membership[index]; member.ID == n.config.ID {
			start = len(otherIDs)
		} else if !member.IsLearner && member.ID != n.leaderID && !n.isPeerDelayed(member.ID) {
			otherIDs = append(otherIDs, member.ID)
		}
	}
	knownCount := membership.countVotersWhere(func(id MemberID) bool { return id == n.config.ID || id == n.leaderID })
	for offset := range min(membership.GetQuorumSize()-knownCount, len(otherIDs)) {
		verification, _ := findVerification(n.verifications, otherIDs[(start+o.rotation+offset)%len(otherIDs)])
		n.queueMessage(Message{
			Type: MessageTermQuery, To: verification.ID, ReadSequence: o.queriedSequence,
			LogTerm: verification.Term, Index: verification.Index, Epoch: verification.CampaignTerm, Nonce: verification.VerificationCount,
		})
	}
}

func (n *Node) handleTermQuery(m *Message) {
	n.recordVerification(Verification{ID: n.config.ID, Term: m.LogTerm, Index: m.Index, CampaignTerm: m.Epoch, VerificationCount: m.Nonce})
	n.queueMessage(Message{Type: MessageTermAnswer, To: m.From, Target: m.Incarnation, ReadSequence: m.ReadSequence})
}

func (n *Node) handleTermAnswer(m *Message) {
	if !m.IsVerified || m.Target != n.config.Incarnation {
		return
	}
	o := &n.follower.reads
	if answer := o.findAnswer(m.From); answer != nil {
		answer.sequence = max(answer.sequence, m.ReadSequence)
	} else {
		o.answers = append(o.answers, readAnswer{m.From, m.ReadSequence})
	}
	n.confirmOfferedReads()
}

func (o *overlappedReads) findAnswer(id MemberID) *readAnswer {
	for index := range o.answers {
		if o.answers[index].id == id {
			return &o.answers[index]
		}
	}
	return nil
}

// handleReadProgress processes the read fields of an append that names this incarnation.
func (n *Node) handleReadProgress(m *Message) {
	o := &n.follower.reads
	if m.ReadSequence > max(n.reads.confirmedSequence, o.rotationSequence) {
		o.rotation, o.rotationSequence = o.rotation+1, o.queriedSequence
	}
	n.confirmRead(m.ReadSequence, m.ReadIndex)
	if m.OfferedSequence > n.reads.confirmedSequence && (len(o.offers) == 0 || m.OfferedSequence > o.offers[len(o.offers)-1].sequence) {
		o.offers = append(o.offers, pendingRead{sequence: m.OfferedSequence, index: m.OfferedIndex})
	}
	n.confirmOfferedReads()
}

func (n *Node) confirmOfferedReads() {
	o := &n.follower.reads
	confirmedCount := 0
	for _, offer := range o.offers {
		if offer.sequence > n.reads.confirmedSequence && !n.isOfferConfirmed(offer) {
			break
		}
		n.confirmRead(offer.sequence, offer.index)
		confirmedCount++
	}
	o.offers = o.offers[:copy(o.offers, o.offers[confirmedCount:])]
}

// isOfferConfirmed counts the voters that the leader had when it made the offer. After a later change only the leader can confirm the read.
func (n *Node) isOfferConfirmed(offer pendingRead) bool {
	return n.log.getMembershipIndex() <= offer.index && n.hasQuorumWhere(func(id MemberID) bool {
		answer := n.follower.reads.findAnswer(id)
		return id == n.config.ID || id == n.leaderID || (answer != nil && answer.sequence >= offer.sequence)
	})
}
