package sim

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
)

// The schedule of etcd's stale reads: acknowledgements of an earlier read reach a replaced leader after a new read.
func TestDelayedAcknowledgementsDoNotConfirmLaterRead(t *testing.T) {
	for name, heldSenderCount := range map[string]int{"first read completes": 1, "first read is pending": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
				deposed, leader := nodes[0], nodes[1]
				s.setFilter(actionHold, func(m *raft.Message) bool {
					return m.To == deposed.id && slices.Contains(nodes[3-heldSenderCount:], s.getNode(m.From))
				})
				deposed.submitRead("key")
				s.runFor(5 * time.Millisecond)
				s.transferUnnoticed(deposed, leader)
				s.commitWrites(leader, 1)
				read := deposed.submitRead("key")
				s.runFor(time.Millisecond)
				s.network.duplicationRate = 1
				s.network.releaseHeld()
				s.network.duplicationRate = 0
				s.requireNever("the deposed leader served the read", read.hasSucceeded)
			})
		})
	}
}

func TestLeaderServesNoStaleReadAfterPause(t *testing.T) {
	runScenario(t, fiveReplicas, func(s *scenario, nodes []*node) {
		paused, leader := nodes[0], nodes[1]
		// The responses to the last heartbeat wait in the paused leader's sockets.
		s.setFilter(actionHold, func(m *raft.Message) bool { return m.To == paused.id })
		s.waitUntil("heartbeat responses", func() bool { return len(s.network.held) >= 4 })
		paused.pausedUntil, s.filter = s.now+12*time.Second, nil
		s.network.releaseHeld()
		s.network.isolateNodes(actionDrop, paused)
		s.electLeader(leader)
		s.commitWrites(leader, 1)
		read, put := paused.submitRead("key"), paused.submitWrite(&write{key: "key"})
		s.runFor(paused.pausedUntil - s.now)
		s.requireNever("the paused leader served a request", func() bool { return read.hasSucceeded() || put.hasSucceeded() })
	})
}

func TestRestartedVoterKeepsItsPromise(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		isolated, successor := nodes[0], nodes[1]
		s.network.isolateNodes(actionDrop, isolated)
		for _, n := range nodes[1:] {
			n.restartProcess()
		}
		s.electLeader(successor)
		s.commitWrites(successor, 1)
		s.requireNever("the isolated leader served the read", isolated.submitRead("key").hasSucceeded)
	})
}

func TestNewLeaderReadsOnlyAfterItsFirstCommit(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		first, successor := nodes[0], nodes[1]
		commitIndex := first.replica.GetStatus().CommitIndex
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.From == first.id && m.Commit > commitIndex })
		s.commitWrites(first, 1)
		s.runFor(10 * time.Millisecond)
		first.killProcess()
		s.electLeader(successor)
		// Heartbeat rounds succeed while the first entry of the term cannot commit.
		nodes[2].stalledUntil[replica.StageStorage] = s.now + 300*time.Millisecond
		s.waitUntil("the read", successor.submitRead("key").hasSucceeded)
	})
}

func TestLeaderLeaseEndsBeforePromisesUnderClockDrift(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		isolated, successor := nodes[0], nodes[1]
		for index, bootRate := range []float64{0.9, 1.1, 1.1} {
			k := &nodes[index].clock
			k.origin, k.originTime, k.bootRate = k.ReadSample(), s.now, bootRate
		}
		s.runFor(time.Second)
		// The report makes the followers campaign as soon as their promises end.
		s.network.isolateNodes(actionDrop, isolated)
		s.runFor(5 * time.Millisecond)
		s.network.reportPeerDown(isolated)
		s.electLeader(successor)
		s.commitWrites(successor, 1)
		s.requireNever("the isolated leader served the read", isolated.submitRead("key").hasSucceeded)
	})
}
