package sim

import (
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
)

func TestVoteIsDurableBeforeItCounts(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		first, second, voter := nodes[0], nodes[1], nodes[2]
		s.deposeLeader()
		s.network.cutLinks([]*node{first}, []*node{second}, actionDrop)
		voter.stalledUntil[replica.StageStorage] = s.now + time.Minute
		s.requireNoElection(first)
		first.killProcess()
		voter.restartProcess()
		s.electLeader(second)
	})
}

// Figure 8 of the Raft paper.
func TestEntryOfEarlierTermDoesNotCommitByCounting(t *testing.T) {
	runScenario(t, clusterConfig{replicaCount: 3, maxInflightBytes: 1}, func(s *scenario, nodes []*node) {
		first, second := nodes[0], nodes[1]
		firstTerm := first.replica.GetTerm()
		s.setFilter(actionDrop, func(m *raft.Message) bool { return len(m.Entries) > 0 })
		first.submitWrite(&write{key: "overwritten"})
		s.runFor(10 * time.Millisecond)
		first.killProcess()
		s.electLeader(second)
		s.runFor(10 * time.Millisecond)
		second.killProcess()

		first.startProcess()
		s.setFilter(actionDrop, func(m *raft.Message) bool { return len(m.Entries) > 0 && m.Entries[0].Term > firstTerm })
		s.electLeader(first)
		s.runFor(500 * time.Millisecond)
		first.killProcess()

		s.filter = nil
		second.startProcess()
		s.electLeader(second)
		s.commitWrites(second, 1)
	})
}
