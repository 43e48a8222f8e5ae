package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
)

// commitChange returns the refusal of change, if any.
func (s *scenario) commitChange(proposer *node, kind raft.ChangeKind, member raft.Member) (outcome error) {
	isDone := false
	waiter := changeWaiter(func(err error) { isDone, outcome = true, err })
	if err := proposer.replica.ProposeChange(raft.MembershipChange{Kind: kind, Member: member}, waiter); err != nil {
		return err
	}
	s.waitUntil("a membership change", func() bool { return isDone })
	return outcome
}

func (s *scenario) requireChange(proposer *node, kind raft.ChangeKind, member raft.Member) {
	if err := s.commitChange(proposer, kind, member); err != nil {
		reportViolation("schedule", "change %d of %s: %v", kind, member.Name, err)
	}
}

// addLearner returns a new learner that has caught up.
func (s *scenario) addLearner(leader *node) *node {
	learner := s.addNode()
	member := describeMember(learner.id)
	member.IsLearner = true
	s.requireChange(leader, raft.ChangeAdd, member)
	s.waitUntil(fmt.Sprintf("the verification of n%d", learner.id), func() bool { return learner.isRunning() && learner.replica.IsVerified() })
	s.runFor(10 * time.Millisecond)
	return learner
}

func TestAddedVoterThatNeverStartedDoesNotBlockRecovery(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		joiner := s.addNode()
		s.network.isolateNodes(actionDrop, joiner)
		s.requireChange(nodes[0], raft.ChangeAdd, describeMember(joiner.id))
		for _, n := range nodes {
			n.rebootMachine()
			n.startProcess()
		}
		s.candidates = slices.Clone(nodes)
		s.commitWrites(nodes[0], 1)
		s.network.healLinks()
		s.waitUntil("the automatic promotion", func() bool { return s.checker.membership.IsVoter(joiner.id) })
	})
}

// If the follower and the new voter could commit, the loss of the follower's disk would leave two voters that know nothing of it.
func TestPromotionNeedsMajorityOfFormerVoters(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		leader, follower, removed := nodes[0], nodes[1], nodes[2]
		removed.isRemovalRequested, s.checker.minVoterCount = true, 2
		s.requireChange(leader, raft.ChangeRemove, describeMember(removed.id))
		learner := s.addLearner(leader)
		oldDisk := follower.disk.Clone()
		leader.stalledUntil[replica.StageStorage] = s.now + time.Second
		if err := leader.replica.ProposeChange(raft.MembershipChange{Kind: raft.ChangePromote, Member: describeMember(learner.id)}, nil); err != nil {
			panic(err)
		}
		leader.submitWrite(&write{key: "key"})
		s.runFor(500 * time.Millisecond)
		learner.killProcess()
		leader.rebootMachine()
		leader.startProcess()
		follower.restartWithDisk(oldDisk)
		s.commitWrites(leader, 1)
	})
}

// Five voters tolerate two lost disks, which with the stale voter would be the whole original cluster.
func TestStaleVoterBlocksGrowthToFive(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		leader := nodes[0]
		nodes[2].killProcess()
		s.runFor(time.Second)
		s.requireChange(leader, raft.ChangePromote, describeMember(s.addLearner(leader).id))
		fifth := describeMember(s.addLearner(leader).id)
		if err := s.commitChange(leader, raft.ChangePromote, fifth); !errors.Is(err, raft.ErrVoterNotReady) {
			reportViolation("schedule", "promotion returned %v, expected %v", err, raft.ErrVoterNotReady)
		}
		nodes[2].startProcess()
		s.runFor(time.Second)
		s.requireChange(leader, raft.ChangePromote, fifth)
	})
}
