package raft

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"
)

// ProposalID identifies a proposal. A proposal is appended at most once, and only in
// Term, so one that is not applied before an entry of a higher term is known to be lost.
type ProposalID struct {
	Incarnation Incarnation
	Term        uint64
	Sequence    uint64
}

// The data of a proposal's entry is incarnation (16) | sequence (8) | payload.
const proposalHeaderBytes = len(Incarnation{}) + 8

// maxRetransmittedBytes bounds the payloads that a timer sends again. A narrow link may still queue the first copy of more.
const maxRetransmittedBytes = 16 << 10

// proposalState is valid for one term. The leader accepts each incarnation's
// proposals strictly in sequence, which makes retransmission safe.
type proposalState struct {
	lastSequence uint64
	// unaccepted holds entries whose Index is the sequence number.
	unaccepted []Entry
	// arena holds the data of unaccepted. The log copies it.
	arena dataArena
	// proposeTimes has one element for each of unaccepted.
	proposeTimes   []time.Duration
	forwardedCount int
	retransmitTime time.Duration
	// progressTime is when the leader last accepted a proposal, or unaccepted was last empty.
	progressTime time.Duration
	// withdrawnSequence is lastSequence at the latest call of withdrawProposals.
	withdrawnSequence uint64
	// queuedSequence is the highest proposal whose payload the connection to the leader may still hold.
	queuedSequence uint64
}

// DecodeProposal splits an entry of type EntryCommands or EntryMembership.
func DecodeProposal(entry *Entry) (ProposalID, []byte) {
	return ProposalID{
		Incarnation: Incarnation(entry.Data), Term: entry.Term,
		Sequence: binary.LittleEndian.Uint64(entry.Data[len(Incarnation{}):]),
	}, entry.Data[proposalHeaderBytes:]
}

// CanPropose reports whether the node is verified and knows a leader.
func (n *Node) CanPropose() bool { return n.isVerified && n.leaderID != 0 }

// Propose copies payload into a proposal. The caller bounds the proposals that are not yet applied.
func (n *Node) Propose(entryType EntryType, payload []byte) ProposalID {
	p := &n.proposals
	p.lastSequence++
	data := p.arena.allocateData(p.lastSequence, proposalHeaderBytes+len(payload))
	data = append(data, n.config.Incarnation[:]...)
	data = binary.LittleEndian.AppendUint64(data, p.lastSequence)
	if len(p.unaccepted) == 0 {
		p.progressTime = n.now.Boot
		n.delayRetransmission()
	}
	p.unaccepted = append(p.unaccepted, Entry{Index: p.lastSequence, Type: entryType, Data: append(data, payload...)})
	p.proposeTimes = append(p.proposeTimes, n.now.Boot)
	return ProposalID{Incarnation: n.config.Incarnation, Term: n.term, Sequence: p.lastSequence}
}

// EncodeChange returns the payload of a proposal of type EntryMembership.
func EncodeChange(change MembershipChange) []byte { return appendJSON(nil, change) }

func (n *Node) delayRetransmission() {
	n.proposals.retransmitTime = n.now.Boot + 2*n.getHeartbeatInterval()
}

// withdrawProposals removes the payloads from further transmissions, so that a node that was cut off does not deliver
// writes long after their callers have gone. The empty copies keep the sequence free of gaps, and fit one message.
// It applies to all proposals, because the driver proposes again all that follow an empty one.
func (p *proposalState) withdrawProposals() {
	if p.withdrawnSequence == p.lastSequence {
		return
	}
	for index := range p.unaccepted {
		entry := &p.unaccepted[index]
		entry.Type, entry.Data = EntryCommands, entry.Data[:proposalHeaderBytes]
	}
	p.withdrawnSequence, p.forwardedCount = p.lastSequence, 0
}

// WithdrawProposal keeps the payload of id from being sent again, unless the leader has accepted it. It must precede the report of a timeout.
// If the result is not zero, the driver must discard what its connection to that member has not delivered.
func (n *Node) WithdrawProposal(id ProposalID) (leaderID MemberID) {
	p := &n.proposals
	if id.Term != n.term {
		leaderID = n.queuedProposalLeaders[id.Term]
		delete(n.queuedProposalLeaders, id.Term)
		return leaderID
	}
	if len(p.unaccepted) == 0 || id.Sequence < p.unaccepted[0].Index {
		return 0
	}
	if p.withdrawProposals(); id.Sequence > p.queuedSequence {
		return 0
	}
	p.queuedSequence = 0
	return n.follower.leaderID
}

// GetPendingRecipient returns the other member that has not accepted id and may still receive its payload, or zero.
func (n *Node) GetPendingRecipient(id ProposalID) MemberID {
	switch p := &n.proposals; {
	case id.Term != n.term:
		return n.queuedProposalLeaders[id.Term]
	case len(p.unaccepted) == 0 || id.Sequence < p.unaccepted[0].Index || (id.Sequence > p.queuedSequence && id.Sequence <= p.withdrawnSequence):
		return 0
	}
	return n.follower.leaderID
}

// recordQueuedProposals must precede the end of a term, whose leader can go on committing with a majority that has not heard of the next.
func (n *Node) recordQueuedProposals() {
	committedTerm := n.log.getTerm(n.commitIndex)
	maps.DeleteFunc(n.queuedProposalLeaders, func(term uint64, _ MemberID) bool { return term < committedTerm })
	if p := &n.proposals; len(p.unaccepted) > 0 && p.unaccepted[0].Index <= p.queuedSequence {
		if n.queuedProposalLeaders == nil {
			n.queuedProposalLeaders = map[uint64]MemberID{}
		}
		n.queuedProposalLeaders[n.term] = n.follower.leaderID
	}
}

// withdrawOldProposals must precede every use of the payloads.
func (n *Node) withdrawOldProposals() {
	if p := &n.proposals; len(p.unaccepted) > 0 && n.now.Boot-p.proposeTimes[0] > n.config.ElectionTimeout {
		p.withdrawProposals()
	}
}

// MayFollow reports whether a new proposal can take effect only after the uncommitted proposal id. Otherwise id may be lost:
// it is of an earlier term, or it may commit with an empty payload, and then so do all proposals that now follow it.
func (n *Node) MayFollow(id ProposalID) bool {
	return id.Term == n.term && id.Sequence > n.proposals.withdrawnSequence
}

// takeProposalsToForward keeps at most Config.MaxInflightBytes, plus one proposal, unacknowledged.
func (n *Node) takeProposalsToForward() []Entry {
	p := &n.proposals
	if n.now.Boot >= p.retransmitTime {
		// The empty copies follow the first ones, and take effect only if those were lost.
		if p.countForwardedBytes() > maxRetransmittedBytes {
			p.withdrawProposals()
		}
		p.forwardedCount = 0
		n.delayRetransmission()
	}
	n.withdrawOldProposals()
	if p.forwardedCount == len(p.unaccepted) {
		return nil
	}
	start, byteCount := p.forwardedCount, int64(0)
	for index := 0; index < len(p.unaccepted) && byteCount < n.config.MaxInflightBytes; index++ {
		byteCount += int64(len(p.unaccepted[index].Data) - proposalHeaderBytes)
		p.forwardedCount = max(p.forwardedCount, index+1)
	}
	if lastSequence := p.unaccepted[p.forwardedCount-1].Index; lastSequence > p.withdrawnSequence {
		p.queuedSequence = max(p.queuedSequence, lastSequence)
	}
	return p.unaccepted[start:p.forwardedCount]
}

func (p *proposalState) countForwardedBytes() (byteCount int64) {
	for index := range p.forwardedCount {
		byteCount += int64(len(p.unaccepted[index].Data))
	}
	return byteCount
}

// hasProposalQueue reports whether a response would wait behind the forwarded proposals, because they are large or their connection is stalled.
func (n *Node) hasProposalQueue() bool {
	p, byteCount := &n.proposals, n.proposals.countForwardedBytes()
	return n.isLongQueue(byteCount) || (byteCount > 0 && n.now.Boot-p.progressTime > n.getHeartbeatInterval()/4)
}

func (n *Node) acknowledgeProposals(acceptedSequence uint64) {
	p := &n.proposals
	count := 0
	for count < len(p.unaccepted) && p.unaccepted[count].Index <= acceptedSequence {
		count++
	}
	if count > 0 {
		p.arena.releaseThrough(p.unaccepted[count-1].Index)
		p.unaccepted, p.proposeTimes = slices.Delete(p.unaccepted, 0, count), slices.Delete(p.proposeTimes, 0, count)
		p.forwardedCount = max(p.forwardedCount-count, 0)
		p.progressTime = n.now.Boot
		n.delayRetransmission()
	}
}

func (n *Node) acceptOwnProposals() {
	n.withdrawOldProposals()
	for _, proposal := range n.proposals.unaccepted {
		n.acceptProposal(n.config.Incarnation, proposal)
	}
	n.acknowledgeProposals(n.leader.acceptedSequences[n.config.Incarnation])
}

// acceptProposal ignores what it cannot append now; the proposer retransmits it.
func (n *Node) acceptProposal(proposer Incarnation, proposal Entry) {
	l := &n.leader
	// In a new or restored cluster, no proposal may exist before a majority has a log: see hasMajorityLostData.
	isEstablished := n.commitIndex > 1 || n.commitIndex >= l.termStartIndex
	if !isEstablished || l.transferTarget != 0 || proposal.Index != l.acceptedSequences[proposer]+1 {
		return
	}
	l.acceptedSequences[proposer]++
	if proposal.Type != EntryMembership {
		n.appendOwnEntry(EntryCommands, proposal.Data)
		return
	}
	outcome := n.decideChange(proposal.Data[proposalHeaderBytes:])
	n.appendOwnEntry(EntryMembership, appendJSON(slices.Clone(proposal.Data[:proposalHeaderBytes]), outcome))
	n.addMissingPeers()
}
