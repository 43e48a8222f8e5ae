package raft

import (
	"fmt"
	"slices"
)

func (s *searchState) listMachines() (machines []*searchMachine) {
	for _, list := range [][]searchMachine{s.machines, s.unreachable} {
		for index := range list {
			machines = append(machines, &list[index])
		}
	}
	return machines
}

// checkSpeculativeReads starts a read in s, whose proxy reaches every process both in s and in later, which is s or
// follows it. If their reports confirm the read of a leader in later, s must have no later leader or commit.
func (s *searchState) checkSpeculativeReads(later *searchState) {
	var reports []TermReport
	for _, m := range slices.Concat(s.listMachines(), later.listMachines()) {
		reports = append(reports, m.GetTermReport())
	}
	for _, m := range later.listMachines() {
		quorum, index := m.GetSpeculativeRead(nil)
		if quorum == nil || !quorum.IsConfirmedBy(func(report TermReport) bool { return slices.Contains(reports, report) }) {
			continue
		}
		committedIndex, latestTerm := uint64(len(s.committedTerms)), uint64(len(s.leaders)-1)
		if index < committedIndex || quorum.Term < latestTerm {
			panic(fmt.Sprintf("linearizability violated at node %d: speculative read has index %d and term %d, expected %d and %d",
				m.config.ID, index, quorum.Term, committedIndex, latestTerm))
		}
	}
}
