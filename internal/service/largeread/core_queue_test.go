package largeread

import (
	"slices"
	"testing"
	"testing/synctest"

	"quorate/internal/platform/budget"
)

// simulateReads gives each client one read with its number of time slices, on one core.
// It returns the number of slices that had run when each read finished.
func simulateReads(sliceCounts []int) []int {
	queue := newCoreQueue(1)
	finishTimes, usedCounts := make([]int, len(sliceCounts)), make([]int, len(sliceCounts))
	var running []int
	requestSlice := func(index int) {
		isPreferred := usedCounts[index] > 0 && usedCounts[index] <= maxPreferredSliceCount
		queue.requestCore(budget.ClientPath{uint64(index)}, isPreferred, func() { running = append(running, index) })
	}
	for index := range sliceCounts {
		requestSlice(index)
	}
	for now := 1; len(running) > 0; now++ {
		index := running[0]
		running = running[1:]
		usedCounts[index]++
		// As in YieldCore, the core passes on before the read requests its next slice.
		queue.releaseCore()
		if usedCounts[index] < sliceCounts[index] {
			requestSlice(index)
		} else {
			finishTimes[index] = now
		}
	}
	return finishTimes
}

func TestStartedReadsFinishBeforeOthersStart(t *testing.T) {
	const readCount, sliceCount = 1000, 10
	finishTimes := simulateReads(slices.Repeat([]int{sliceCount}, readCount))
	for index, finishTime := range finishTimes {
		if maxTime := (index + 8) * sliceCount; finishTime == 0 || finishTime > maxTime {
			t.Fatalf("read %d finished after %d slices, expected at most %d", index, finishTime, maxTime)
		}
	}
}

func TestLongReadsDelayShortReadByTheirPreferredSlices(t *testing.T) {
	const longSliceCount = 100 * maxPreferredSliceCount
	finishTimes := simulateReads([]int{longSliceCount, longSliceCount, longSliceCount, 1})
	if maxTime := 3*(maxPreferredSliceCount+1) + 1; finishTimes[3] > maxTime {
		t.Errorf("the short read finished after %d slices, expected at most %d", finishTimes[3], maxTime)
	}
}

func TestSharedEvaluationRunsInFirstTurnOfAnyCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queuedReadCount = 100
		busyClient, idleClient := budget.ClientPath{1}, budget.ClientPath{2}
		scheduler := &Scheduler{readCores: newCoreQueue(1)}
		queue := &scheduler.readCores
		startedCount := 0
		for range queuedReadCount {
			queue.requestCore(busyClient, false, func() { startedCount++ })
		}
		group := &readGroup{scheduler: scheduler, waitingCounts: map[budget.ClientPath]int{idleClient: 1}}
		group.startEvaluationLocked(&RangeCall{read: &Read{scheduler: scheduler, client: busyClient}})
		var precedingCounts []int
		group.evaluation.run = func() { precedingCounts = append(precedingCounts, startedCount) }
		for range queuedReadCount + 1 {
			queue.releaseCore()
			synctest.Wait()
		}
		if !slices.Equal(precedingCounts, []int{2}) || queue.freeCoreCount != 1 {
			t.Errorf("the evaluation ran after %v reads, and %d cores are free, expected [2] and 1",
				precedingCounts, queue.freeCoreCount)
		}
	})
}
