package reactor

import (
	"slices"
	"testing"
	"time"
)

func TestTasksOfOldInputWaitUntilSocketIsDrained(t *testing.T) {
	var socket Socket
	var flushQueue FlushQueue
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
		socket.holdTasks(&flushQueue, read.now, read.isDrained)
		flushQueue.DeferUntilDrained(FlusherFunc(func(*FlushQueue) { finishedIndexes = append(finishedIndexes, index) }))
		socket.releaseTasks(&flushQueue, read.byteCount, read.isDrained)
		if flushQueue.Flush(); len(finishedIndexes) != read.expectedCount || !slices.IsSorted(finishedIndexes) {
			t.Fatalf("after read %d the tasks %v have run, expected the first %d in order", index, finishedIndexes, read.expectedCount)
		}
	}
}
