package raft

import "errors"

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

func (n *Node) advanceTransfer() {
	l := &n.leader
	if l.transferTarget == 0 {
		return
	}
	peer := l.findPeer(l.transferTarget)
	if peer == nil || n.now.Boot >= l.transferDeadline {
		l.transferTarget = 0
	} else if !l.hasSentTimeout && peer.matchIndex == n.log.lastIndex {
		l.hasSentTimeout, l.isLeaseDisabled = true, true
		n.queueMessage(Message{Type: MessageTimeoutNow, To: peer.id})
	}
}
