package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/testutil"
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

func TestSecondSpareReplacesSpareThatDiedBetweenSteps(t *testing.T) {
	for _, voterCount := range []int{3, 4, 6} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			runSpareScenario(t, voterCount, func(s *scenario, nodes []*node) {
				first := s.addSpare()
				isPending := func() bool { return slices.ContainsFunc(nodes[0].replica.SummarizeLog().Membership, isReplacing) }
				nodes[1].killProcess()
				// The second step waits for the commit of the first.
				s.setFilter(actionDrop, func(m *raft.Message) bool { return m.To == nodes[0].id && isPending() })
				s.waitUntil("the removal", isPending)
				first.killProcess()
				s.runFor(s.config.electionTimeout / 2)
				s.filter = nil
				s.runFor(time.Second)
				if s.checker.membership.IsVoter(first.id) {
					t.Fatal("the first spare was promoted before its death")
				}
				s.waitForReplacement(first, s.addSpare())
				if actual := s.checker.membership.CountVoters(); actual != voterCount {
					t.Errorf("the cluster has %d voters, expected %d", actual, voterCount)
				}
			})
		})
	}
}

func TestKnownIssueSpareIsPromotedBesideAddedVoter(t *testing.T) {
	testutil.ExpectFailure(t)
	const voterCount = 3
	runSpareScenario(t, voterCount, func(s *scenario, nodes []*node) {
		first := s.addSpare()
		isPending := func() bool { return slices.ContainsFunc(nodes[0].replica.SummarizeLog().Membership, isReplacing) }
		nodes[1].killProcess()
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.To == nodes[0].id && isPending() })
		s.waitUntil("the removal", isPending)
		first.killProcess()
		s.runFor(s.config.electionTimeout / 2)
		s.filter = nil
		s.runFor(time.Second)
		s.promoteLearner(s.findLeader(), s.addLearner(s.findLeader()))
		s.addSpare()
		if s.runFor(3 * testSpareDelay); s.checker.membership.CountVoters() != voterCount {
			t.Errorf("the cluster has %d voters, expected %d", s.checker.membership.CountVoters(), voterCount)
		}
	})
}

// The member loses power as soon as it reports that it is verified.
func TestRecoveredMemberDoesNotCountAsEmptyAfterPowerLoss(t *testing.T) {
	runRecoveryWithPowerLoss(t, func(n *node) bool { return n.replica.IsVerified() })
}

// The member has not yet saved that its disk is no longer empty.
func TestKnownIssueRecoveredMemberCountsAsEmptyAfterPowerLoss(t *testing.T) {
	testutil.ExpectFailure(t)
	runRecoveryWithPowerLoss(t, (*node).isLeader)
}

// runRecoveryWithPowerLoss elects a rebuilt member that has the whole log, which loses power as soon as losesPower holds.
func runRecoveryWithPowerLoss(t *testing.T, losesPower func(*node) bool) {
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
		s.waitUntil("the time of the power loss", func() bool { return losesPower(firstErased) })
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
