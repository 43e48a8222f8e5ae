package sim

import (
	"strings"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/test/memfs"
)

var (
	threeReplicas = clusterConfig{replicaCount: 3}
	fiveReplicas  = clusterConfig{replicaCount: 5}
)

// requireLaggingNodeNotElected stops leader, the only intact copy of the last writes, and reconnects the other nodes.
func (s *scenario) requireLaggingNodeNotElected(leader *node) {
	leader.killProcess()
	s.filter = nil
	s.network.healLinks()
	s.requireNoElection(s.listNodesExcept(leader)...)
}

// catchUpPartially restarts n with disk, and lets it save only some of the writes that it acknowledged before.
func (s *scenario) catchUpPartially(leader, laggingNode, n *node, disk *memfs.FS) {
	s.network.isolateNodes(actionDrop, laggingNode)
	prefixIndex := leader.replica.GetStatus().LastIndex + 5
	s.commitWrites(leader, 15)
	s.setFilter(actionDrop, func(m *raft.Message) bool { return len(m.Entries) > 0 && m.Index >= prefixIndex })
	n.restartWithDisk(disk)
	s.waitUntil("a saved prefix", func() bool { return n.replica.GetStatus().SavedIndex >= prefixIndex })
}

func TestWipedReplicaSavesPrefixAndRestarts(t *testing.T) {
	runScenario(t, clusterConfig{replicaCount: 3, maxInflightBytes: 1}, func(s *scenario, nodes []*node) {
		leader, laggingNode, wiped := nodes[0], nodes[1], nodes[2]
		s.catchUpPartially(leader, laggingNode, wiped, s.newEmptyDisk())
		wiped.restartProcess()
		s.requireLaggingNodeNotElected(leader)
	})
}

func TestStaleWitnessIsOvertakenDuringCatchUp(t *testing.T) {
	runScenario(t, clusterConfig{replicaCount: 3, maxInflightBytes: 1}, func(s *scenario, nodes []*node) {
		leader, laggingNode, restored := nodes[0], nodes[1], nodes[2]
		s.catchUpPartially(leader, laggingNode, restored, restored.disk.Clone())
		// Each start writes a batch, which takes the sequence past that of the former witness.
		for range 30 {
			restored.restartProcess()
		}
		s.requireLaggingNodeNotElected(leader)
	})
}

func TestOldDiskHoldsLongerLogThatWasTruncated(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		restored, laggingNode, leader := nodes[0], nodes[1], nodes[2]
		s.network.isolateNodes(actionDrop, restored)
		for range 30 {
			restored.submitWrite(&write{key: "uncommitted"})
			s.runFor(time.Millisecond)
		}
		restored.killProcess()
		oldDisk := restored.disk.Clone()
		s.electLeader(leader)
		s.commitWrites(leader, 1)
		s.network.healLinks()
		s.network.isolateNodes(actionDrop, laggingNode)
		restored.startProcess()
		s.commitWrites(leader, 1)
		restored.restartWithDisk(oldDisk)
		s.requireLaggingNodeNotElected(leader)
	})
}

func TestSecondRollbackReturnsToHigherSequence(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		leader, laggingNode, restored := nodes[0], nodes[1], nodes[2]
		olderDisk := restored.disk.Clone()
		s.commitWrites(leader, 30)
		oldDisk := restored.disk.Clone()
		// The catch-up takes a few batches, so the witness stays below the sequence of oldDisk.
		restored.restartWithDisk(olderDisk)
		s.waitUntil("verification", restored.replica.IsVerified)
		s.network.isolateNodes(actionDrop, laggingNode)
		s.commitWrites(leader, 1)
		restored.restartWithDisk(oldDisk)
		s.requireLaggingNodeNotElected(leader)
	})
}

func TestWitnessCoversBatchOfDeadProcess(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		leader, laggingNode, restored := nodes[0], nodes[1], nodes[2]
		oldDisk := restored.disk.Clone()
		s.network.isolateNodes(actionDrop, laggingNode)
		restored.interceptIO = func(operation memfs.Operation) error {
			if operation == operationWitness {
				return errProcessDied
			}
			return nil
		}
		put := leader.submitWrite(&write{key: "key"})
		s.waitUntil("the death after the sync", func() bool { return !restored.isRunning() })
		restored.interceptIO = nil
		restored.startProcess()
		s.waitUntil("the write", put.hasSucceeded)
		restored.restartWithDisk(oldDisk)
		s.requireLaggingNodeNotElected(leader)
	})
}

func TestOldDiskFormsNoQuorumWithTwoLaggingNodes(t *testing.T) {
	runScenario(t, fiveReplicas, func(s *scenario, nodes []*node) {
		oldDisk := nodes[2].disk.Clone()
		nodes[3].killProcess()
		nodes[4].killProcess()
		s.commitWrites(nodes[0], 1)
		nodes[0].killProcess()
		nodes[1].killProcess()
		nodes[2].restartWithDisk(oldDisk)
		nodes[3].startProcess()
		nodes[4].startProcess()
		s.requireNoElection(nodes[2:]...)
	})
}

func TestWipedVoterIgnoresDelayedVoteRequest(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		candidate, leader, wiped := nodes[0], nodes[1], nodes[2]
		s.deposeLeader()
		candidate.rebootMachine()
		candidate.startProcess()
		s.candidates = []*node{candidate}
		s.setFilter(actionHold, func(m *raft.Message) bool { return m.Type == raft.MessageVote && m.To == wiped.id })
		s.waitUntil("a vote request", func() bool { return len(s.network.held) > 0 })
		s.runFor(10 * time.Millisecond)
		// The candidate lacks only the held vote, and sleeps through the next term.
		candidate.pausedUntil, s.filter = s.now+3*time.Second, nil
		s.network.cutLinks([]*node{leader}, []*node{candidate}, actionDrop)
		s.electLeader(leader)
		s.commitWrites(leader, 1)
		leader.killProcess()
		s.runFor(10 * time.Millisecond) // No message in flight tells the wiped replica of the new term.
		wiped.restartWithDisk(s.newEmptyDisk())
		s.runFor(1100 * time.Millisecond) // The restart hold ends.
		s.network.releaseHeld()
		s.setFilter(actionHold, func(m *raft.Message) bool { return m.Type == raft.MessageVoteResponse && m.From == wiped.id })
		s.requireNever("a vote of the wiped node", func() bool { return len(s.network.held) > 0 })
		s.requireNoElection(candidate)
	})
}

func TestRolledBackLeaderCannotWinSameTermAgain(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		leader := nodes[0]
		s.deposeLeader()
		oldDisk := leader.disk.Clone()
		// Without appends, the voters' logs do not rule out the old disk.
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.Type == raft.MessageAppend })
		s.electLeader(leader)
		firstTerm := leader.replica.GetTerm()
		s.runFor(10 * time.Millisecond)
		leader.restartWithDisk(oldDisk)
		s.electLeader(leader)
		if term := leader.replica.GetTerm(); term <= firstTerm {
			reportViolation(checkerSingleLeader, "n%d leads term %d after it led term %d", leader.id, term, firstTerm)
		}
	})
}

func TestEmptyVoterIsNotVerifiedBeforeItHasLog(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		leader, laggingNode, wiped := nodes[0], nodes[1], nodes[2]
		s.network.isolateNodes(actionDrop, laggingNode)
		s.commitWrites(leader, 1)
		s.setFilter(actionDrop, func(m *raft.Message) bool { return len(m.Entries) > 0 })
		wiped.restartWithDisk(s.newEmptyDisk())
		s.deposeLeader()
		s.network.healLinks()
		s.electLeader(leader)
		s.runFor(500 * time.Millisecond) // Heartbeats announce the unanimous election.
		s.requireNever("the verification of an empty voter", wiped.replica.IsVerified)
		s.requireLaggingNodeNotElected(leader)
	})
}

func TestUnverifiedCandidateNeedsEveryVote(t *testing.T) {
	runScenario(t, fiveReplicas, func(s *scenario, nodes []*node) {
		otherCandidate, sharedVoter, restored := nodes[0], nodes[1], nodes[2]
		s.deposeLeader()
		oldDisk, term := restored.disk.Clone(), restored.replica.GetTerm()
		// otherCandidate collects the vote of restored two terms ahead, and that of sharedVoter is delayed.
		s.candidates = []*node{otherCandidate}
		s.filter = func(m *raft.Message) linkAction {
			switch {
			case m.Type != raft.MessageVote || (m.Term == term+2 && m.To == restored.id):
				return actionDeliver
			case m.Term == term+2 && m.To == sharedVoter.id:
				return actionHold
			}
			return actionDrop
		}
		s.waitUntil("the second campaign of otherCandidate", func() bool { return len(s.network.held) > 0 })
		s.runFor(10 * time.Millisecond)
		otherCandidate.pausedUntil, s.filter = s.now+6*time.Second, nil
		// The other three are a verified majority that would grant the term in between.
		restored.restartWithDisk(oldDisk)
		s.requireNoElection(restored)
	})
}

func TestDeposedLeaderCannotVerifyWipedReplica(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		deposed, leader, wiped := nodes[0], nodes[1], nodes[2]
		s.transferUnnoticed(deposed, leader)
		s.commitWrites(leader, 1)
		s.network.isolateNodes(actionDrop, leader)
		s.runFor(10 * time.Millisecond) // No message in flight tells the wiped replica of the new term.
		wiped.restartWithDisk(s.newEmptyDisk())
		read, lastIndex := deposed.submitRead("key"), deposed.replica.GetStatus().LastIndex
		s.waitUntil("the saved verification entry", func() bool { return wiped.replica.GetStatus().SavedIndex > lastIndex })
		s.requireNever("a stale quorum", func() bool {
			return wiped.replica.IsVerified() || read.hasSucceeded() || deposed.replica.GetStatus().CommitIndex > lastIndex
		})
	})
}

func TestLeaderResignsWhenMajorityReboots(t *testing.T) {
	runScenario(t, fiveReplicas, func(s *scenario, nodes []*node) {
		for _, n := range nodes[2:] {
			n.rebootMachine()
			n.startProcess()
		}
		s.waitUntil("the resignation", func() bool { return !nodes[0].isLeader() })
	})
}

func (n *node) trustDisk() {
	if err := replica.TrustDisk(n.disk, dataDirectory, raft.Identity{ClusterID: 1, MemberID: n.id}, &n.witness); err != nil {
		panic(err)
	}
}

func TestTrustDiskEndsWaitForMissingMember(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		for _, n := range nodes {
			n.rebootMachine()
		}
		survivors := nodes[:2]
		for _, n := range survivors {
			n.startProcess()
		}
		s.requireNoElection(survivors...)
		if reason := nodes[0].replica.GetStatus().WaitReason; !strings.Contains(reason, "n3") || !strings.Contains(reason, "trust-disk") {
			reportViolation("schedule", "wait reason %q names no member or no command", reason)
		}
		for _, n := range survivors {
			n.killProcess()
			n.trustDisk()
			n.startProcess()
		}
		s.commitWrites(nodes[0], 1)
	})
}

func TestUnanimousLeaderOutlastsSlowSnapshotTransfer(t *testing.T) {
	runScenario(t, clusterConfig{replicaCount: 3, retainedLogBytes: 1}, func(s *scenario, nodes []*node) {
		leader, laggingNode, wiped := nodes[0], nodes[1], nodes[2]
		laggingNode.rebootMachine()
		s.commitWrites(leader, 5)
		// The lagging node could otherwise catch up from the leader's WAL.
		s.setFilter(actionHold, func(m *raft.Message) bool { return m.Type == raft.MessageSnapshot || len(m.Entries) > 0 })
		s.deposeLeader()
		wiped.restartWithDisk(s.newEmptyDisk())
		laggingNode.startProcess()
		s.electLeader(leader)
		s.requireNever("the leader resigned", func() bool { return !leader.isLeader() })
	})
}
