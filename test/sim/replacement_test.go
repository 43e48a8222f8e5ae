package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/raft"
)

func TestSeedsWithTwoProcessesOfOneMember(t *testing.T) {
	const runCount = 300
	counters := runSeeds(t, firstReplacementSeed, runCount)
	if !t.Failed() && counters["replaced process"] == 0 {
		t.Errorf("%d seeds produced no replaced process", runCount)
	}
}

// replacePausedMember pauses former, and returns its replacement once the peers know that it is verified.
func (s *scenario) replacePausedMember(former *node) *node {
	const pauseDuration = 4 * time.Second
	former.pausedUntil = s.now + pauseDuration
	replacement := s.startReplacement(former, s.newEmptyDisk())
	replacement.startProcess()
	s.runFor(pauseDuration - time.Millisecond)
	if !replacement.replica.IsVerified() {
		reportViolation("schedule", "the replacement is not verified after %v\n%s", pauseDuration, s.describeNodes())
	}
	return replacement
}

func TestFormerProcessCountsTowardNoMajority(t *testing.T) {
	for _, config := range []clusterConfig{threeReplicas, fiveReplicas} {
		for _, hasWitness := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d replicas, hasWitness %t", config.replicaCount, hasWitness), func(t *testing.T) {
				runScenario(t, config, func(s *scenario, nodes []*node) {
					leader, former, quorumSize := nodes[0], nodes[1], len(nodes)/2+1
					if hasWitness {
						former.restartProcess()
						s.runFor(2 * time.Second)
					}
					replacement := s.replacePausedMember(former)
					// The leader's side has a majority only with the former process, and the other side with the replacement.
					leaderSide, otherSide := slices.Concat(nodes[:1], nodes[2:quorumSize]), nodes[quorumSize:]
					s.network.cutLinks(leaderSide, otherSide, actionDrop)
					s.network.cutLinks(otherSide, leaderSide, actionDrop)
					for _, n := range leaderSide {
						replacement.formerShares[n.id-1] = 1
					}
					s.runFor(10 * time.Millisecond)
					s.candidates = nodes
					operations := []*operation{leader.submitWrite(&write{key: "key"}), leader.submitRead("key")}
					if s.config.useLeaderLease {
						operations = operations[:1]
					}
					s.requireNever("a request with the former process", func() bool { return slices.ContainsFunc(operations, (*operation).hasSucceeded) })
					s.commitWrites(replacement, 1)
					if former.isRunning() {
						reportViolation("schedule", "the former process is still running: %+v", former.replica.GetStatus())
					}
					s.retireFormerMachines()
				})
			})
		}
	}
}

// Every peer reaches only the former process again, so a majority without the member could verify it.
func TestFormerProcessIsNotVerifiedAgain(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		former := nodes[2]
		replacement := s.replacePausedMember(former)
		replacement.killProcess()
		replacement.formerShares = [maxNodeCount]float64{1, 1}
		s.waitUntil("the end of the former process", func() bool { return !former.isRunning() })
		s.retireFormerMachines()
	})
}

// No peer records the operator's verification of the copy, so only the member's own count reveals it.
func TestProcessThatHearsOfTrustedCopyStopsCounting(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		leader, former := nodes[0], nodes[2]
		former.pausedUntil = s.now + 3*time.Second
		replacement := s.startReplacement(former, former.disk.Clone())
		replacement.trustDisk()
		replacement.startProcess()
		s.commitWrites(replacement, 1)
		s.runFor(time.Second)
		s.network.isolateNodes(actionDrop, nodes[1])
		replacement.formerShares[leader.id-1] = 1
		s.waitUntil("the end of the verification", func() bool { return !former.isRunning() || !former.replica.IsVerified() })
		s.retireFormerMachines()
	})
}

// No peer hears the periodic message with either process's own count.
func TestFormerProcessIsNotVerifiedAgainRightAfterItsReplacement(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		former := nodes[2]
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.Type == raft.MessageCommitBound && m.From == former.id })
		former.rebootMachine()
		former.startProcess()
		s.waitUntil("a read", former.submitRead("key").hasSucceeded)
		replacement := s.startReplacement(former, s.newEmptyDisk())
		former.pausedUntil = s.now + 500*time.Millisecond
		replacement.startProcess()
		s.waitUntil("a read of the replacement", replacement.submitRead("key").hasSucceeded)
		replacement.killProcess()
		replacement.formerShares = [maxNodeCount]float64{1, 1}
		s.waitUntil("the end of the former process", func() bool { return !former.isRunning() })
		s.retireFormerMachines()
	})
}
