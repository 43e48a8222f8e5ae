package raft

import (
	"testing"
)

// restartNode replaces node by a new process with the same disk and its witness.
func restartNode(node *testNode, incarnation Incarnation, verifications []Verification) {
	config := node.config
	config.Incarnation = incarnation
	node.applied, node.Node = nil, NewNode(config, RecoveredState{
		HardState: HardState{Term: node.term, Vote: node.vote}, Membership: node.log.getMembership(),
		Entries: node.log.copyEntries(nil, 0, node.log.lastIndex), Verifications: verifications, IsVerified: true,
	}, node.now)
}

// replaceProcess verifies member in a process with an empty disk, and returns the former process.
func (c *testCluster) replaceProcess(member *testNode) *Node {
	former, config := member.Node, member.config
	config.Incarnation = Incarnation{'b'}
	member.Node = NewNode(config, RecoveredState{Membership: former.log.getMembership()}, former.now)
	if c.advanceTime(testElectionTimeout); !member.isVerified {
		c.t.Fatalf("replacement has the status %+v, expected it to be verified", member.GetStatus())
	}
	return former
}

// Release 0.1 saves no verifications.
func TestWitnessOfFirstReleaseHoldsOnlyIfLogCoversVerification(t *testing.T) {
	for _, isDiskCurrent := range []bool{true, false} {
		c := newTestCluster(t, 3, false)
		member, other := c.listFollowers()[0], c.listFollowers()[1]
		if former := c.replaceProcess(member); !isDiskCurrent {
			member.Node = former
		}
		restartNode(member, Incarnation{'c'}, nil)
		other.isPaused = true
		// No count exists for a member of release 0.1.
		c.isDropped = func(m *Message) bool {
			for index := range m.Verifications {
				m.Verifications[index].VerificationCount = 0
			}
			return false
		}
		if c.advanceTime(3 * testElectionTimeout); member.isVerified != isDiskCurrent {
			t.Errorf("isVerified is %t with isDiskCurrent %t", member.isVerified, isDiskCurrent)
		}
	}
}
