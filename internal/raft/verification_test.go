package raft

import (
	"testing"
	"time"
)

// The filter models a leader of the first release, for which an incarnation stays verified.
func TestLeaderOfFirstReleaseVerifiesAgain(t *testing.T) {
	c := newTestCluster(t, 3, false)
	follower := c.listFollowers()[0]
	hasLeaderForgotten := false
	c.isDropped = func(m *Message) bool {
		if m.Type == MessageAppendResponse && m.From == follower.config.ID {
			hasLeaderForgotten = hasLeaderForgotten || m.Incarnation != follower.config.Incarnation
			m.IsVerified = m.IsVerified || !hasLeaderForgotten
		}
		return false
	}
	follower.recordVerification(Verification{ID: follower.config.ID, Term: follower.term, Index: follower.log.lastIndex + 1})
	if c.advanceTime(testElectionTimeout / 2); follower.isVerified {
		t.Fatal("follower is verified, expected it to wait after a later verification")
	}
	if c.advanceTime(2 * testElectionTimeout); !follower.CanPropose() {
		t.Fatalf("status is %+v, expected a verified follower", follower.GetStatus())
	}
}

func TestPauseOfAllNodesKeepsLeaderWithShortElectionTimeout(t *testing.T) {
	c := newTestCluster(t, 3, false)
	for _, node := range c.nodes {
		node.config.ElectionTimeout = 150 * time.Millisecond
	}
	c.advanceTime(testElectionTimeout)
	expectedTerm := c.getLeader().term
	c.now += 1500 * time.Millisecond
	if c.advanceTime(testElectionTimeout); c.getLeader().term != expectedTerm {
		t.Fatalf("term is %d after the pause, expected %d", c.getLeader().term, expectedTerm)
	}
}
