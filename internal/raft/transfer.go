package raft

import "errors"

const (
	// A preferred member is healthy for minHealthyFactor times getTimeScale before it leads, so that one that restarts often does not.
	minHealthyFactor = 3
	// A narrow link may suffice for a follower and not for a leader, so each failure multiplies that wait.
	minReturnPenaltyFactor, maxReturnPenaltyFactor = 10, 600
	// returnPenaltyDecayDivisor is the time after which a penalty is forgotten, in units of itself.
	returnPenaltyDecayDivisor = 16
)

var (
	// ErrNotLeader means that only the leader can serve the request.
	ErrNotLeader = errors.New("replica is not the leader")
	// ErrBadTransferee means that leadership cannot move to the requested member.
	ErrBadTransferee = errors.New("transfer target is not a healthy voter")
)

// TransferLeadership starts to hand leadership to target, or to the most
// advanced healthy voter if target is zero. It is abandoned after an election timeout.
func (n *Node) TransferLeadership(target MemberID) error {
	if n.role != roleLeader {
		return ErrNotLeader
	}
	if target == n.config.ID {
		return nil
	}
	var best *progress
	for _, peer := range n.leader.peers {
		isEligible := (target == 0 || target == peer.id) && n.log.getMembership().IsVoter(peer.id) && n.isHealthy(peer.id)
		if isEligible && (best == nil || peer.matchIndex > best.matchIndex ||
			(peer.matchIndex == best.matchIndex && peer.contactTime > best.contactTime)) {
			best = peer
		}
	}
	if best == nil {
		return ErrBadTransferee
	}
	l := &n.leader
	l.transferTarget, l.transferDeadline = best.id, n.now.Boot+n.config.ElectionTimeout
	l.hasSentTimeout = false
	return nil
}

// transferIfApplyStalls keeps a leader that alone cannot apply from stopping log time for the others.
func (n *Node) transferIfApplyStalls() {
	l := &n.leader
	if l.transferTarget != 0 || !n.isStalledBefore(n.commitIndex) {
		l.applyProgressTime = n.now.Boot
	}
	if n.now.Boot-l.applyProgressTime <= n.config.ElectionTimeout {
		return
	}
	for _, peer := range l.peers {
		if !peer.isApplyStalled && n.TransferLeadership(peer.id) == nil {
			return
		}
	}
}

// shouldLead reports whether this member is preferred and could win an election. The leader sees only its own link to it.
func (n *Node) shouldLead() bool {
	return n.config.IsPreferredLeader && !n.isShuttingDown && !n.isDiskStalled() && n.probes.quorumDelay < n.getTimeScale()
}

// BeginShutdown keeps the leadership from returning to this member. The probes that say so precede a transfer.
func (n *Node) BeginShutdown() { n.isShuttingDown, n.probes.nextProbeTime = true, 0 }

// concludeAutomaticTransfer is called when the leader of a term becomes known.
func (n *Node) concludeAutomaticTransfer(leaderID MemberID) {
	if link := n.probes.findLink(n.backoff.transferTarget); link != nil && link.id != leaderID {
		n.delayReturn(link)
	}
	n.backoff.transferTarget = 0
}

// transferToPreferredMember gives the transfer only a few round trips and syncs, because proposals wait for it.
func (n *Node) transferToPreferredMember() {
	if n.config.IsPreferredLeader || n.leader.transferTarget != 0 || n.backoff.probationRemainder > 0 {
		return
	}
	for index := range n.probes.links {
		link := &n.probes.links[index]
		if link.probe.IsPreferredLeader && link.healthyDuration > minHealthyFactor*n.getTimeScale()+link.returnPenalty &&
			n.isCurrent(link.id) && !n.isSlowToMajority() && n.TransferLeadership(link.id) == nil {
			n.backoff.transferTarget = link.id
			n.leader.transferDeadline = n.now.Boot + n.getHeartbeatInterval() + 4*n.getDelay(link)
			return
		}
	}
}

// isCurrent reports whether id could serve as the leader at once.
func (n *Node) isCurrent(id MemberID) bool {
	peer := n.leader.findPeer(id)
	return peer != nil && !peer.hasApplyLag && !peer.isApplyStalled && !n.isPeerDelayed(id)
}

// delayReturn postpones the next automatic transfer to a member that has failed to lead.
func (n *Node) delayReturn(link *peerLink) {
	scale := n.getTimeScale()
	link.healthyDuration, link.returnPenalty = 0, min(max(4*link.returnPenalty, minReturnPenaltyFactor*scale), maxReturnPenaltyFactor*scale)
}

func (n *Node) advanceTransfer() {
	l := &n.leader
	if l.transferTarget == 0 {
		return
	}
	peer := l.findPeer(l.transferTarget)
	if peer == nil || n.now.Boot >= l.transferDeadline {
		if link := n.probes.findLink(l.transferTarget); link != nil {
			n.delayReturn(link)
		}
		l.transferTarget = 0
		if !l.hasSentTimeout {
			n.backoff.transferTarget = 0
		}
	} else if !l.hasSentTimeout && peer.matchIndex == n.log.lastIndex {
		l.hasSentTimeout, l.isLeaseDisabled = true, true
		n.queueMessage(Message{Type: MessageTimeoutNow, To: peer.id})
	}
}
