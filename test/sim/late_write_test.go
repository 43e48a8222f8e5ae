package sim

import (
	"testing"
	"time"

	"quorate/internal/raft"
	"quorate/internal/testutil"
)

func TestWriteThatTimedOutOnIsolatedFollowerNeverCommits(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		follower, late := nodes[1], &write{key: "late"}
		s.network.isolateNodes(actionDrop, follower)
		submitted := follower.submitWrite(late)
		s.waitUntil("the timeout", func() bool { return submitted.isDone })
		s.network.healLinks()
		s.commitWrites(follower, 1)
		s.requireNever("the write took effect", func() bool { return late.revision != 0 })
	})
}

func TestWithdrawnWritesAreProposedAgainInOrder(t *testing.T) {
	runScenario(t, clusterConfig{replicaCount: 3, maxInflightBytes: 1}, func(s *scenario, nodes []*node) {
		follower := nodes[1]
		s.network.cutLinks(nodes[1:2], nodes[:1], actionDrop)
		var operations []*operation
		for range 10 {
			operations = append(operations, follower.submitWrite(&write{key: "key"}))
			s.runFor(300 * time.Millisecond)
		}
		s.network.healLinks()
		var previousRevision int64
		for _, o := range operations {
			if s.waitUntil("a write", o.hasSucceeded); o.revision <= previousRevision {
				reportViolation("schedule", "%s has revision %d, expected above %d", o.description, o.revision, previousRevision)
			}
			previousRevision = o.revision
		}
	})
}

// The acknowledgement of an earlier write is the first message after the partition. The follower has lost its leader by then.
func TestWriteThatTimedOutBehindAcceptedWriteNeverCommits(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		follower, late := nodes[1], &write{key: "late"}
		submitted := s.submitBehindAcceptedWrite(follower, late)
		s.waitUntil("the timeout", func() bool { return submitted.isDone })
		s.network.healLinks()
		s.commitWrites(follower, 1)
		s.requireNever("the write took effect", func() bool { return late.revision != 0 })
	})
}

func (s *scenario) submitBehindAcceptedWrite(follower *node, w *write) *operation {
	leader, accepted := s.findLeader(), &write{key: "accepted"}
	s.network.cutLinks(s.nodes, []*node{follower}, actionDrop)
	follower.submitWrite(accepted)
	s.waitUntil("the earlier write", func() bool { return accepted.revision != 0 })
	s.network.isolateNodes(actionDrop, follower)
	submitted := follower.submitWrite(w)
	s.runFor(10 * time.Millisecond)
	follower.replica.ReportPeerDown(leader.id)
	return submitted
}

// A proxy without a session relies on this: it cancels its write, and sends the next one 2 s later.
func TestIsolatedFollowerWithdrawsWriteAfterElectionTimeout(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		follower, late := nodes[1], &write{key: "late"}
		submitted := s.submitBehindAcceptedWrite(follower, late)
		s.runFor(s.config.electionTimeout + 50*time.Millisecond)
		submitted.isCanceled = true
		s.network.healLinks()
		s.commitWrites(follower, 1)
		s.requireNever("the write took effect", func() bool { return late.revision != 0 })
	})
}

func TestWriteThatTimedOutJustAfterItsProposalNeverCommits(t *testing.T) {
	checkWriteProposedLate(t, actionDrop)
}

func TestWriteThatTimedOutInOpenConnectionNeverCommits(t *testing.T) {
	checkWriteProposedLate(t, actionHold)
}

// The write waits for a leader until shortly before its timeout. action applies to the copies that are sent until then.
func checkWriteProposedLate(t *testing.T, action linkAction) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		const requestTimeout = 7 * time.Second
		follower, late := nodes[1], &write{key: "late"}
		s.network.isolateNodes(actionDrop, follower)
		s.runFor(2 * s.config.electionTimeout)
		submitted := follower.submitWrite(late)
		s.runFor(requestTimeout - s.config.electionTimeout/2)
		s.setFilter(action, func(m *raft.Message) bool { return len(m.Proposals) > 0 })
		s.network.healLinks()
		s.waitUntil("the timeout", func() bool { return submitted.isDone })
		s.filter = nil
		s.network.releaseHeld()
		s.commitWrites(follower, 1)
		s.requireNever("the write took effect", func() bool { return late.revision != 0 })
	})
}

// The follower campaigns and its requests are lost, so that only it enters the next term. Its former leader still commits.
func TestWriteThatTimedOutInConnectionOfEarlierTermNeverCommits(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		leader, follower, late := nodes[0], nodes[1], &write{key: "late"}
		term := leader.replica.GetTerm()
		s.filter = func(m *raft.Message) linkAction {
			switch {
			case len(m.Proposals) > 0:
				return actionHold
			case m.Term > term:
				return actionDrop
			}
			return actionDeliver
		}
		submitted := follower.submitWrite(late)
		s.runFor(10 * time.Millisecond)
		follower.replica.ReceiveFrame(leader.id, (&raft.Message{Type: raft.MessageTimeoutNow, Term: term}).AppendEncoded(nil))
		s.waitUntil("the next term", func() bool { return follower.replica.GetTerm() > term })
		s.waitUntil("the timeout", func() bool { return submitted.isDone })
		s.commitWrites(leader, 1)
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.Term > term })
		s.network.releaseHeld()
		s.requireNever("the write took effect", func() bool { return late.revision != 0 })
		s.candidates = nodes
	})
}

func TestWriteCanceledOnIsolatedFollowerNeverCommits(t *testing.T) {
	for _, action := range []linkAction{actionDrop, actionHold} {
		if isCanceledWriteCommitted(t, action, true) {
			t.Errorf("with link action %d, the canceled write took effect", action)
		}
	}
}

// The write of a Lock or Campaign call gets no timeout error, but its deadline ends its transmission.
func TestCanceledWriteThatAwaitsOutcomeIsWithdrawnAtDeadline(t *testing.T) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		const requestTimeout = 7 * time.Second
		follower, late := nodes[1], &write{key: "late"}
		s.setFilter(actionHold, func(m *raft.Message) bool { return len(m.Proposals) > 0 })
		submitted := follower.submitWrite(late)
		submitted.group.AwaitOutcome()
		s.runFor(requestTimeout - time.Second)
		submitted.isCanceled = true
		s.runFor(2 * time.Second)
		s.filter = nil
		s.network.releaseHeld()
		s.waitUntil("the outcome", func() bool { return submitted.isDone })
		s.commitWrites(follower, 1)
		s.requireNever("the write took effect", func() bool { return late.revision != 0 })
	})
}

// The follower cannot tell this partition from a slow leader: see journal/canceled-write.md.
func TestKnownIssueWriteCanceledInUndetectedPartitionCommits(t *testing.T) {
	testutil.ExpectFailure(t)
	if isCanceledWriteCommitted(t, actionHold, false) {
		t.Error("the canceled write took effect")
	}
}

// isCanceledWriteCommitted cancels the second of three writes in a partition of 350 ms. The others must succeed in order.
func isCanceledWriteCommitted(t *testing.T, action linkAction, reportsUnreachable bool) (isCommitted bool) {
	runScenario(t, threeReplicas, func(s *scenario, nodes []*node) {
		follower, late := nodes[1], &write{key: "late"}
		s.network.reportsUnreachable = reportsUnreachable
		s.network.isolateNodes(action, follower)
		first, canceled := follower.submitWrite(&write{key: "key"}), follower.submitWrite(late)
		s.runFor(200 * time.Millisecond)
		last := follower.submitWrite(&write{key: "key"})
		s.runFor(50 * time.Millisecond)
		canceled.isCanceled = true
		s.runFor(100 * time.Millisecond)
		s.network.healLinks()
		s.network.releaseHeld()
		s.waitUntil("the other writes", func() bool { return first.hasSucceeded() && last.hasSucceeded() })
		if last.revision <= first.revision {
			reportViolation("schedule", "the last write has revision %d, expected above %d", last.revision, first.revision)
		}
		isCommitted = isCommitted || late.revision != 0
	})
	return isCommitted
}
