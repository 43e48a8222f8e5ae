package raft

import (
	"testing"
	"time"
)

func newProbingCluster(t *testing.T, nodeCount int, useLeaderLease bool) *testCluster {
	c := newTestCluster(t, nodeCount, useLeaderLease)
	c.advanceTime(testElectionTimeout)
	return c
}

func TestFollowerAdvertisesOnlyPromisesThatItMade(t *testing.T) {
	c := newProbingCluster(t, 3, true)
	leader, follower := c.getLeader(), c.listFollowers()[0]
	hasSuspected := false
	for _, lossRatio := range []float64{0.03, 0} {
		follower.ReportPeerLoss(leader.config.ID, lossRatio)
		for endTime := c.now + 3*testElectionTimeout; c.now < endTime; {
			// A read causes a response without an append.
			follower.RequestReadIndex()
			c.isDropped = func(m *Message) bool {
				if m.From == follower.config.ID && m.Promise > 0 && m.SendTime+m.Promise > follower.election.promisedUntil {
					t.Fatalf("response promises no vote until %v, but promisedUntil is %v", m.SendTime+m.Promise, follower.election.promisedUntil)
				}
				return false
			}
			c.advanceTime(5 * time.Millisecond)
			hasSuspected = hasSuspected || follower.follower.isReadyToReplace
		}
	}
	if !hasSuspected || follower.follower.promise == 0 || c.getLeader() != leader {
		t.Fatalf("hasSuspected is %t and the promise is %v, expected a suspicion that ended under the same leader", hasSuspected, follower.follower.promise)
	}
}

func TestSuspicionNeedsCurrentVerifiedMajority(t *testing.T) {
	for name, test := range map[string]struct {
		isVerified            bool
		age                   time.Duration
		isAbandonmentExpected bool
	}{
		"current":    {true, 0, true},
		"unverified": {false, 0, false},
		"old":        {true, testElectionTimeout / 2, false},
	} {
		c := newProbingCluster(t, 3, false)
		leader, follower, other := c.getLeader(), c.listFollowers()[0], c.listFollowers()[1]
		other.isPaused = true
		probe := other.addSender(Message{Type: MessageProbe, SendTime: c.now, Probe: Probe{AbandonedTerm: leader.term}})
		probe.IsVerified = test.isVerified
		follower.HandleMessage(&probe)
		c.advanceTime(test.age)
		follower.probes.findLink(leader.config.ID).isSlow = true
		follower.Flush()
		if isAbandoned := follower.leaderID == 0; isAbandoned != test.isAbandonmentExpected {
			t.Errorf("%s suspicion of the other follower: isAbandoned is %t", name, isAbandoned)
		}
	}
}

func TestFollowerQueriesNoDelayedVoter(t *testing.T) {
	c := newProbingCluster(t, 5, false)
	frozen := c.listFollowers()[0]
	frozen.isPaused = true
	c.advanceTime(testElectionTimeout / 5)
	for _, follower := range c.listFollowers()[1:] {
		follower.RequestReadIndex()
		follower.Flush()
		var queriedIDs []MemberID
		for _, m := range follower.TakeMessages() {
			if m.Type == MessageTermQuery {
				queriedIDs = append(queriedIDs, m.To)
			}
		}
		if len(queriedIDs) != 1 || queriedIDs[0] == frozen.config.ID {
			t.Errorf("node %d queried %v, expected one voter other than %d", follower.config.ID, queriedIDs, frozen.config.ID)
		}
	}
}

func TestFailedAutomaticTransferIsShortAndRare(t *testing.T) {
	c := newProbingCluster(t, 3, false)
	leader := c.getLeader()
	c.listFollowers()[0].config.IsPreferredLeader = true
	c.isDropped = func(m *Message) bool { return m.Type == MessageTimeoutNow }
	var blockedDuration time.Duration
	for endTime := c.now + 30*testElectionTimeout; c.now < endTime; {
		if c.advanceTime(5 * time.Millisecond); leader.leader.transferTarget != 0 {
			blockedDuration += 5 * time.Millisecond
		}
	}
	if blockedDuration == 0 || blockedDuration > testElectionTimeout/4 {
		t.Fatalf("transfers blocked proposals for %v, expected two attempts of a heartbeat interval each", blockedDuration)
	}
}

func TestSuspectingVoterKeepsEarlierPromise(t *testing.T) {
	c := newProbingCluster(t, 3, true)
	voter, candidate := c.listFollowers()[0], c.listFollowers()[1]
	voter.ReportPeerLoss(voter.leaderID, 0.03)
	for _, isGrantExpected := range []bool{false, true} {
		c.advanceTime(testElectionTimeout * 12 / 10)
		request := candidate.addSender(candidate.buildVoteRequest(MessageVote, voter.config.ID))
		request.Term++
		suspicion := voter.follower.suspicion
		voter.HandleMessage(&request)
		if isGranted := voter.term == request.Term; isGranted != isGrantExpected || suspicion != SuspicionSlow {
			t.Fatalf("isGranted is %t under the suspicion %q, expected %t", isGranted, suspicion, isGrantExpected)
		}
	}
}

func TestSurgeOfLoadDelaysSuspicion(t *testing.T) {
	c := newProbingCluster(t, 3, false)
	leader, startTime := c.getLeader(), c.now
	for _, follower := range c.listFollowers() {
		leader.ReportPeerLoss(follower.config.ID, 0.03)
	}
	for c.getLeader() == leader && c.now-startTime < time.Minute {
		leader.Propose(EntryCommands, make([]byte, 4*minSurgeBytes))
		c.advanceTime(leader.getProbeInterval())
	}
	if elapsed := c.now - startTime; elapsed < 3*time.Second || elapsed > 5*time.Second {
		t.Fatalf("the leader was replaced after %v, expected 3 to 5 s", elapsed)
	}
}
