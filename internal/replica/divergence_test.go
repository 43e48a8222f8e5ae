package replica

import (
	"fmt"
	"testing"

	"quorate/internal/state/fsm"
)

func TestCheckpointIsRecordedDuringLargeDelete(t *testing.T) {
	stage := &applyStage{pipeline: &pipeline{}, machine: fsm.New()}
	stage.machine.RaiseVersion(fsm.VersionContenders)
	transaction := stage.machine.GetStore().Begin()
	for index := range 2000 {
		transaction.Put(fmt.Append(nil, "a", index), nil, 0)
	}
	transaction.Commit()
	transaction.DeleteRangeLazily([]byte("a"), []byte("b"), nil)
	transaction.Commit()
	if stage.recordCheckpoint(); len(stage.checkpoints) != 1 || !stage.machine.GetStore().HasPendingDeletion() {
		t.Errorf("%d checkpoints were recorded, expected 1 that leaves the deletion pending", len(stage.checkpoints))
	}
}
