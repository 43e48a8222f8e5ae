package raft

// Two processes can run as one member: the former one may only be paused or cut off when its replacement starts. At most one
// of them counts. Every quorum holds a node that has saved the latest Verification, and tells the other process of it first.

// generation orders the verifications of one member. A unanimous election precedes the catch-ups of its term, and has index zero.
type generation struct{ term, index uint64 }

func (g generation) isAfter(other generation) bool {
	return g.term > other.term || (g.term == other.term && g.index > other.index)
}

// findLatestGeneration returns the latest verification of this member that the node knows of, whichever process it was for.
func (n *Node) findLatestGeneration() generation {
	verification, _ := findVerification(n.verifications, n.config.ID)
	if verification.CampaignTerm > verification.Term {
		return generation{term: verification.CampaignTerm}
	}
	return generation{term: verification.Term, index: verification.Index}
}

// handleOwnVerification follows each change of this member's Verification.
func (n *Node) handleOwnVerification(previous, current Verification) {
	latest, hasCountIncreased := n.findLatestGeneration(), current.VerificationCount > previous.VerificationCount
	// A member announces no count that it has not saved, but a leader may have counted this disk's own catch-up just before a power loss.
	mayBeOwnCatchUp := current.VerificationCount == getLeaderCount(previous.Index)
	if n.isVerified && (n.reliesOnWitness || latest.isAfter(n.verifiedGeneration)) {
		n.revokeVerification()
	}
	// No leader of an earlier term can verify this process any more.
	if latest.term > n.term {
		n.adoptTerm(latest.term)
	}
	// A confirmed read shows that this process once was the member. A newer generation alone may be that of an attempt that failed.
	if hasCountIncreased && !n.isVerified && n.reads.confirmedSequence > 0 && (latest.isAfter(n.verifiedGeneration) || !mayBeOwnCatchUp) {
		n.isReplaced = true
	}
	// The operator's verification has no generation, so it may be later or earlier than that of this process.
	if hasCountIncreased && n.isVerified {
		n.revokeVerification()
	}
	// recordVerification has requested the write.
	if hasCountIncreased && !mayBeOwnCatchUp && n.dataLoss.Reason == "" {
		n.dataLoss.Reason = "the peers know that this member was verified on another disk since"
	}
}

func (n *Node) revokeVerification() {
	n.isVerified, n.reliesOnWitness, n.storage.isWitnessStale = false, false, true
	n.follower.reads, n.follower.verificationIndex, n.follower.completedVerificationIndex = overlappedReads{}, 0, 0
	n.becomeFollower()
}

// IsReplaced reports whether another process has been verified as this member since this one was. The node
// then ignores all input, so that the two do not take the verification from each other, and the driver must stop.
func (n *Node) IsReplaced() bool { return n.isReplaced }
