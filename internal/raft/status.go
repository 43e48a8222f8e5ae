package raft

import "time"

// Status is a summary of a Node.
type Status struct {
	LeaderID                           MemberID
	Term                               uint64
	CommitIndex, LastIndex, SavedIndex uint64
	IsVerified                         bool
	// IsDiskStalled means that a write has exceeded its timeout.
	IsDiskStalled bool
	// WaitReason says what a node without a leader is waiting for, if it knows.
	WaitReason string
	// Suspicion is the reason for which this follower would replace its leader, or "".
	Suspicion Suspicion
}

// PeerStatus is the leader's view of another member.
type PeerStatus struct {
	ID         MemberID
	MatchIndex uint64
	IsVerified bool
	IsHealthy  bool
}

// DelayStatus summarizes the probes.
type DelayStatus struct {
	// QuorumDelay is the round trip to the nearest majority, or the penalty for lost packets or stalls. LeaderDelay is that to the leader.
	QuorumDelay, LeaderDelay time.Duration
	// IsSlow means that a majority is much further from this member than from each other.
	IsSlow bool
	// These are the causes that this member measures itself: the lowest of any peer, the highest of any peer, and its own.
	RoundTripTime           time.Duration
	LossRatio, StalledShare float64
	// BaseRoundTripTime is that of the nearest peer without queues, or zero if it is unknown.
	BaseRoundTripTime time.Duration
}

// GetDelayStatus returns a summary of the probes.
func (n *Node) GetDelayStatus() DelayStatus {
	status := DelayStatus{QuorumDelay: n.probes.quorumDelay, IsSlow: n.isSlowToMajority()}
	if leader := n.probes.findLink(n.follower.leaderID); leader != nil {
		status.LeaderDelay = n.getDelay(leader)
	}
	status.StalledShare = float64(max(n.probes.stallDelay, n.probes.longStallDelay)) / float64(stallPenalty)
	for index, link := range n.probes.links {
		if index == 0 || link.roundTripTime < status.RoundTripTime {
			status.RoundTripTime = link.roundTripTime
		}
		if base := link.baseRoundTripTime; base != 0 && (status.BaseRoundTripTime == 0 || base < status.BaseRoundTripTime) {
			status.BaseRoundTripTime = base
		}
		status.LossRatio = max(status.LossRatio, float64(link.lossDelay)/float64(lossPenalty))
	}
	return status
}

// GetStatus returns a summary of the node.
func (n *Node) GetStatus() Status {
	return Status{
		LeaderID: n.leaderID, Term: n.term, IsVerified: n.isVerificationDurable(), IsDiskStalled: n.isDiskStalled(), WaitReason: n.election.waitReason,
		CommitIndex: n.commitIndex, LastIndex: n.log.lastIndex, SavedIndex: n.storage.savedIndex, Suspicion: n.follower.suspicion,
	}
}

// ListPeers returns nil unless the node leads.
func (n *Node) ListPeers() []PeerStatus {
	var peers []PeerStatus
	for _, peer := range n.leader.peers {
		peers = append(peers, PeerStatus{
			ID: peer.id, MatchIndex: peer.matchIndex, IsVerified: peer.isVerified, IsHealthy: n.isHealthy(peer.id),
		})
	}
	return peers
}

// LogSummary is the part of a log that decides an election.
type LogSummary struct {
	LastTerm  uint64 `json:"lastTerm"`
	LastIndex uint64 `json:"lastIndex"`
	// Membership is the latest one, whose voters a candidate needs.
	Membership  Membership  `json:"membership"`
	CommitBound CommitBound `json:"floor,omitzero"`
	// Verifications is immutable, and is not sent to peers.
	Verifications []Verification `json:"-"`
}

// IsBehind reports whether a candidate with the log s is refused by a voter with the log other.
func (s LogSummary) IsBehind(other LogSummary) bool {
	return s.LastTerm < other.LastTerm || (s.LastTerm == other.LastTerm && s.LastIndex < other.LastIndex)
}

// SummarizeLog includes entries that are not yet saved.
func (n *Node) SummarizeLog() LogSummary {
	return LogSummary{
		LastTerm: n.log.getLastEntry().Term, LastIndex: n.log.lastIndex, Membership: n.log.getMembership(), CommitBound: n.commitBound, Verifications: n.verifications,
	}
}

// GetMemberships returns the committed membership and the latest one, which is already in effect.
func (n *Node) GetMemberships() (committed, latest Membership) {
	return n.log.getMembershipAt(n.commitIndex), n.log.getMembership()
}
