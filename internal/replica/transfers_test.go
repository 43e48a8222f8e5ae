package replica

import (
	"errors"
	"testing"

	"quorate/internal/raft"
	"quorate/internal/testutil"
)

// Apply skips the entries after the first snapshot. A group among them would block the results of all later groups.
func TestSmallerSnapshotDoesNotCancelReopening(t *testing.T) {
	r := startReplica(t, newTestConfig())
	small := r.apply.captureState()
	small.position = raft.Position{Index: 2000, Term: 9}
	r.proposePuts(1, PriorityNormal, 1, 1<<20)
	r.stepUntilIdle()
	large := r.apply.captureState()
	large.position = raft.Position{Index: 1000, Term: 9}
	r.transfers.maxStateBytes = r.transfers.getStateBytes() + 1<<19
	r.deliverSnapshot(t, large.buildSnapshot())
	r.deliverSnapshot(t, small.buildSnapshot())
	testutil.RequireNoError(t, r.Step(StageConsensus))
	if err := r.Step(StageStorage); !errors.Is(err, ErrReopenNeeded) {
		t.Fatalf("the storage stage returned %v, expected %v", err, ErrReopenNeeded)
	}
}

func TestReplayingReplicaReservesMemoryForAFullState(t *testing.T) {
	config := newTestConfig()
	config.QuotaBytes, config.HistoryBytes, config.MaxStateBytes = 60<<20, 4<<20, 80<<20
	r := startReplica(t, config)
	for range 4 {
		r.proposePuts(1, PriorityNormal, 1, 1000)
		r.stepUntilIdle()
	}
	testutil.RequireNoError(t, r.Close())
	r = steppedReplica{testutil.RequireResult(Open(config))(t), t}
	if r.transfers.fitsInMemory(32<<20) || !r.transfers.fitsInMemory(8<<20) {
		t.Error("before the replay, expected room for a snapshot of 8 MiB, but not of 32 MiB")
	}
	r.stepUntilAvailable()
	if !r.transfers.fitsInMemory(32 << 20) {
		t.Error("after the replay of a small state, expected room for a snapshot of 32 MiB")
	}
}
