package sim

import (
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
)

func (s *scenario) requireReadWithin(n *node, timeout time.Duration) {
	// A read that arrives just after the replica's periodic one waits for it.
	for range 2 {
		if s.runUntil(timeout, n.submitRead("key").hasSucceeded) {
			return
		}
	}
	reportViolation("schedule", "two reads on n%d took over %v", n.id, timeout)
}

func TestFollowerReadTakesOneRoundTrip(t *testing.T) {
	const roundTripTime = 40 * time.Millisecond
	runScenario(t, clusterConfig{replicaCount: 5, initialVersion: fsm.VersionSessions}, func(s *scenario, nodes []*node) {
		learner := s.addLearner(nodes[0])
		s.network.minDelay = roundTripTime / 2
		for _, n := range s.nodes {
			s.runFor(time.Second)
			s.requireReadWithin(n, roundTripTime*3/2)
		}
		// A read on which a frozen voter is asked takes the leader's round, and later ones ask another voter.
		nodes[2].pausedUntil, nodes[3].pausedUntil = s.now+5*time.Second, s.now+5*time.Second
		s.requireReadWithin(nodes[1], roundTripTime*5/2)
		s.runFor(time.Second)
		s.requireReadWithin(nodes[1], roundTripTime*3/2)
		s.requireReadWithin(learner, roundTripTime*3/2)
	})
}

// The probes show nothing wrong with these voters, so only the rotation can avoid them.
func TestFollowerAsksOtherVotersAfterLostTermAnswers(t *testing.T) {
	const roundTripTime = 40 * time.Millisecond
	runScenario(t, clusterConfig{replicaCount: 5, initialVersion: fsm.NewestVersion}, func(s *scenario, nodes []*node) {
		s.network.minDelay = roundTripTime / 2
		for _, answering := range nodes[2:] {
			s.setFilter(actionDrop, func(m *raft.Message) bool {
				return m.Type == raft.MessageTermAnswer && m.From != answering.id
			})
			for range 3 {
				s.runFor(time.Second)
				s.requireReadWithin(nodes[1], roundTripTime*5/2)
			}
			s.requireReadWithin(nodes[1], roundTripTime*3/2)
		}
	})
}

// runWithDeposedLeader runs prepare, and then replaces the first of five nodes as the leader without it or the second, the reader, noticing.
func runWithDeposedLeader(t *testing.T, prepare, script func(s *scenario, reader *node)) {
	runScenario(t, clusterConfig{replicaCount: 5, initialVersion: fsm.VersionSessions}, func(s *scenario, nodes []*node) {
		deposed, reader, leader := nodes[0], nodes[1], nodes[4]
		prepare(s, reader)
		term := deposed.replica.GetTerm()
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.To == reader.id && m.Term > term })
		s.transferUnnoticed(deposed, leader)
		s.commitWrites(leader, 1)
		script(s, reader)
	})
}

func TestDelayedTermAnswerDoesNotConfirmLaterRead(t *testing.T) {
	for _, restartsReader := range []bool{false, true} {
		runWithDeposedLeader(t, func(s *scenario, reader *node) {
			s.setFilter(actionHold, func(m *raft.Message) bool { return m.Type == raft.MessageTermAnswer && m.To == reader.id })
			s.runFor(time.Second)
		}, func(s *scenario, reader *node) {
			if restartsReader {
				reader.restartProcess()
			}
			read := reader.submitRead("key")
			s.runFor(150 * time.Millisecond)
			s.network.releaseHeld()
			s.requireNever("the follower of a deposed leader served the read", read.hasSucceeded)
		})
	}
}

func TestUnverifiedTermAnswerDoesNotConfirmRead(t *testing.T) {
	runWithDeposedLeader(t, func(*scenario, *node) {}, func(s *scenario, reader *node) {
		s.network.isolateNodes(actionDrop, s.nodes[4])
		s.runFor(10 * time.Millisecond)
		for _, wiped := range s.nodes[2:4] {
			wiped.restartWithDisk(s.newEmptyDisk())
		}
		s.requireNever("the follower of a deposed leader served the read", reader.submitRead("key").hasSucceeded)
	})
}
