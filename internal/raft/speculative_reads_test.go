package raft

import (
	"slices"
	"testing"
)

func TestReadQuorumHoldsOnlyVerifiedProcesses(t *testing.T) {
	s := searchRoot{initialVoterCount: 3}.buildState(false)
	leader, restarted := s.getMachine(1), s.getMachine(3)
	s.rebootMachine(restarted)
	// The catch-up cannot commit without the second voter.
	s.beginStep(searchStep{id: 1, kind: stepHeartbeat})
	s.runUntilIdle(newNodeSet(1) | newNodeSet(3))
	if report := restarted.GetTermReport(); report.Term != 0 {
		t.Errorf("the unverified process reports term %d, expected 0", report.Term)
	}
	expected := []Incarnation{s.getMachine(2).config.Incarnation}
	quorum, _ := leader.GetSpeculativeRead(nil)
	if !slices.Equal(quorum.Voters, expected) {
		t.Errorf("voters are %v, expected %v", quorum.Voters, expected)
	}
	for range 2 {
		s.beginStep(searchStep{id: 1, kind: stepHeartbeat})
		s.runUntilIdle(s.getAllNodes())
	}
	expected = append(expected, restarted.config.Incarnation)
	if quorum, _ = leader.GetSpeculativeRead(quorum); !slices.Equal(quorum.Voters, expected) {
		t.Errorf("after the catch-up, voters are %v, expected %v", quorum.Voters, expected)
	}
}
