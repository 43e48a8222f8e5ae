package sim

import (
	"testing"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
)

func TestEmptyReplicaNeedsOneSnapshotAlthoughWritesExceedWALRetention(t *testing.T) {
	const retainedBytes = 4 * segmentBytes
	runScenario(t, clusterConfig{replicaCount: 3, retainedLogBytes: 1, snapshotLogBytes: retainedBytes}, func(s *scenario, nodes []*node) {
		leader, follower := nodes[0], nodes[2]
		s.commitWrites(leader, 5)
		s.setFilter(actionHold, func(m *raft.Message) bool { return m.Type == raft.MessageSnapshot })
		follower.restartWithDisk(s.newEmptyDisk())
		s.waitUntil("the start of a snapshot transfer", func() bool { return len(s.network.held) > 0 })
		s.setFilter(actionDrop, func(m *raft.Message) bool { return m.Type == raft.MessageSnapshot })
		// Each write takes at least one WAL block.
		s.commitWrites(leader, 2*retainedBytes/vfs.BlockBytes)
		s.network.releaseHeld()
		s.waitUntil("the follower's catch-up", follower.replica.IsAvailable)
	})
}
