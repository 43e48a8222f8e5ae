package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/raft"
)

// If the promotion came first, there would be four voters, of which two are then dead.
func TestSpareThatDiesBetweenStepsLeavesQuorum(t *testing.T) {
	runSpareScenario(t, 3, func(s *scenario, nodes []*node) {
		spare := s.addSpare()
		isPromoted := func() bool { return slices.ContainsFunc(nodes[0].replica.SummarizeLog().Membership, isReplacing) }
		nodes[1].killProcess()
		// The spare dies before it has acknowledged its promotion.
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.From == spare.id && isPromoted() })
		s.waitUntil("the promotion", isPromoted)
		spare.killProcess()
		s.candidates = nodes[:3]
		s.commitWrites(nodes[0], 1)
	})
}

// The first member has the whole log, and loses power as soon as it reports that it is verified.
func TestRecoveredMemberDoesNotCountAsEmptyAfterPowerLoss(t *testing.T) {
	t.Parallel()
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		intact, secondErased, firstErased := nodes[0], nodes[1], nodes[2]
		s.commitWrites(intact, 10)
		s.runFor(100 * time.Millisecond)
		// It catches up, but its verification entry cannot commit.
		s.network.isolateNodes(actionDrop, secondErased)
		firstErased.restartWithDisk(s.newEmptyDisk())
		s.runFor(300 * time.Millisecond)
		s.deposeLeader()
		s.network.healLinks()
		s.filter = func(m *raft.Message) linkAction {
			if m.Type == raft.MessageVote {
				firstErased.minSyncDelay = time.Second
			}
			return actionDeliver
		}
		s.electLeader(firstErased)
		s.waitUntil("the verification", firstErased.replica.IsVerified)
		s.filter = nil
		firstErased.minSyncDelay = 0
		firstErased.rebootMachine()
		firstErased.startProcess()
		secondErased.restartWithDisk(s.newEmptyDisk())
		s.candidates = nodes
		s.waitUntil("an election", func() bool { return slices.ContainsFunc(nodes, (*node).isLeader) })
	})
}

func TestSpareThatDiesAsVoterLeavesQuorum(t *testing.T) {
	runSpareScenario(t, 3, func(s *scenario, nodes []*node) {
		spare := s.addSpare()
		isVoter := func() bool { return nodes[0].replica.SummarizeLog().Membership.IsVoter(spare.id) }
		nodes[1].killProcess()
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.From == spare.id && isVoter() })
		s.waitUntil("the promotion", isVoter)
		spare.killProcess()
		s.candidates = nodes[:3]
		s.commitWrites(nodes[0], 1)
	})
}
