package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/replica"
	"quorate/internal/state/command"
)

func TestSeedsWithStreamedReplay(t *testing.T) {
	const runCount = 300
	if counters := runSeeds(t, firstStreamedReplaySeed, runCount); !t.Failed() && counters["streamed replay"] == 0 {
		t.Errorf("%d seeds produced no streamed replay", runCount)
	}
}

// The first process to apply these revisions has compacted them when replica.Open returns.
func TestStreamedReplayAppliesAndCompactsNewRevisions(t *testing.T) {
	runScenario(t, clusterConfig{replicaCount: 1, maxRecoveredBytes: 1}, func(s *scenario, nodes []*node) {
		const writeCount = 3
		n, compactRevision := nodes[0], s.checker.history.getLastRevision()+writeCount
		n.stalledUntil[replica.StageApply] = s.now + time.Minute
		for range writeCount {
			n.submitWrite(&write{key: "key"})
		}
		s.runFor(pollInterval)
		n.submitCommand("compact", command.KindCompact, &pb.CompactionRequest{Revision: compactRevision}, func(*operation) {})
		s.runFor(pollInterval)
		// The batch of this write saves the commit index of the compaction.
		n.submitWrite(&write{key: "key"})
		s.runFor(pollInterval)
		n.restartProcess()
		if actual := n.replica.GetMachine().GetStore().GetCompactRevision(); actual != compactRevision {
			reportViolation("schedule", "compaction revision after the start is %d, expected %d", actual, compactRevision)
		}
	})
}
