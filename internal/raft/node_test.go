package raft

import (
	"slices"
	"testing"
	"time"
)

func TestForwardedProposalsAreAppendedOnceAndInOrderDespiteLoss(t *testing.T) {
	c := newTestCluster(t, 3, false)
	follower := c.listFollowers()[0]
	c.isDropped = func(m *Message) bool { return len(m.Proposals) > 0 }
	follower.Propose(EntryCommands, []byte("a"))
	c.deliverMessages()
	// The leader now receives every retransmission, and none of its acknowledgements arrives.
	c.isDropped = func(m *Message) bool { return m.To == follower.config.ID }
	follower.Propose(EntryCommands, []byte("b"))
	c.advanceTime(testElectionTimeout * 7 / 10)
	c.isDropped = nil
	c.advanceTime(testElectionTimeout)
	for _, node := range c.nodes {
		if actual := node.listAppliedPayloads(); !slices.Equal(actual, []string{"a", "b"}) {
			t.Errorf("node %d applied %q, expected a and b", node.config.ID, actual)
		}
	}
}

func TestEntryCommitsOnlyWhenMajorityHasSavedIt(t *testing.T) {
	c := newTestCluster(t, 3, false)
	leader, follower := c.getLeader(), c.listFollowers()[0]
	leader.isDiskStuck, follower.isDiskStuck = true, true
	leader.Propose(EntryCommands, []byte("a"))
	c.deliverMessages()
	if actual := leader.listAppliedPayloads(); len(actual) != 0 {
		t.Fatalf("leader applied %q, which one of three nodes has saved", actual)
	}
	follower.isDiskStuck = false
	follower.ReportSaved()
	c.deliverMessages()
	if actual := leader.listAppliedPayloads(); len(actual) != 1 {
		t.Fatalf("leader applied %q, expected the entry that both followers have saved", actual)
	}
	c.advanceTime(testElectionTimeout * 13 / 10)
	if c.getLeader() == leader {
		t.Fatal("the leader with a stalled disk still leads")
	}
}

func TestReadNeedsQuorumUnlessLeaseIsValid(t *testing.T) {
	for _, useLeaderLease := range []bool{false, true} {
		c := newTestCluster(t, 5, useLeaderLease)
		leader := c.getLeader()
		c.isolateNode(leader)
		sequence := leader.RequestReadIndex()
		c.deliverMessages()
		if actual := leader.isReadConfirmed(sequence); actual != useLeaderLease {
			t.Errorf("with useLeaderLease %v, the isolated leader confirmed a read: %v", useLeaderLease, actual)
		}
		c.advanceTime(getLeaseDuration(maxPromise))
		sequence = leader.RequestReadIndex()
		c.advanceTime(3 * testElectionTimeout)
		if leader.isReadConfirmed(sequence) {
			t.Errorf("with useLeaderLease %v, the isolated leader confirmed a read after its lease", useLeaderLease)
		}
		c.isDropped = nil
		c.advanceTime(testElectionTimeout)
		if _, index := leader.GetConfirmedRead(); !leader.isReadConfirmed(sequence) || index < c.getLeader().leader.termStartIndex {
			t.Errorf("with useLeaderLease %v, the new leader did not confirm the open read: index %d", useLeaderLease, index)
		}
	}
}

func TestReturningFollowerDoesNotDisturbLeader(t *testing.T) {
	c := newTestCluster(t, 3, false)
	leader := c.getLeader()
	expectedTerm := leader.term
	c.isolateNode(c.listFollowers()[0])
	c.advanceTime(10 * testElectionTimeout)
	c.isDropped = nil
	c.advanceTime(2 * testElectionTimeout)
	if actual := c.getLeader(); actual != leader || actual.term != expectedTerm {
		t.Fatalf("node %d leads term %d, expected node %d in term %d", actual.config.ID, actual.term, leader.config.ID, expectedTerm)
	}
}

func TestPeerDownShortensElectionOnlyWithoutPromises(t *testing.T) {
	for _, useLeaderLease := range []bool{false, true} {
		c := newTestCluster(t, 5, useLeaderLease)
		leader, followers := c.getLeader(), c.listFollowers()
		leader.isPaused = true
		for _, follower := range followers {
			follower.ReportPeerDown(leader.config.ID)
		}
		c.advanceTime(testElectionTimeout / 5)
		if hasLeader := followers[0].CanPropose(); hasLeader == useLeaderLease {
			t.Errorf("with useLeaderLease %v, a new leader exists: %v", useLeaderLease, hasLeader)
		}
	}
}

func TestTransferNeedsNoTimeout(t *testing.T) {
	c := newTestCluster(t, 5, true)
	target := c.listFollowers()[2]
	if err := c.getLeader().TransferLeadership(target.config.ID); err != nil {
		t.Fatal(err)
	}
	c.deliverMessages()
	if actual := c.getLeader(); actual != target {
		t.Fatalf("node %d leads, expected %d", actual.config.ID, target.config.ID)
	}
}

func TestLogTimeExcludesTimeWithoutLeader(t *testing.T) {
	c := newTestCluster(t, 3, false)
	advanceWithTicks := func(duration time.Duration) {
		for range duration / TickInterval {
			c.advanceTime(TickInterval)
			for _, node := range c.nodes {
				node.AdvanceLogTime(time.Hour, 0)
			}
			c.deliverMessages()
		}
	}
	advanceWithTicks(time.Second)
	startTime := c.getLeader().log.getLastEntry().LogTime
	advanceWithTicks(2 * time.Second)
	c.isDropped = func(*Message) bool { return true }
	advanceWithTicks(time.Minute)
	c.isDropped = nil
	c.advanceTime(testElectionTimeout)
	if elapsed := c.getLeader().log.getLastEntry().LogTime - startTime; elapsed < 1900*time.Millisecond || elapsed > 2600*time.Millisecond {
		t.Fatalf("log time advanced by %v, expected the 2 s with a quorum and at most half an election timeout", elapsed)
	}
}

func TestLogTimeExcludesTimeWithoutCommits(t *testing.T) {
	c := newTestCluster(t, 3, false)
	leader := c.getLeader()
	for _, follower := range c.listFollowers() {
		follower.isDiskStuck = true
	}
	for range time.Minute / TickInterval {
		c.advanceTime(TickInterval)
		leader.AdvanceLogTime(time.Hour, 0)
		c.deliverMessages()
	}
	if logTime := leader.log.getLastEntry().LogTime; logTime > testElectionTimeout {
		t.Fatalf("log time is %v after a minute in which no renewal could commit, expected at most %v", logTime, testElectionTimeout)
	}
}

func TestMembershipChangesAreValidated(t *testing.T) {
	c := newTestCluster(t, 3, false)
	leader, followers := c.getLeader(), c.listFollowers()
	followers[1].isPaused = true
	c.advanceTime(testElectionTimeout)
	learner := Member{ID: 9, PeerAddress: "9", IsLearner: true}
	for _, test := range []struct {
		change   MembershipChange
		expected ChangeError
	}{
		{MembershipChange{Kind: ChangeAdd, Member: Member{ID: 7, PeerAddress: "7"}}, ""},
		{MembershipChange{Kind: ChangePromote, Member: Member{ID: 7}}, ErrLearnerNotReady},
		{MembershipChange{Kind: ChangeAdd, Member: Member{ID: 9, PeerAddress: "1"}}, ErrAddressExists},
		{MembershipChange{Kind: ChangeAdd, Member: learner}, ""},
		{MembershipChange{Kind: ChangeAdd, Member: learner}, ErrMemberExists},
		{MembershipChange{Kind: ChangePromote, Member: learner}, ErrLearnerNotReady},
		{MembershipChange{Kind: ChangePromote, Member: Member{ID: 1}}, ErrNotLearner},
		{MembershipChange{Kind: ChangeUpdate, Member: Member{ID: 8}}, ErrMemberNotFound},
		{MembershipChange{Kind: ChangeRemove, Member: Member{ID: followers[0].config.ID}}, ErrQuorumAtRisk},
		{MembershipChange{Kind: ChangeRemove, Member: Member{ID: followers[1].config.ID}}, ""},
		{MembershipChange{Kind: ChangeRemove, Member: Member{ID: leader.config.ID}}, ""},
	} {
		followers[0].Propose(EntryMembership, EncodeChange(test.change))
		c.advanceTime(testElectionTimeout / 5)
		index := len(followers[0].applied) - 1
		for followers[0].applied[index].Type != EntryMembership {
			index--
		}
		if actual := DecodeChangeOutcome(&followers[0].applied[index]).Error; actual != test.expected {
			t.Fatalf("change %+v gave %q, expected %q", test.change, actual, test.expected)
		}
	}
	if actual := c.getLeader(); actual != followers[0] {
		t.Fatalf("node %d leads, expected the only voter", actual.config.ID)
	}
}

// The harness transfers no snapshot, so the empty voters stay unverified, as during a long transfer.
func TestRestoredLeaderKeepsItsTermWhileVotersNeedSnapshot(t *testing.T) {
	c := newTestCluster(t, 3, false)
	for index, node := range c.nodes {
		state := RecoveredState{Membership: node.log.getMembership()}
		if index == 0 {
			state.Base = Position{Index: 1, Term: 1}
		}
		c.nodes[index] = &testNode{Node: NewNode(node.config, state, Time{Boot: c.now, Raw: c.now})}
	}
	c.advanceTime(maxPromise + testElectionTimeout)
	term := c.getLeader().term
	c.advanceTime(10 * testElectionTimeout)
	if leader := c.nodes[0]; leader.role != roleLeader || leader.term != term {
		t.Fatalf("restored node has status %+v, expected to lead term %d", leader.GetStatus(), term)
	}
	c.isolateNode(c.nodes[0])
	c.advanceTime(2 * testElectionTimeout)
	if c.nodes[0].role == roleLeader {
		t.Fatal("isolated leader did not resign")
	}
}
