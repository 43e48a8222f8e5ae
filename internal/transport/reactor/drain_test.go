package reactor

import (
	"slices"
	"testing"
	"time"
)

func TestTasksOfOldInputWaitUntilSocketIsDrained(t *testing.T) {
	var socket Socket
	var batch Batch
	var finishedIndexes []int
	for index, read := range []struct {
		now           time.Duration
		byteCount     int
		isDrained     bool
		expectedCount int
	}{
		{time.Second, maxReadBytes, false, 0},
		{time.Second, maxReadBytes, false, 0},
		{time.Second, 1, true, 3},
		{time.Second + maxFreshInputAge, maxReadBytes, false, 4},
		{2 * time.Second, maxReadBytes, false, 4},
		{2 * time.Second, maxHeldInputBytes, false, 6},
	} {
		socket.holdTasks(&batch, read.now, read.isDrained)
		batch.DeferUntilDrained(FlusherFunc(func(*Batch) { finishedIndexes = append(finishedIndexes, index) }))
		socket.releaseTasks(&batch, read.byteCount, read.isDrained)
		if batch.Flush(); len(finishedIndexes) != read.expectedCount || !slices.IsSorted(finishedIndexes) {
			t.Fatalf("after read %d the tasks %v have run, expected the first %d in order", index, finishedIndexes, read.expectedCount)
		}
	}
}
