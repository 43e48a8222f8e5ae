package raft

import (
	"testing"
	"time"
)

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
