package raft

import (
	"slices"
	"strings"
	"testing"
)

// The link holds everything in order for longer than several retransmission intervals, as a narrow one does.
func TestLargeProposalIsSentOnce(t *testing.T) {
	c := newTestCluster(t, 3, false)
	leader, follower := c.getLeader(), c.listFollowers()[0]
	var queue []*Message
	sentBytes := 0
	c.isDropped = func(m *Message) bool {
		if len(m.Proposals) > 0 {
			queue, sentBytes = append(queue, follower.RetainMessage(m)), sentBytes+m.CountDataBytes()
		}
		return len(m.Proposals) > 0
	}
	payload := strings.Repeat("x", 1<<20)
	follower.Propose(EntryCommands, []byte(payload))
	c.advanceTime(2 * testElectionTimeout)
	if sentBytes >= 2*len(payload) {
		t.Errorf("follower sent %d bytes for a proposal of %d, expected one copy", sentBytes, len(payload))
	}
	for _, m := range queue {
		leader.HandleMessage(m)
	}
	c.deliverMessages()
	if applied := follower.listAppliedPayloads(); !slices.Equal(applied, []string{payload}) {
		t.Errorf("follower applied %d entries, expected one with the payload", len(applied))
	}
}
