package sim

import (
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
)

func TestSeedsWithSpeculativeReads(t *testing.T) {
	const runCount = 100
	counters := runSeeds(t, firstSpeculationSeed, runCount)
	for _, name := range []string{
		"confirmed speculative read", "unconfirmed speculative read", "speculative read that waits for apply",
	} {
		if !t.Failed() && counters[name] == 0 {
			t.Errorf("%d seeds produced no %s", runCount, name)
		}
	}
}

func TestSpeculativeReadNeedsNoMessageBetweenReplicas(t *testing.T) {
	runScenario(t, fiveReplicas, func(s *scenario, nodes []*node) {
		if s.config.useLeaderLease {
			return
		}
		nodes[3].killProcess()
		nodes[4].killProcess()
		s.setFilter(actionHold, func(*raft.Message) bool { return true })
		if !s.runUntil(10*time.Millisecond, nodes[0].submitSpeculativeRead("key", time.Microsecond).hasSucceeded) {
			reportViolation("schedule", "the leader and two of four voters did not confirm a read")
		}
	})
}

func TestSpeculativeReadWaitsForLeadersApply(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		nodes[0].stalledUntil[replica.StageApply] = s.now + 300*time.Millisecond
		s.commitWrites(nodes[1], 1)
		s.waitUntil("the read", nodes[0].submitSpeculativeRead("key", time.Microsecond).hasSucceeded)
	})
}

func TestSpeculativeReadWaitsForFirstCommitOfTerm(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		first, successor := nodes[0], nodes[1]
		commitIndex := first.replica.GetStatus().CommitIndex
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.From == first.id && m.Commit > commitIndex })
		s.commitWrites(first, 1)
		s.runFor(10 * time.Millisecond)
		first.killProcess()
		s.electLeader(successor)
		nodes[2].stalledUntil[replica.StageStorage] = s.now + 300*time.Millisecond
		s.runFor(100 * time.Millisecond)
		s.waitUntil("the read", successor.submitSpeculativeRead("key", time.Microsecond).hasSucceeded)
	})
}

func (s *scenario) requireNoSpeculativeRead(deposed *node) {
	read := deposed.submitSpeculativeRead("key", time.Microsecond)
	s.requireNever("the deposed leader's speculative read was confirmed", read.hasSucceeded)
	if !read.isSpeculative() && !s.config.useLeaderLease {
		reportViolation("schedule", "n%d no longer answers speculatively", deposed.id)
	}
}

// The voters that elected the successor return with disks from before that, and one follower never heard of it.
func TestOldDisksConfirmNoSpeculativeRead(t *testing.T) {
	runWithDeposedLeader(t, func(*scenario, *node) {}, func(s *scenario, _ *node) {
		s.network.isolateNodes(actionDrop, s.nodes[4])
		s.runFor(10 * time.Millisecond)
		for _, wiped := range s.nodes[2:4] {
			wiped.restartWithDisk(s.newEmptyDisk())
		}
		s.runFor(300 * time.Millisecond)
		s.requireNoSpeculativeRead(s.nodes[0])
	})
}

// The member returns to its former machine, whose witness makes it verified in the deposed leader's term.
func TestStaleWitnessConfirmsNoSpeculativeRead(t *testing.T) {
	runScenario(t, fiveReplicas, func(s *scenario, nodes []*node) {
		deposed, follower, moved, leader := nodes[0], nodes[1], nodes[2], nodes[4]
		moved.moveToOtherMachine(moved.swapDisk)
		moved.startProcess()
		s.runFor(2 * time.Second)
		term := deposed.replica.GetTerm()
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.To == follower.id && m.Term > term })
		s.transferUnnoticed(deposed, leader)
		s.commitWrites(leader, 1)
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.To <= moved.id })
		s.runFor(10 * time.Millisecond)
		moved.moveToOtherMachine(moved.swapDisk)
		moved.startProcess()
		s.runFor(100 * time.Millisecond)
		if report := moved.replica.GetTermReport(); report.Term != term {
			reportViolation("schedule", "the former machine reports term %d, expected %d", report.Term, term)
		}
		s.requireNoSpeculativeRead(deposed)
	})
}
