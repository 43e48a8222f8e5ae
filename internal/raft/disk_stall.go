package raft

import (
	"cmp"
	"slices"
	"time"
)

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

// hasSavingMajority reports whether this member could lead a majority that saves entries.
func (n *Node) hasSavingMajority() bool {
	return n.isVerified && !n.isDiskStalled() && n.hasQuorumWhere(func(id MemberID) bool {
		link := n.probes.findLink(id)
		return id == n.config.ID || (link != nil && link.isVerified && !link.probe.IsDiskStalled && !n.isOverdue(n.getSilence(link)))
	})
}

// isBlockingHealthyMajority reports whether this leader can commit nothing, while a follower that supports it
// could. Otherwise stalled disks are no reason to resign: reads do not need them, and a slow write may still complete.
func (n *Node) isBlockingHealthyMajority() bool {
	isSaving := func(id MemberID) bool {
		return id == n.config.ID || (n.isInContact(id) && !n.leader.findPeer(id).isDiskStalled)
	}
	couldLead := func(link peerLink) bool {
		return link.probe.HasSavingMajority && n.log.getMembership().IsVoter(link.id) && !n.isOverdue(n.getSilence(&link))
	}
	if n.hasQuorumWhere(isSaving) || !slices.ContainsFunc(n.probes.links, couldLead) {
		n.leader.blockingDeadline = 0
		return false
	}
	// The follower may not have heard of the stall yet.
	n.leader.blockingDeadline = cmp.Or(n.leader.blockingDeadline, n.now.Boot+n.getTimeScale()/4)
	return n.now.Boot >= n.leader.blockingDeadline
}
