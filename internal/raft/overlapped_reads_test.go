package raft

import "testing"

func TestOfferedReadCountsOnlyLeadersVoters(t *testing.T) {
	for _, test := range []struct {
		name                                      string
		missesChange, changesAfterOffer, expected bool
	}{
		{name: "no change", expected: true},
		{name: "reader has missed a change", missesChange: true},
		{name: "change follows the offer", changesAfterOffer: true},
	} {
		c := newTestCluster(t, 5, false)
		leader, reader, removed := c.getLeader(), c.listFollowers()[0], c.listFollowers()[3]
		removeVoterIf := func(isRequested bool) {
			if isRequested {
				leader.Propose(EntryMembership, EncodeChange(MembershipChange{Kind: ChangeRemove, Member: Member{ID: removed.config.ID}}))
				c.deliverMessages()
			}
		}
		c.isolateNode(reader)
		removeVoterIf(test.missesChange)

		// The leader's own round cannot end, and the answers to the reader are delayed.
		var answers []*Message
		c.isDropped = func(m *Message) bool {
			if m.Type == MessageTermAnswer {
				answers = append(answers, m)
			}
			return m.Type == MessageTermAnswer || (m.To == leader.config.ID && m.From != reader.config.ID) || (test.missesChange && len(m.Entries) > 0)
		}
		sequence := reader.RequestReadIndex()
		c.deliverMessages()
		removeVoterIf(test.changesAfterOffer)
		for _, answer := range answers {
			reader.HandleMessage(answer)
		}
		if actual := reader.isReadConfirmed(sequence); actual != test.expected {
			t.Errorf("%s: read is confirmed: %t, expected %t", test.name, actual, test.expected)
		}
	}
}

func TestOfferedReadsShareBackupRounds(t *testing.T) {
	c := newTestCluster(t, 5, false)
	leader, reader := c.getLeader(), c.listFollowers()[0]
	initialRound := leader.leader.round
	for range 10 {
		sequence := reader.RequestReadIndex()
		if c.deliverMessages(); !reader.isReadConfirmed(sequence) {
			t.Fatalf("read %d is not confirmed", sequence)
		}
	}
	if roundCount := leader.leader.round - initialRound; roundCount > 1 {
		t.Errorf("10 reads at one time started %d rounds, expected at most 1", roundCount)
	}
	c.isDropped = func(m *Message) bool { return m.Type == MessageTermAnswer }
	sequence := reader.RequestReadIndex()
	c.deliverMessages()
	if delay := leader.GetFlushDelay(); delay <= 0 || delay > backupRoundInterval {
		t.Fatalf("leader's flush delay is %v, expected up to %v", delay, backupRoundInterval)
	}
	if c.advanceTime(backupRoundInterval); !reader.isReadConfirmed(sequence) {
		t.Error("a read without a term answer is not confirmed after backupRoundInterval")
	}
}
