package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/internal/state/fsm"
)

const testSpareDelay = 4 * time.Second

func TestSeedsWithSpares(t *testing.T) {
	const runCount = 100
	counters := runSeeds(t, firstSpareSeed, runCount)
	t.Logf("%d replacements", counters["replacement by a spare"])
	if !t.Failed() && counters["replacement by a spare"] == 0 {
		t.Errorf("%d seeds produced no replacement by a spare", runCount)
	}
}

// runSpareScenario is runScenario at the newest cluster version, with published zones.
func runSpareScenario(t *testing.T, voterCount int, script func(s *scenario, nodes []*node)) {
	t.Parallel()
	runScenario(t, clusterConfig{replicaCount: voterCount, initialVersion: fsm.NewestVersion}, func(s *scenario, nodes []*node) {
		s.checker.minVoterCount -= 1 - voterCount%2
		for _, n := range nodes {
			s.publishSettings(n.id, 0)
		}
		script(s, nodes)
	})
}

func (s *scenario) addSpare() *node {
	spare := s.addLearner(s.findLeader())
	s.publishSettings(spare.id, testSpareDelay)
	return spare
}

func (s *scenario) waitForReplacement(voter, spare *node) {
	s.waitUntil(fmt.Sprintf("the replacement of n%d by n%d", voter.id, spare.id), func() bool {
		_, isMember := s.checker.membership.FindMember(voter.id)
		member, _ := s.checker.membership.FindMember(spare.id)
		return !isMember && !member.IsLearner && !isReplacing(member) && member.ReplacedName == describeMember(voter.id).Name
	})
}

// requireSameMembership runs during for each second of duration, and fails if a running node appends another membership.
func (s *scenario) requireSameMembership(duration time.Duration, during func(second int)) {
	expected := s.checker.membership
	s.runFor(pollInterval)
	for second := range int(duration / time.Second) {
		during(second)
		s.runFor(time.Second)
		for _, n := range s.nodes {
			if n.isRunning() && !slices.Equal(n.replica.SummarizeLog().Membership, expected) {
				reportViolation("schedule", "n%d has the membership %+v, expected %+v", n.id, n.replica.SummarizeLog().Membership, expected)
			}
		}
	}
}

func TestSpareReplacesDeadVoterAfterDelay(t *testing.T) {
	for _, voterCount := range []int{3, 4} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			runSpareScenario(t, voterCount, func(s *scenario, nodes []*node) {
				spare, dead := s.addSpare(), nodes[1]
				s.runFor(testSpareDelay)
				dead.killProcess()
				s.requireSameMembership(testSpareDelay-time.Second, func(int) {})
				s.waitForReplacement(dead, spare)
				// The machine returns with its disk and witness, and would complete a majority of the former voters.
				s.network.isolateNodes(actionDrop, nodes[0], dead)
				dead.startProcess()
				s.candidates = []*node{nodes[0], dead}
				s.requireNever("a write with the replaced voter", nodes[0].submitWrite(&write{key: "key"}).hasSucceeded)
			})
		})
	}
}

// The spares n6 and n7 are in the zones of n3 and n4.
func TestSparesReplaceVotersOfTheirZonesInTurn(t *testing.T) {
	runSpareScenario(t, 5, func(s *scenario, nodes []*node) {
		first, second := s.addSpare(), s.addSpare()
		s.runFor(testSpareDelay)
		nodes[3].killProcess()
		s.runFor(time.Second)
		nodes[2].killProcess()
		s.waitForReplacement(nodes[3], second)
		s.waitForReplacement(nodes[2], first)
	})
}

func TestOrdinaryLearnerReplacesNoVoter(t *testing.T) {
	runSpareScenario(t, 3, func(s *scenario, nodes []*node) {
		formerSpare := s.addSpare()
		s.publishSettings(formerSpare.id, 0)
		nodes[1].killProcess()
		s.requireSameMembership(2*testSpareDelay, func(int) {})
	})
}

func TestFlappingMemberCausesNoReplacement(t *testing.T) {
	for _, isSpareFlapping := range []bool{false, true} {
		t.Run(fmt.Sprint("isSpareFlapping ", isSpareFlapping), func(t *testing.T) {
			runSpareScenario(t, 3, func(s *scenario, nodes []*node) {
				flapping := s.addSpare()
				if isSpareFlapping {
					nodes[1].killProcess()
				} else {
					flapping = nodes[1]
				}
				s.requireSameMembership(3*testSpareDelay, func(second int) {
					s.network.healLinks()
					if second%3 != 2 {
						s.network.isolateNodes(actionDrop, flapping)
					}
				})
			})
		})
	}
}

// The time without a quorum does not count toward the delay either.
func TestSpareWaitsForQuorum(t *testing.T) {
	runSpareScenario(t, 3, func(s *scenario, nodes []*node) {
		spare := s.addSpare()
		nodes[1].killProcess()
		nodes[2].killProcess()
		s.requireSameMembership(2*testSpareDelay, func(int) {})
		nodes[2].startProcess()
		s.electLeader(nodes[0])
		s.requireSameMembership(testSpareDelay-time.Second, func(int) {})
		s.waitForReplacement(nodes[1], spare)
	})
}

func TestSpareWaitsForEndOfUpgrade(t *testing.T) {
	t.Parallel()
	runScenario(t, clusterConfig{replicaCount: 3, initialVersion: fsm.NewestVersion - 1}, func(s *scenario, nodes []*node) {
		spare, leader := s.addSpare(), nodes[0].replica
		nodes[1].killProcess()
		s.requireSameMembership(2*testSpareDelay, func(int) {})
		if obstacle := leader.GetStatus().Replacement.Obstacle; obstacle != raft.ErrUpgradeInProgress {
			reportViolation("schedule", "obstacle is %q, expected %q", obstacle, raft.ErrUpgradeInProgress)
		}
		if err := leader.Propose(fsm.BuildVersionCommand(fsm.NewestVersion), replica.PriorityNormal, changeWaiter(func(error) {})); err != nil {
			panic(err)
		}
		s.waitForReplacement(nodes[1], spare)
	})
}

// The first leader stops as soon as it has applied the first step, and its second step reaches no member.
func TestNextLeaderCompletesReplacement(t *testing.T) {
	for _, voterCount := range []int{4, 5} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			runSpareScenario(t, voterCount, func(s *scenario, nodes []*node) {
				spare, leader, dead := s.addSpare(), nodes[0], nodes[1]
				dead.killProcess()
				s.waitUntil("the first step", func() bool { return slices.ContainsFunc(s.checker.membership, isReplacing) })
				s.network.isolateNodes(actionDrop, leader)
				leader.restartProcess()
				s.electLeader(nodes[2])
				s.network.healLinks()
				s.waitForReplacement(dead, spare)
			})
		})
	}
}

// The third voter still counts as healthy when the replacement is due.
func TestSpareIgnoresVoterThatHasJustFrozen(t *testing.T) {
	runSpareScenario(t, 3, func(s *scenario, nodes []*node) {
		s.addSpare()
		nodes[1].killProcess()
		s.waitUntil("the end of the delay", func() bool {
			replacement := nodes[0].replica.GetStatus().Replacement
			return replacement.VoterID != 0 && replacement.RemainingDelay < 100*time.Millisecond
		})
		s.network.isolateNodes(actionDrop, nodes[2])
		s.requireSameMembership(2*time.Second, func(int) {})
	})
}
