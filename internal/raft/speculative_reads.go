package raft

import "slices"

// A leader can answer a read speculatively, without a round, once it has applied its commit index. The reader then needs
// proof that no later leader was elected before the read began. It collects that from the voters while the read is on
// its way, which saves a round trip. journal/speculative-reads.md has the safety argument.

// TermReport is a process's statement that it has voted in no term after Term.
type TermReport struct {
	Incarnation Incarnation
	// Term is zero for an unverified process, whose disk may have lost a vote.
	Term uint64
}

// ReadQuorum names the reports that confirm a speculative read. It is immutable.
type ReadQuorum struct {
	Term   uint64
	Leader Incarnation
	// Voters holds the processes that the leader counts as the other voters. A member ID would also match a process
	// that was replaced, that has a stale witness, or that belongs to another cluster.
	Voters []Incarnation
	// RequiredCount of Voters form a majority with the leader. It is positive.
	RequiredCount int
}

// IsConfirmedBy reports whether enough voters were in q.Term. hasReport must consider only the reports that were
// requested after the read began.
func (q *ReadQuorum) IsConfirmedBy(hasReport func(TermReport) bool) bool {
	count := 0
	for _, voter := range q.Voters {
		if hasReport(TermReport{Incarnation: voter, Term: q.Term}) {
			count++
		}
	}
	return count >= q.RequiredCount
}

// GetTermReport returns the node's current report. A driver that caches it must do so before it acts on the output
// of the same step.
func (n *Node) GetTermReport() TermReport {
	report := TermReport{Incarnation: n.config.Incarnation}
	if n.isVerified {
		report.Term = n.term
	}
	return report
}

// GetSpeculativeRead returns the condition under which a read that has arrived may be answered once index is applied.
// quorum is nil if the read needs RequestReadIndex instead, and is previous if that is still accurate. A driver that
// caches the results must do so before it acts on the output of the same step.
func (n *Node) GetSpeculativeRead(previous *ReadQuorum) (quorum *ReadQuorum, index uint64) {
	// The term's first entry repeats the membership, so its commit is required too.
	if n.role != roleLeader || !n.mayOverlapReads() || n.commitIndex < n.log.getMembershipIndex() {
		return nil, n.commitIndex
	}
	membership := n.log.getMembership()
	requiredCount := membership.GetQuorumSize() - 1
	if requiredCount == 0 || !membership.IsVoter(n.config.ID) {
		return nil, n.commitIndex
	}
	voters := make([]Incarnation, 0, MaxMembers)
	for _, peer := range n.leader.peers {
		if peer.isVerified && membership.IsVoter(peer.id) {
			voters = append(voters, peer.incarnation)
		}
	}
	if previous != nil && previous.Term == n.term && previous.RequiredCount == requiredCount &&
		slices.Equal(previous.Voters, voters) {
		return previous, n.commitIndex
	}
	return &ReadQuorum{
		Term: n.term, Leader: n.config.Incarnation, RequiredCount: requiredCount,
		Voters: append([]Incarnation(nil), voters...),
	}, n.commitIndex
}
