package sim

import (
	"testing"

	"quorate/internal/storage/vfs"
	"quorate/test/memfs"
)

func TestSeedsWithSnapshotsThatDoNotFitInMemory(t *testing.T) {
	const runCount = 200
	if counters := runSeeds(t, firstReopeningSeed, runCount); !t.Failed() && counters["reopening after a snapshot"] == 0 {
		t.Errorf("%d seeds produced no reopening after a snapshot", runCount)
	}
}

// The count covers the blobs' writes, the manifest, the reset of the WAL and the witness.
func TestFollowerLosesPowerAtEveryOperationOfSnapshotInstallation(t *testing.T) {
	for _, maxStateBytes := range []int64{0, 1} {
		for operationCount, hasCrashed := 0, true; hasCrashed; operationCount++ {
			config := clusterConfig{
				replicaCount: 3, retainedLogBytes: 1, snapshotLogBytes: segmentBytes, maxStateBytes: maxStateBytes,
			}
			runScenario(t, config, func(s *scenario, nodes []*node) {
				hasCrashed = crashDuringInstallation(s, nodes[0], nodes[2], operationCount)
			})
			if !hasCrashed && operationCount < 15 {
				t.Fatalf("the installation took %d operations, expected at least 15", operationCount)
			}
		}
	}
}

// crashDuringInstallation returns false if the installation needs no more than operationCount operations.
func crashDuringInstallation(s *scenario, leader, follower *node, operationCount int) (hasCrashed bool) {
	s.commitWrites(leader, 2)
	follower.killProcess()
	s.commitWrites(leader, 5*segmentBytes/vfs.BlockBytes)
	follower.startProcess()
	follower.interceptIO = func(memfs.Operation) error {
		if s.counters["snapshot transfer"] == 0 {
			return nil
		}
		if operationCount--; operationCount >= 0 {
			return nil
		}
		hasCrashed = true
		return errProcessDied
	}
	commitIndex := leader.replica.GetStatus().CommitIndex
	s.waitUntil("the end of the installation", func() bool {
		return !follower.isRunning() || follower.replica.GetStatus().SavedIndex >= commitIndex
	})
	follower.interceptIO = nil
	follower.rebootMachine()
	s.waitUntil("the follower's catch-up", func() bool {
		follower.startProcess()
		return follower.replica.IsAvailable()
	})
	return hasCrashed
}
