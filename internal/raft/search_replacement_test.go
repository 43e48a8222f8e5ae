package raft

import "fmt"

// searchReplacement describes a member that gets an empty second machine while its first one goes on running.
type searchReplacement struct {
	// hasWitness restarts the former process first. isVerified lets the replacement catch up.
	hasWitness, isVerified bool
}

func (s *searchState) hasTwoMachines(id MemberID) bool {
	return len(s.unreachable) > 0 && int(id) == len(s.machines)
}

func (s *searchState) swapMachines() {
	last := len(s.machines) - 1
	s.machines[last], s.unreachable[0] = s.unreachable[0], s.machines[last]
}

func (s *searchState) replaceLastMember(replacement searchReplacement) {
	m, all := &s.machines[len(s.machines)-1], s.getAllNodes()
	runHeartbeats := func() {
		// A leader counts a new incarnation from the second round on.
		for range 2 {
			s.beginStep(searchStep{id: 1, kind: stepHeartbeat})
			s.runUntilIdle(all)
		}
		s.announceCommitBounds(all, all)
		s.runUntilIdle(all)
	}
	if replacement.hasWitness {
		s.restartProcess(m)
	}
	m.RequestReadIndex()
	runHeartbeats()
	s.unreachable = []searchMachine{*m}
	s.loseDisk(m, RecoveredState{Membership: s.membership})
	if !replacement.isVerified {
		return
	}
	runHeartbeats()
	if former := &s.unreachable[0]; !m.isVerified || !former.isVerified || former.reads.confirmedSequence == 0 {
		panic(fmt.Sprintf("root has the replacement %+v and the former process %+v, expected both to be verified", m.GetStatus(), former.GetStatus()))
	}
	s.replacedIncarnation = s.unreachable[0].config.Incarnation
}

// checkReplacedProcess requires that the replaced process neither leads nor counts for a leader.
func (s *searchState) checkReplacedProcess(m *searchMachine) {
	if m.role != roleLeader || s.replacedIncarnation == (Incarnation{}) {
		return
	}
	isCounted := m.config.Incarnation == s.replacedIncarnation
	for _, peer := range m.leader.peers {
		isCounted = isCounted || (peer.isVerified && peer.incarnation == s.replacedIncarnation)
	}
	if isCounted {
		panic(fmt.Sprintf("replacement violated at term %d: node %d counts the replaced process", m.term, m.config.ID))
	}
}
