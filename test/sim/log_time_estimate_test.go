package sim

import (
	"testing"
	"time"

	"quorate/internal/raft"
)

// The followers receive no entry, so only the heartbeats that confirm their reads can carry the log time.
func TestReadBarrierCarriesLogTimeOfUncommittedEntries(t *testing.T) {
	runWithProbes(t, clusterConfig{replicaCount: 5, maxInflightBytes: 500}, func(s *scenario, nodes []*node) {
		const writeCount, writeInterval = 4, 100 * time.Millisecond
		s.commitWrites(nodes[0], 1)
		minLogTime := nodes[0].replica.GetMachine().GetLogTime() + writeCount*writeInterval*99/100
		s.setFilter(actionHold, func(m *raft.Message) bool { return m.Type == raft.MessageAppend })
		for range writeCount {
			nodes[0].submitWrite(&write{key: "key"})
			s.runFor(writeInterval)
		}
		for _, n := range nodes {
			if read := n.submitRead("key"); !s.runUntil(maxHealthyLatency, read.hasSucceeded) {
				reportViolation("latency", "%s waits for the queue", read.description)
			}
			if logTime := n.replica.GetEstimatedLogTime(); logTime < minLogTime || logTime > minLogTime+writeInterval {
				reportViolation("log time", "the estimate of n%d is %v, expected %v to %v", n.id, logTime, minLogTime, minLogTime+writeInterval)
			}
		}
	})
}
