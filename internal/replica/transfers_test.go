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
