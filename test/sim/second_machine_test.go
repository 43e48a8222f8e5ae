package sim

import (
	"testing"
	"time"

	"quorate/internal/raft"
)

// runOnSecondMachine lets the last node acknowledge writes elsewhere that the second node misses, and returns it to its first machine.
func runOnSecondMachine(t *testing.T, isUnanimous bool, afterReturn func(s *scenario, moved *node)) {
	runScenario(t, clusterConfig{replicaCount: 3, maxInflightBytes: 1}, func(s *scenario, nodes []*node) {
		leader, laggingNode, moved := nodes[0], nodes[1], nodes[2]
		if isUnanimous {
			s.deposeLeader()
			leader.rebootMachine()
			leader.startProcess()
			s.setFilter(actionDrop, func(m *raft.Message) bool { return m.Type == raft.MessageAppend && m.To == laggingNode.id })
		}
		moved.moveToOtherMachine(moved.swapDisk)
		moved.startProcess()
		s.electLeader(leader)
		s.waitUntil("verification", moved.replica.IsVerified)
		s.network.isolateNodes(actionDrop, laggingNode)
		laggingNode.restartProcess()
		s.commitWrites(leader, 20)
		s.network.isolateNodes(actionDrop, leader)
		s.runFor(10 * time.Millisecond)
		moved.moveToOtherMachine(moved.swapDisk)
		moved.startProcess()
		afterReturn(s, moved)
		s.requireLaggingNodeNotElected(leader)
	})
}

func TestWitnessThatMissedCatchUpElsewhereIsRevoked(t *testing.T) {
	runOnSecondMachine(t, false, func(*scenario, *node) {})
}

func TestWitnessThatMissedUnanimousElectionIsRevoked(t *testing.T) {
	runOnSecondMachine(t, true, func(*scenario, *node) {})
}

func TestRevokedWitnessDoesNotSurviveRestart(t *testing.T) {
	runOnSecondMachine(t, false, func(s *scenario, moved *node) {
		s.nodes[0].killProcess()
		s.network.healLinks()
		s.requireNoElection(moved)
		moved.restartProcess()
	})
}

// The member votes in a new term on the second machine, and returns in the term of the deposed leader.
func TestStaleWitnessConfirmsNoRead(t *testing.T) {
	runScenario(t, fiveReplicas, func(s *scenario, nodes []*node) {
		deposed, follower, moved, leader := nodes[0], nodes[1], nodes[2], nodes[4]
		moved.moveToOtherMachine(moved.swapDisk)
		moved.startProcess()
		s.runFor(2 * time.Second)
		term := deposed.replica.GetTerm()
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.To == follower.id && m.Term > term })
		s.transferUnnoticed(deposed, leader)
		s.commitWrites(leader, 1)
		s.network.isolateNodes(actionDrop, nodes[3:]...)
		s.runFor(10 * time.Millisecond)
		reader := drawElement(s.random, deposed, follower)
		s.setFilter(actionDrop, func(m *raft.Message) bool {
			return m.To == moved.id && (m.From != reader.id || m.Type == raft.MessageCommitBound)
		})
		moved.moveToOtherMachine(moved.swapDisk)
		moved.startProcess()
		s.requireNever("a read in the deposed leader's term", reader.submitRead("key").hasSucceeded)
	})
}

func TestWitnessThatMissedTrustedRunIsRevoked(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		leader, laggingNode, moved := nodes[0], nodes[1], nodes[2]
		moved.moveToOtherMachine(moved.swapDisk)
		moved.trustDisk()
		moved.startProcess()
		s.commitWrites(moved, 1)
		s.runFor(time.Second)
		s.network.isolateNodes(actionDrop, laggingNode)
		laggingNode.restartProcess()
		s.commitWrites(leader, 20)
		s.network.isolateNodes(actionDrop, leader)
		s.runFor(10 * time.Millisecond)
		moved.moveToOtherMachine(moved.swapDisk)
		moved.startProcess()
		s.requireLaggingNodeNotElected(leader)
	})
}
