package sim

import (
	"testing"
	"time"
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
