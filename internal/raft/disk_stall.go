package raft

import "time"

// A member answers from memory, so its responses do not show that its disk has stalled. It says so, and then counts as down.

// A write may take an election timeout, times these factors if it also replaces the commit bound's file or saves a snapshot.
const commitBoundWriteFactor, snapshotWriteFactor = 3, 60

func (n *Node) getWriteTimeout(write *Write) time.Duration {
	switch {
	case write.Snapshot.Index != 0:
		return snapshotWriteFactor * n.getTimeScale()
	case write.HasCommitBound:
		return commitBoundWriteFactor * n.config.ElectionTimeout
	}
	return n.config.ElectionTimeout
}

func (n *Node) isWriteOlderThan(age time.Duration) bool {
	return n.storage.isWriting && n.now.Boot-n.storage.writeStartTime > age
}

func (n *Node) isDiskStalled() bool { return n.isWriteOlderThan(n.storage.writeTimeout) }

// isBlockingHealthyMajority reports whether this leader can commit nothing, while it keeps a follower from
// joining a majority that could. Otherwise stalled disks are no reason to resign: reads do not need them.
func (n *Node) isBlockingHealthyMajority() bool {
	isStalled := func(id MemberID) bool {
		return id != n.config.ID && n.isInContact(id) && n.leader.findPeer(id).isDiskStalled
	}
	membership := n.log.getMembership()
	if membership.countVotersWhere(isStalled) == 0 {
		return false
	}
	isSaving := func(id MemberID) bool { return n.isInContact(id) && !isStalled(id) }
	return !n.hasQuorumWhere(isSaving) && membership.hasQuorumWhere(func(id MemberID) bool { return !isStalled(id) }) &&
		membership.countVotersWhere(func(id MemberID) bool { return id != n.config.ID && isSaving(id) }) > 0
}
