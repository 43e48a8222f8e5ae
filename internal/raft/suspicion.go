package raft

import "time"

// A follower suspects a leader that is silent or slow, and says so in its probes. It goes on following until
// a verified majority suspects. Then all stop accepting that leader's appends, so that their logs stand still for an election.

// Suspicion is a reason to replace a leader before the election timeout.
type Suspicion string

// The values appear in the log.
const (
	SuspicionSilent Suspicion = "it does not answer probes"
	SuspicionSlow   Suspicion = "its delay or packet loss is far above that among the other members"
)

const (
	// minProbationFactor times getTimeScale is the shortest probation, and maxProbationFactor the longest.
	minProbationFactor, maxProbationFactor = 3, 48
	// probationLimitFactor times its length ends a probation that the leader has not passed. The fault may be the leader's own.
	probationLimitFactor = 32
	// overloadRecoveryFactor times getTimeScale suffices for the load to leave a former leader.
	overloadRecoveryFactor = 5
	// abandonmentIntervalFactor times getTimeScale separates the attempts to replace one leader.
	abandonmentIntervalFactor = 16
	// backoffDecayDivisor halves the raised thresholds in about 700 probe intervals.
	backoffDecayDivisor = 1024
)

// backoffState holds the thresholds that a change which did not help has raised. It outlasts terms.
type backoffState struct {
	// formerLeaderID is the leader that a majority last abandoned, until it answers again.
	formerLeaderID MemberID
	// toleratedSilence is derived from a stall of stalledID that ended by itself.
	toleratedSilence time.Duration
	stalledID        MemberID
	// Overload moves with the leadership. So the successor of a slow leader is on
	// probation, in which it is not replaced for being slow, until it has been fast for probationLength.
	probationLength, probationRemainder, probationDeadline time.Duration
	// hasFailedProbation means that the latest change did not help, which doubles the next probationLength.
	hasFailedProbation bool
	// If predecessorID is still slow as a follower at predecessorDeadline, its fault was no overload, and the probation ends.
	predecessorID       MemberID
	predecessorDeadline time.Duration
	// transferTarget is the preferred member that this node last handed over to, until the next leader is known.
	transferTarget MemberID
}

// getSilenceTimeout leaves a third of a gap of 0.3 election timeouts for the election and the clients.
func (n *Node) getSilenceTimeout() time.Duration {
	return max(n.getTimeScale()/5, n.backoff.toleratedSilence, min(silenceNoiseFactor*n.probes.noiseDelay, n.getTimeScale()))
}

// tolerateStall raises the silence timeout after a stall that was too short for an election to gain much.
func (n *Node) tolerateStall(id MemberID, stall time.Duration) {
	if s := &n.backoff; stall < 2*n.getSilenceTimeout() && stall < n.getTimeScale() && 2*stall > s.toleratedSilence {
		s.toleratedSilence, s.stalledID = 2*stall, id
	}
}

// advanceBackoff runs once per probe interval.
func (n *Node) advanceBackoff() {
	s := &n.backoff
	s.toleratedSilence -= s.toleratedSilence / backoffDecayDivisor
	if stalled := n.probes.findLink(s.stalledID); stalled != nil && stalled.isSlow && stalled.id != n.follower.leaderID {
		// The stalls of a member that is slow as a follower too say nothing about another leader.
		s.toleratedSilence = 0
	}
	if predecessor := n.probes.findLink(s.predecessorID); predecessor == nil || predecessor.excessDuration == 0 {
		s.predecessorID = 0
	} else if n.now.Boot >= s.predecessorDeadline && predecessor.id != n.follower.leaderID {
		s.predecessorID, s.probationRemainder, s.hasFailedProbation = 0, 0, false
	}
	switch link := n.probes.findLink(n.follower.leaderID); {
	case s.probationRemainder <= 0 || n.now.Boot >= s.probationDeadline:
		s.probationRemainder = 0
		s.probationLength -= s.probationLength / backoffDecayDivisor
	case link == nil || link.excessDuration == 0:
		if s.probationRemainder -= n.getProbeInterval(); s.probationRemainder <= 0 && !s.hasFailedProbation {
			// The change helped, so the earlier stalls were the former leader's own.
			s.toleratedSilence = 0
		}
	case link.excessDuration > n.getTimeScale()/2:
		s.hasFailedProbation, s.probationRemainder = true, s.probationLength
	}
}

func (n *Node) startProbation(predecessorID MemberID) {
	s := &n.backoff
	s.predecessorID, s.predecessorDeadline = predecessorID, n.now.Boot+overloadRecoveryFactor*n.getTimeScale()
	if s.hasFailedProbation {
		s.probationLength = min(2*s.probationLength, maxProbationFactor*n.getTimeScale())
	}
	s.hasFailedProbation, s.probationLength = false, max(s.probationLength, minProbationFactor*n.getTimeScale())
	s.probationRemainder, s.probationDeadline = s.probationLength, n.now.Boot+probationLimitFactor*s.probationLength
}

func (n *Node) evaluateLeader(leader *peerLink) Suspicion {
	switch {
	case leader == nil || (n.backoff.probationRemainder > 0 && leader.excessDuration > 0):
	case leader.isSlow:
		return SuspicionSlow
	case min(n.getSilence(leader), n.probes.runTime-n.follower.startTime) > n.getSilenceTimeout():
		return SuspicionSilent
	}
	return ""
}

// updateSuspicion reports whether the result of getAbandonedTerm has changed within this term.
func (n *Node) updateSuspicion() (hasChanged bool) {
	f := &n.follower
	leader, wasReady := n.probes.findLink(f.leaderID), f.isReadyToReplace
	f.suspicion = n.evaluateLeader(leader)
	f.isReadyToReplace = f.suspicion != "" && !n.isBoundByPromise(n.log.lastIndex)
	f.isLeaderAbandoned = leader != nil && n.isMajorityReadyToReplace() && n.mayAbandonLeader()
	if f.isLeaderAbandoned && n.leaderID != 0 {
		n.abandonLeader()
	}
	return f.isReadyToReplace != wasReady
}

// mayAbandonLeader limits an attempt to getTimeScale. In a partition, this may be the only member
// that sees the majority. The others then go on following, and their logs outgrow its own.
func (n *Node) mayAbandonLeader() bool {
	f := &n.follower
	if f.abandonmentTime == 0 || n.now.Boot-f.abandonmentTime > abandonmentIntervalFactor*n.getTimeScale() {
		f.abandonmentTime = n.now.Boot
	}
	return n.now.Boot-f.abandonmentTime < n.getTimeScale()
}

func (n *Node) isMajorityReadyToReplace() bool {
	return n.hasQuorumWhere(func(id MemberID) bool {
		if id == n.config.ID {
			return n.isVerified && n.follower.isReadyToReplace
		}
		link := n.probes.findLink(id)
		return link != nil && link.probe.AbandonedTerm >= n.term && link.isVerified && !n.isOverdue(n.getSilence(link))
	})
}

func (n *Node) getAbandonedTerm() uint64 {
	if n.follower.isReadyToReplace {
		return n.term
	}
	return max(n.term, 1) - 1
}

// recordReplacement is called at the end of a term.
func (n *Node) recordReplacement() {
	f := &n.follower
	leader := n.probes.findLink(f.leaderID)
	if leader == nil || (f.suspicion == "" && !f.isLeaderAbandoned) {
		return
	}
	n.backoff.formerLeaderID = leader.id
	if leader.excessDuration > 0 {
		n.startProbation(leader.id)
		n.delayReturn(leader)
	}
}

// getCampaignDelay staggers the candidates, because two that campaign at once split the votes.
// Members that are silent or slow come last, and preferred leaders first.
func (n *Node) getCampaignDelay() time.Duration {
	membership, isSlow := n.log.getMembership(), n.isSlowToMajority()
	// The order changes with the term, so that a member that cannot lead does not win again and again.
	getPriority := func(id MemberID, isPreferred bool) uint64 {
		const goldenRatioMultiplier = 0x9e3779b97f4a7c15
		priority := (uint64(id) + n.term) * goldenRatioMultiplier >> 1
		if isPreferred {
			priority |= 1 << 63
		}
		return priority
	}
	earlierCount := 0
	for index := range n.probes.links {
		link := &n.probes.links[index]
		if link.id != n.follower.leaderID && link.isVerified && membership.IsVoter(link.id) && !n.isPeerDelayed(link.id) &&
			(isSlow || getPriority(link.id, link.probe.IsPreferredLeader) > getPriority(n.config.ID, n.shouldLead())) {
			earlierCount++
		}
	}
	// One time slot covers a PreVote, the candidate's sync and the delivery of its vote request.
	return time.Duration(earlierCount) * min(2*n.probes.quorumDelay+n.getHeartbeatInterval()/10, n.getHeartbeatInterval()/2)
}
