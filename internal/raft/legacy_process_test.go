package raft

import (
	"testing"

	"quorate/internal/testutil"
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

// The filter models a process of an earlier release, which stays verified whatever its peers have recorded.
func TestSupersededLegacyProcessCountsTowardNoMajority(t *testing.T) {
	for name, isPeerRestarted := range map[string]bool{"running leader": false, "restarted peer": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, false)
			peer, member, other := c.getLeader(), c.listFollowers()[0], c.listFollowers()[1]
			member.config.Incarnation = Incarnation{'a'}
			c.advanceTime(testElectionTimeout)
			former := c.replaceProcess(member)
			member.Node, other.isPaused = former, true
			c.isDropped = func(m *Message) bool {
				m.Verifications = nil
				return false
			}
			if isPeerRestarted {
				restartNode(peer, Incarnation{'c'}, peer.storage.savedVerifications)
			} else {
				peer.Propose(EntryCommands, []byte("write"))
			}
			c.advanceTime(5 * testElectionTimeout)
			if len(peer.listAppliedPayloads()) > 0 || peer.leaderID != 0 || member.leaderID != 0 {
				t.Fatalf("peer has applied %q and has the status %+v, expected no write and no leader", peer.listAppliedPayloads(), peer.GetStatus())
			}
		})
	}
}

func TestLegacyProcessCountsAfterRollbackOfReplacement(t *testing.T) {
	c := newTestCluster(t, 3, false)
	leader, member, other := c.getLeader(), c.listFollowers()[0], c.listFollowers()[1]
	member.config.Incarnation = Incarnation{'a'}
	c.advanceTime(testElectionTimeout)
	c.replaceProcess(member)
	restartNode(member, Incarnation{}, member.storage.savedVerifications)
	member.config.Incarnation, other.isPaused = Incarnation{'c'}, true
	leader.Propose(EntryCommands, []byte("write"))
	if c.advanceTime(testElectionTimeout / 2); len(leader.listAppliedPayloads()) != 1 {
		t.Fatalf("leader has the status %+v, expected it to commit the write", leader.GetStatus())
	}
}

// The first release saves no verifications.
func TestWitnessOfFirstReleaseHoldsOnlyIfLogCoversVerification(t *testing.T) {
	for _, isDiskCurrent := range []bool{true, false} {
		c := newTestCluster(t, 3, false)
		member, other := c.listFollowers()[0], c.listFollowers()[1]
		if former := c.replaceProcess(member); !isDiskCurrent {
			member.Node = former
		}
		restartNode(member, Incarnation{'c'}, nil)
		other.isPaused = true
		// No count exists for a member of the first release.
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

// The transport ignores the former process while its log lacks the verification entry. This one has received that from a leader of an
// earlier release, so its peers get the same input as in TestLegacyProcessCountsAfterRollbackOfReplacement.
func TestKnownIssueLegacyProcessCountsAfterRestartOnFormerMachine(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := newTestCluster(t, 3, false)
	leader, member, other := c.getLeader(), c.listFollowers()[0], c.listFollowers()[1]
	member.config.Incarnation = Incarnation{'a'}
	c.advanceTime(testElectionTimeout)
	member.Node = c.replaceProcess(member)
	for _, entry := range leader.log.copyEntries(nil, member.log.lastIndex, leader.log.lastIndex) {
		member.log.appendEntry(entry)
	}
	restartNode(member, Incarnation{}, leader.verifications)
	member.config.Incarnation, other.isPaused = Incarnation{'c'}, true
	leader.Propose(EntryCommands, []byte("write"))
	if c.advanceTime(testElectionTimeout / 2); len(leader.listAppliedPayloads()) > 0 {
		t.Fatal("leader committed a write with the former machine alone")
	}
}
