package sim

import (
	"testing"
	"time"

	"quorate/internal/raft"
)

func (w *network) disconnectNodes(first *node, others ...*node) {
	w.cutLinks([]*node{first}, others, actionDrop)
	w.cutLinks(others, []*node{first}, actionDrop)
}

// The third node is the preferred one.
var fiveReplicasWithLeaderZone = clusterConfig{replicaCount: 5, leaderZone: "0"}

func TestPreferredMemberWithoutMajorityGetsNoLeadership(t *testing.T) {
	runWithProbes(t, fiveReplicasWithLeaderZone, func(s *scenario, nodes []*node) {
		s.network.disconnectNodes(nodes[2], nodes[1], nodes[3], nodes[4])
		s.requireLeaderChanges(0, 0, func() { s.runLoad(nodes[:2], 6*time.Second, maxHealthyLatency) })
	})
}

// Its probes pass, so only the outcome shows that it cannot win.
func TestFailedTransferToPreferredMemberIsNotRepeatedAtOnce(t *testing.T) {
	runWithProbes(t, clusterConfig{replicaCount: 3, leaderZone: "0"}, func(s *scenario, nodes []*node) {
		s.candidates = nodes[:1]
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.Type == raft.MessageVote && m.From == nodes[2].id })
		s.requireLeaderChanges(1, 1, func() { s.runFor(10 * time.Second) })
	})
}

func TestLeadershipDoesNotReturnToMemberThatShutsDown(t *testing.T) {
	runWithProbes(t, fiveReplicasWithLeaderZone, func(s *scenario, nodes []*node) {
		preferred := nodes[2]
		s.waitUntil("the transfer", preferred.isLeader)
		s.runFor(time.Second)
		s.requireLeaderChanges(1, 1, func() {
			preferred.replica.BeginShutdown()
			if err := preferred.replica.StartTransfer(0); err != nil {
				reportViolation("schedule", "transfer: %v", err)
			}
			s.runFor(5 * time.Second)
		})
	})
}

func TestLeaderWithLongStallsIsReplaced(t *testing.T) {
	t.Parallel()
	for _, fault := range []slowdown{
		{throttledDuration: 800 * time.Millisecond, quotaPeriod: time.Second},
		{throttledDuration: 150 * time.Millisecond, quotaPeriod: 240 * time.Millisecond},
	} {
		t.Run(fault.throttledDuration.String(), func(t *testing.T) {
			runWithProbes(t, threeReplicas, func(s *scenario, nodes []*node) {
				nodes[0].setSlowdown(fault)
				s.requireLeaderChanges(1, 1, func() { s.runFor(6 * time.Second) })
				nodes[0].setSlowdown(slowdown{})
			})
		})
	}
}

// Only the second node sees a majority that suspects the leader, and its log is behind that of the third.
func TestFollowerReturnsToLeaderThatItCannotReplace(t *testing.T) {
	runWithProbes(t, fiveReplicas, func(s *scenario, nodes []*node) {
		s.network.disconnectNodes(nodes[3], nodes[0], nodes[2], nodes[4])
		s.network.disconnectNodes(nodes[4], nodes[1])
		s.candidates = nil
		nodes[0].setSlowdown(slowdowns["delay"])
		s.runLoad(nodes[1:2], 6*time.Second, 2*time.Second)
		nodes[0].setSlowdown(slowdown{})
		s.runFor(2 * time.Second)
	})
}
