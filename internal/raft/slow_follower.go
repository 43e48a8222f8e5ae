package raft

// A commit needs only a majority, so another follower can fall behind a saturating load, and its reads would wait.
// Proposers delay their large commands until it has caught up (journal/request-costs.md).

// A follower lags if its committed entries that await a stage exceed that stage's factor times Config.MaxInflightBytes.
// The factors are below backlogFactor, so that the follower goes on receiving.
const receiveLagFactor, applyLagFactor, saveLagFactor = 2, 2, 3

// updateThrottling decides whether large proposals wait for a peer. They do so for at most half an election
// timeout after the peer was last current, and so never for one that recovers from an absence.
// Nor do they wait for a peer whose probes show a fault of its machine or its link.
func (n *Node) updateThrottling() {
	n.leader.isThrottling = false
	for _, peer := range n.leader.peers {
		if link := n.probes.findLink(peer.id); !peer.isVerified || peer.isDown || (link != nil && link.isSlow) {
			continue
		}
		receivedIndex := peer.getWindowStart()
		hasReceiveLag := n.exceedsLag(receivedIndex, n.commitIndex, receiveLagFactor)
		switch {
		case !hasReceiveLag && !peer.hasApplyLag && !n.exceedsLag(peer.matchIndex, receivedIndex, saveLagFactor):
			peer.throttlingDeadline = n.now.Boot + n.config.ElectionTimeout/2
		case hasReceiveLag && n.now.Boot-peer.responseTime > n.getHeartbeatInterval()/2:
			// A peer that receives entries responds all the time, so this one is frozen or cut off.
		case n.now.Boot < peer.throttlingDeadline:
			n.leader.isThrottling = true
		}
	}
}

// exceedsLag is also true if some of the entries in (afterIndex, lastIndex] have left the log in memory.
func (n *Node) exceedsLag(afterIndex, lastIndex uint64, factor int64) bool {
	return afterIndex < min(lastIndex, n.log.baseIndex) || n.log.countBytes(afterIndex, lastIndex) > factor*n.config.MaxInflightBytes
}

// ShouldDelayLargeProposals reports whether some follower needs time to catch up.
func (n *Node) ShouldDelayLargeProposals() bool {
	return n.leader.isThrottling || n.follower.isThrottled
}
