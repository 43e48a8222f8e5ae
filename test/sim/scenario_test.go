package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
	"quorate/test/memfs"
)

// Each schedule runs with several seeds, which vary its timing, in both read modes and at each cluster version.
const scenarioSeedCount = 10

// scenario scripts a cluster without random faults. All checkers stay active.
type scenario struct {
	*cluster
	// candidates are the only nodes whose pre-votes are delivered.
	candidates []*node
	// filter, if set, decides the action for all other messages.
	filter func(*raft.Message) linkAction
}

// runScenario starts a cluster that its first node leads, runs script, ends all faults and requires recovery.
func runScenario(t *testing.T, config clusterConfig, script func(s *scenario, nodes []*node)) {
	config.electionTimeout, config.maxStepDelay, config.maxSyncDelay = time.Second, 100*time.Microsecond, time.Millisecond
	fixedVersion := config.initialVersion
	for seed := range uint64(2 * scenarioSeedCount) {
		config.useLeaderLease = seed%2 == 1
		config.initialVersion = cmp.Or(fixedVersion, fsm.VersionInitial+fsm.Version(seed/2)%fsm.NewestVersion)
		s := &scenario{cluster: newCluster(rand.New(rand.NewPCG(seed, 0)), config, getTraceWriter())}
		s.network.isOrdered, s.network.intercept = true, s.interceptMessage
		err := s.capturePanic(func() {
			s.startProcesses()
			s.scheduleOperator()
			s.electLeader(s.nodes[0])
			s.commitWrites(s.nodes[0], 1)
			s.runFor(time.Second)
			script(s, s.nodes)
			s.network.intercept = nil
			s.network.healLinks()
			s.network.releaseHeld()
			s.startProcesses()
			s.checkRecovery()
		})
		if err != nil {
			t.Fatalf("seed %d, useLeaderLease %t: %v", seed, config.useLeaderLease, err)
		}
	}
}

func (s *scenario) interceptMessage(m *raft.Message) linkAction {
	if m.Type == raft.MessagePreVote && !slices.Contains(s.candidates, s.getNode(m.From)) {
		return actionDrop
	}
	if s.filter == nil {
		return actionDeliver
	}
	return s.filter(m)
}

// setFilter applies action to the messages that match, and delivers the others.
func (s *scenario) setFilter(action linkAction, isMatch func(*raft.Message) bool) {
	s.filter = func(m *raft.Message) linkAction {
		if isMatch(m) {
			return action
		}
		return actionDeliver
	}
}

func (s *scenario) waitUntil(goal string, isDone func() bool) {
	if !s.runUntil(livenessTimeout, isDone) {
		reportViolation("schedule", "timeout waiting for %s\n%s", goal, s.describeNodes())
	}
}

// requireNever fails if hasHappened becomes true within five election timeouts.
func (s *scenario) requireNever(description string, hasHappened func() bool) {
	if s.runUntil(5*s.config.electionTimeout, hasHappened) {
		reportViolation("schedule", "unexpected event: %s\n%s", description, s.describeNodes())
	}
}

// requireNoElection lets candidates campaign, and fails if one wins.
func (s *scenario) requireNoElection(candidates ...*node) {
	s.candidates = candidates
	s.requireNever("a candidate was elected", func() bool { return slices.ContainsFunc(candidates, (*node).isLeader) })
}

func (s *scenario) electLeader(n *node) {
	s.candidates = []*node{n}
	s.waitUntil(fmt.Sprintf("the election of n%d", n.id), n.isLeader)
}

// deposeLeader leaves a cluster in which no node leads, campaigns or is bound by a promise.
func (s *scenario) deposeLeader() {
	leader := s.findLeader()
	s.candidates = nil
	leader.restartProcess()
	s.runFor(2 * s.config.electionTimeout)
}

// transferUnnoticed makes successor the leader, while leader hears nothing of the new term and stays in office.
func (s *scenario) transferUnnoticed(leader, successor *node) {
	term, previousFilter := leader.replica.GetTerm(), s.filter
	s.filter = func(m *raft.Message) linkAction {
		if m.To == leader.id && m.Term > term {
			return actionDrop
		}
		if previousFilter != nil {
			return previousFilter(m)
		}
		return actionDeliver
	}
	if err := leader.replica.StartTransfer(successor.id); err != nil {
		reportViolation("schedule", "transfer to n%d: %v", successor.id, err)
	}
	s.waitUntil("the transfer", successor.isLeader)
}

func (s *scenario) commitWrites(n *node, writeCount int) {
	for range writeCount {
		s.waitUntil("a write", n.submitWrite(&write{key: "key"}).hasSucceeded)
	}
}

func (n *node) restartProcess() {
	n.killProcess()
	n.startProcess()
}

func (n *node) restartWithDisk(disk *memfs.FS) {
	n.swapDisk(disk)
	n.startProcess()
}

func (s *scenario) newEmptyDisk() *memfs.FS { return memfs.New(s.deriveRandom()) }
