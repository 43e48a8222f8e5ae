package sim

import (
	"testing"
	"time"
)

// A leader that is cut off serves lease reads at the log time of ticks that its successor never receives.
func TestEstimatedLogTimeDoesNotDecreaseAfterLeaseReads(t *testing.T) {
	t.Parallel()
	runScenario(t, clusterConfig{replicaCount: 3}, func(s *scenario, nodes []*node) {
		s.grantLease(nodes[0], 10)
		s.network.isolateNodes(actionDrop, nodes[0])
		var previousLogTime time.Duration
		for s.runUntil(maxHealthyLatency, nodes[0].submitRead("key").hasSucceeded) {
			previousLogTime = nodes[0].replica.GetEstimatedLogTime()
			s.runFor(20 * time.Millisecond)
		}
		s.electLeader(nodes[1])
		for _, n := range nodes[1:] {
			s.waitUntil("a read in the new term", n.submitRead("key").hasSucceeded)
			if logTime := n.replica.GetEstimatedLogTime(); logTime < previousLogTime {
				reportViolation("log time", "the estimate of n%d is %v, expected at least %v", n.id, logTime, previousLogTime)
			}
		}
	})
}
