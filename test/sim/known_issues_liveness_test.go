package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/testutil"
)

// Between the promotion and the removal there are four voters, of which two are then dead.
func TestKnownIssueSpareThatDiesAfterItsPromotionEndsQuorum(t *testing.T) {
	testutil.ExpectFailure(t)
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

// The first member has the whole log, but loses power before it has saved that its disk is no longer empty.
func TestKnownIssueRecoveredMemberCountsAsEmptyAfterPowerLoss(t *testing.T) {
	testutil.ExpectFailure(t)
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

// In the first seed a backlog drains through the smallest window. In the second, the appends of a leader that was a slow
// machine do not arrive. A seed can pass after any change of timing. See journal/spares.md.
func TestKnownIssueClusterWithSparesRecoversLate(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	runSeeds(t, 1000000000805, 1)
	runSeeds(t, 1000500000670, 1)
}
