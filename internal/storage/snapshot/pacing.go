package snapshot

import (
	"context"
	"sync/atomic"

	"quorate/internal/storage/vfs"
)

const (
	// maxBackgroundSeconds bounds a save at the background rate.
	maxBackgroundSeconds = 30
	// Small writes protect the WAL's latency, but cannot keep up with a bulk
	// load. A save that is more than maxSmallWriteLagBytes behind uses large ones.
	maxSmallWriteLagBytes = 4 << 20
	largeWriteBytes       = 1 << 20
	// reducedWriteBytes replaces largeWriteBytes with Options.MinimizesMemory.
	reducedWriteBytes = 256 << 10
	// On a saturated disk, one file at a time gets a fraction of the WAL's bandwidth, and WAL writes would have to
	// wait for it. A save that is more than maxSerialLagBytes behind works on several.
	maxSerialLagBytes = 8 << 20
	parallelFileCount = 8
	// removalCostBytes is the write that costs the disk as much as the removal of one file.
	removalCostBytes = 128 << 10
)

// ProgressExchange receives the completed share of a save, and returns the share that is due. Its calls may be concurrent.
type ProgressExchange func(completedShare float64) (dueShare float64)

// saveSchedule advances a save at a background rate, or as fast as it becomes due. A fast save
// delays the WAL's syncs, so the rate depends on the current load and not on the save's size.
type saveSchedule struct {
	fileSystem vfs.FS
	// background is nil if the save is not paced, and while runFileTasks runs several tasks at once.
	background *vfs.Pacer
	// exchangeProgress is nil if the save is not paced.
	exchangeProgress ProgressExchange
	// isDueAtOnce overrides the result of exchangeProgress.
	isDueAtOnce bool
	// totalBytes and completedBytes include the cost of removals.
	totalBytes     int64
	completedBytes atomic.Int64
}

func (s *Store) newSchedule(totalBytes int64, exchangeProgress ProgressExchange) *saveSchedule {
	if exchangeProgress == nil {
		return &saveSchedule{fileSystem: s.fileSystem}
	}
	return &saveSchedule{
		fileSystem: s.fileSystem, exchangeProgress: exchangeProgress, totalBytes: totalBytes, isDueAtOnce: s.minimizesMemory,
		background: vfs.NewPacer(s.fileSystem, max(s.bytesPerSecond, totalBytes/maxBackgroundSeconds)),
	}
}

// getLagBytes returns the work that is due and not completed. It is negative if the save is ahead.
func (s *saveSchedule) getLagBytes() int64 {
	completedBytes := s.completedBytes.Load()
	totalBytes := float64(max(s.totalBytes, completedBytes, 1))
	dueShare := s.exchangeProgress(float64(completedBytes) / totalBytes)
	if s.isDueAtOnce {
		dueShare = 1
	}
	return int64(dueShare*totalBytes) - completedBytes
}

// selectWriteBytes returns the size limit of the next write.
func (s *saveSchedule) selectWriteBytes() int {
	if s.exchangeProgress == nil || s.getLagBytes() > maxSmallWriteLagBytes {
		return largeWriteBytes
	}
	return vfs.PacedWriteBytes
}

// waitForBudget blocks until byteCount more bytes may be written, and returns ctx's error if it ended.
func (s *saveSchedule) waitForBudget(ctx context.Context, byteCount int) error {
	s.completedBytes.Add(int64(byteCount))
	if s.background == nil || s.getLagBytes() >= 0 {
		return ctx.Err()
	}
	return s.background.WaitForBudget(ctx, byteCount)
}

// runFileTasks calls run for each task below taskCount, and stops after an error.
// Concurrent calls have different values of worker, which is below parallelFileCount.
func (s *saveSchedule) runFileTasks(taskCount int, run func(worker, task int) error) (err error) {
	background := s.background
	var count int
	for first := 0; first < taskCount && err == nil; first += count {
		if background != nil && s.getLagBytes() <= maxSerialLagBytes {
			count, err = 1, run(0, first)
			continue
		}
		count, s.background = min(parallelFileCount, taskCount-first), nil
		err = vfs.RunParallel(s.fileSystem, count, func(worker int) error { return run(worker, first+worker) })
		s.background = background
	}
	return err
}
