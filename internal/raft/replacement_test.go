package raft

import "testing"

// A verified process needs a majority and its unverified replacement every voter, so both could win one term.
func TestVoterGrantsOneProcessOfMemberPerTerm(t *testing.T) {
	c := newTestCluster(t, 3, false)
	followers := c.listFollowers()
	voter, candidateID := followers[0], followers[1].config.ID
	grantCount := 0
	c.isDropped = func(m *Message) bool {
		if m.Type == MessageVoteResponse && m.From == voter.config.ID {
			grantCount++
		}
		return true
	}
	request := Message{Type: MessageVote, From: candidateID, Term: voter.term + 1, Index: voter.log.lastIndex, LogTerm: voter.term, IsTransfer: true}
	for _, request.Incarnation = range []Incarnation{{'a'}, {'b'}} {
		voter.HandleMessage(&request)
		c.deliverMessages()
	}
	if grantCount != 1 {
		t.Fatalf("voter granted %d votes in term %d, expected 1", grantCount, request.Term)
	}
}

func TestSupersededVerificationIsIgnored(t *testing.T) {
	now := Time{Boot: testElectionTimeout, Raw: testElectionTimeout}
	n := newTestCluster(t, 3, false).listFollowers()[0].Node
	n = NewNode(n.config, RecoveredState{Membership: n.log.getMembership()}, now)
	leaderID := n.config.ID%3 + 1
	// The entry at index 1 was to verify this process, and the one at index 2 another process of its member.
	n.HandleMessage(&Message{
		Type: MessageAppend, From: leaderID, Term: 1, Round: 1, Commit: 2, Target: n.config.Incarnation, VerificationIndex: 1,
		Entries:       []Entry{{Index: 1, Term: 1, Type: EntryTick}, {Index: 2, Term: 1, Type: EntryTick}},
		Verifications: []Verification{{ID: n.config.ID, Term: 1, Index: 2}},
	})
	n.TakeWrite(nil)
	n.ReportSaved()
	if n.Flush(); n.isVerified || n.storage.savedIndex != 2 {
		t.Fatalf("status is %+v, expected an unverified node that has saved index 2", n.GetStatus())
	}
}

func TestLateResponseOfEarlierProcessIsIgnored(t *testing.T) {
	c := newTestCluster(t, 3, false)
	leader, followers := c.getLeader(), c.listFollowers()
	followers[1].isPaused = true
	leader.HandleMessage(&Message{
		Type: MessageAppendResponse, From: followers[0].config.ID, Term: leader.term, Incarnation: Incarnation{'a'}, Round: 1, SendTime: c.now - testElectionTimeout/2,
	})
	if c.advanceTime(2 * testElectionTimeout); !followers[0].CanPropose() {
		t.Fatalf("status is %+v, expected a verified follower", followers[0].GetStatus())
	}
}

// A power loss has discarded the member's own count, after the leader recorded the catch-up.
func TestLeaderCountOfOwnCatchUpIsNoDataLoss(t *testing.T) {
	follower := newTestCluster(t, 3, false).listFollowers()[0]
	saved := Verification{ID: follower.config.ID, Term: 1, Index: 5}
	for count, expectsLoss := range map[uint64]bool{getLeaderCount(saved.Index): false, getLeaderCount(saved.Index + 1): true} {
		n := NewNode(follower.config, RecoveredState{Membership: follower.log.getMembership(), Verifications: []Verification{saved}}, Time{})
		if n.recordVerification(Verification{ID: saved.ID, VerificationCount: count}); (n.dataLoss.Reason != "") != expectsLoss {
			t.Errorf("count %d: data loss is %q, expected one: %t", count, n.dataLoss.Reason, expectsLoss)
		}
	}
}

// The filter models a follower that does not echo the index, as one on a trusted disk. A count that it has not saved would cost it its witness at its next start.
func TestLeaderRecordsNoCountWithoutEcho(t *testing.T) {
	c := newTestCluster(t, 3, false)
	leader, member := c.getLeader(), c.listFollowers()[0]
	config := member.config
	config.Incarnation = Incarnation{'b'}
	member.Node = NewNode(config, RecoveredState{Membership: leader.log.getMembership()}, leader.now)
	previous, _ := findVerification(leader.verifications, config.ID)
	c.isDropped = func(m *Message) bool {
		if m.From == config.ID {
			m.VerificationIndex, m.Verifications = 0, nil
		}
		return false
	}
	c.advanceTime(testElectionTimeout)
	if current, _ := findVerification(leader.verifications, config.ID); !member.isVerified || current.VerificationCount != previous.VerificationCount {
		t.Fatalf("leader recorded %+v for a member with isVerified %t, expected a verified one with the count %d", current, member.isVerified, previous.VerificationCount)
	}
}

// The leader has started to verify the follower when it is cut off, and the operator trusts its disk.
func TestDiskThatIsTrustedDuringCatchUpStaysVerified(t *testing.T) {
	c := newTestCluster(t, 3, false)
	member := c.listFollowers()[0]
	member.revokeVerification()
	c.isDropped = func(m *Message) bool { return m.To == member.config.ID && member.follower.verificationIndex != 0 }
	c.getLeader().Propose(EntryCommands, []byte("write"))
	c.advanceTime(2 * testElectionTimeout)
	if err := member.TrustDisk(); err != nil || member.follower.verificationIndex <= member.commitIndex {
		t.Fatalf("TrustDisk returned %v with the status %+v, expected nil during a catch-up", err, member.GetStatus())
	}
	c.isDropped = func(m *Message) bool {
		if m.From == member.config.ID && !m.IsVerified {
			t.Fatalf("status is %+v, expected the member to stay verified", member.GetStatus())
		}
		return false
	}
	c.advanceTime(2 * testElectionTimeout)
}

// A power loss has discarded the member's own count, and the operator has trusted its disk. The leader of that catch-up returns later.
func TestLeaderCountOfOwnCatchUpIsNoReplacement(t *testing.T) {
	follower := newTestCluster(t, 3, false).listFollowers()[0]
	saved := Verification{ID: follower.config.ID, Term: 1, Index: 5, VerificationCount: 1}
	for heard, expectsReplacement := range map[Verification]bool{
		{ID: saved.ID, Term: 1, Index: 5, VerificationCount: getLeaderCount(5)}:     false,
		{ID: saved.ID, Term: 1, Index: 5, VerificationCount: getLeaderCount(5) + 1}: true,
		{ID: saved.ID, Term: 1, Index: 6, VerificationCount: getLeaderCount(6)}:     true,
	} {
		n := NewNode(follower.config, RecoveredState{Membership: follower.log.getMembership(), Verifications: []Verification{saved}, IsVerified: true}, Time{})
		n.confirmRead(1, 1)
		n.recordVerification(Verification{ID: heard.ID, Term: heard.Term, Index: heard.Index})
		if n.recordVerification(heard); n.isVerified || n.IsReplaced() != expectsReplacement {
			t.Errorf("after %+v, isVerified is %t and IsReplaced is %t, expected false and %t", heard, n.isVerified, n.IsReplaced(), expectsReplacement)
		}
	}
}
