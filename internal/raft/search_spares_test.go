package raft

import (
	"fmt"
	"slices"
)

const searchSpareDelay = 3 * searchElectionTimeout

func (s *searchState) makeSpare(id MemberID) {
	change := MembershipChange{Kind: ChangeSettings, Member: Member{ID: id, SpareDelay: searchSpareDelay}}
	s.getMachine(1).Propose(EntryMembership, EncodeChange(change))
	s.runUntilIdle(s.getAllNodes())
	if member, _ := s.membership.FindMember(id); !member.IsSpare() {
		panic(fmt.Sprintf("root has the member %+v, expected a spare", member))
	}
}

// markVoterDead gives the leader the probe history of searchSpareDelay in which only id was silent.
// The member may be connected again at once, so the search covers its return at each point of the replacement.
func (m *searchMachine) markVoterDead(id MemberID) {
	m.updateLinks()
	m.probes.runTime += searchSpareDelay
	for index := range m.probes.links {
		if link := &m.probes.links[index]; link.id != id {
			link.receiveRunTime = m.probes.runTime
			link.contactTime = m.probes.runTime
		}
	}
	peer := m.leader.findPeer(id)
	peer.responseTime = 0
	peer.contactTime = 0
}

func (e *stateEncoder) addSpares(m *searchMachine) {
	for _, member := range m.log.getMembership() {
		e.addNumbers(uint64(member.ReplacedID))
		e.addFlags(member.IsSpare(), member.IsPromotionPending)
	}
	e.addNumbers(m.leader.quorumCheck.index, uint64(m.GetReplacement().VoterID))
}

func isReplacing(member Member) bool { return member.ReplacedID != 0 || member.IsPromotionPending }

// checkReplacementCompletes requires one replacement at a time, and that some new leader completes
// one whose first step has committed, if all processes restart and are connected. It overwrites scratch.
func (s *searchState) checkReplacementCompletes(scratch *searchState) {
	index := slices.IndexFunc(s.membership, isReplacing)
	if index < 0 {
		return
	}
	if slices.ContainsFunc(s.membership[index+1:], isReplacing) {
		panic(fmt.Sprintf("single replacement violated by the membership %+v", s.membership))
	}
	all := s.getAllNodes()
	// Each candidate gets its own copy, because the postponement for a rival's PreVote never expires in the search.
	for _, candidateID := range all.listIDs() {
		scratch.copyFrom(s)
		for _, id := range all.listIDs() {
			scratch.runUntilIdle(newNodeSet(id))
			scratch.restartProcess(scratch.getMachine(id))
		}
		// A first campaign may only teach the candidate a higher term.
		for _, kind := range []stepKind{stepLateCampaign, stepLateCampaign, stepHeartbeat, stepHeartbeat} {
			scratch.beginStep(searchStep{id: candidateID, kind: kind})
			scratch.runUntilIdle(all)
		}
		if !slices.ContainsFunc(scratch.membership, isReplacing) {
			return
		}
	}
	panic(fmt.Sprintf("liveness violated: no leader completes the replacement in %+v", scratch.membership))
}
