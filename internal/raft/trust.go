package raft

import (
	"errors"
	"fmt"
)

// TrustDisk makes the node verified, like a restart with RecoveredState.IsTrusted.
// The operator knows that the disk held, at NewNode, everything that the member had acknowledged.
func (n *Node) TrustDisk() error {
	switch {
	case n.isVerified:
		return nil
	case n.dataLoss.Reason != "":
		return fmt.Errorf("the data directory cannot be current: %s", n.dataLoss.Reason)
	case n.leaderID != 0:
		return errors.New("a leader exists, and catching up with it will verify the disk")
	}
	// An election that began while the node was unverified stays subject to the unanimous rule, so it is abandoned.
	n.becomeFollower()
	n.markVerified(n.findCoveredGeneration())
	return nil
}

// findCoveredGeneration is findLatestGeneration, but at least the end of the log, because release 0.1 saves no Verification.
func (n *Node) findCoveredGeneration() generation {
	latest, logEnd := n.findLatestGeneration(), generation{term: n.log.getLastEntry().Term, index: n.log.lastIndex}
	if latest.isAfter(logEnd) {
		return latest
	}
	return logEnd
}
