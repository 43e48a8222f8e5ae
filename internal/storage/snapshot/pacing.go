package snapshot

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/storage/vfs"
)

const (
	// maxReplayGrowth is the replay time that the log may gain during one save of a bulk load. A restart
	// replays the log since the saved snapshot's capture, so this bounds its duration.
	maxReplayGrowth = 750 * time.Millisecond
	// A load that would need less than minBulkBytesPerSecond for that is not a bulk load. Its latency matters
	// more than its replay time, so it gets the background rate. The decision is made every sampleInterval.
	minBulkBytesPerSecond = 32 << 20
	sampleInterval        = 250 * time.Millisecond
	// maxBackgroundSeconds bounds a save at the background rate.
	maxBackgroundSeconds = 30
	// Small writes protect the WAL's latency, but cannot keep up with a bulk
	// load. A save that is more than maxSmallWriteLagBytes behind uses large ones.
	maxSmallWriteLagBytes = 4 << 20
	largeWriteBytes       = 1 << 20
	// On a saturated disk, one file at a time gets a fraction of the WAL's bandwidth, and WAL writes would have to
	// wait for it. A save that is more than maxSerialLagBytes behind works on several.
	maxSerialLagBytes = 8 << 20
	parallelFileCount = 8
	// removalCostBytes is the write that costs the disk as much as the removal of one file.
	removalCostBytes = 128 << 10
)

// saveSchedule advances a save in proportion to the log's replay time during a bulk load, and otherwise at a background rate.
// A fast save delays the WAL's syncs. That is acceptable during a bulk load, but not for the
// traffic that follows it, so the rate depends on the current load and not on the save's size.
type saveSchedule struct {
	fileSystem vfs.FS
	// background is nil if the save is not paced, and while runFileTasks runs several tasks at once.
	background *vfs.Pacer
	// getReplayTime is nil if the save is not paced.
	getReplayTime    func() time.Duration
	exchangeProgress func(completedShare float64) (dueShare float64)
	// totalBytes and completedBytes include the cost of removals.
	totalBytes     int64
	completedBytes atomic.Int64

	// mutex guards the remaining fields.
	mutex                         sync.Mutex
	dueBytes                      int64
	sampleTime, sampledReplayTime time.Duration
}

func (s *Store) newSchedule(totalBytes int64, getReplayTime func() time.Duration) *saveSchedule {
	if getReplayTime == nil {
		return &saveSchedule{}
	}
	return &saveSchedule{
		fileSystem:    s.fileSystem,
		background:    vfs.NewPacer(s.fileSystem, max(s.bytesPerSecond, totalBytes/maxBackgroundSeconds)),
		getReplayTime: getReplayTime, totalBytes: totalBytes,
		sampleTime: clock.ReadMonotonic(), sampledReplayTime: getReplayTime(),
	}
}

// getLagBytes returns the work that is due and not completed. It is negative if the save is ahead.
func (s *saveSchedule) getLagBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := clock.ReadMonotonic(); now-s.sampleTime >= sampleInterval {
		replayTime := s.getReplayTime()
		addedBytes := float64(s.totalBytes) * float64(replayTime-s.sampledReplayTime) / float64(maxReplayGrowth)
		if addedBytes > minBulkBytesPerSecond*(now-s.sampleTime).Seconds() {
			s.dueBytes += int64(addedBytes)
		}
		s.sampleTime, s.sampledReplayTime = now, replayTime
	}
	dueBytes, completedBytes := s.dueBytes, s.completedBytes.Load()
	if s.exchangeProgress != nil {
		totalBytes := float64(max(s.totalBytes, completedBytes, 1))
		dueBytes = max(dueBytes, int64(s.exchangeProgress(float64(completedBytes)/totalBytes)*totalBytes))
	}
	return dueBytes - completedBytes
}

// selectWriteBytes returns the size limit of the next write.
func (s *saveSchedule) selectWriteBytes() int {
	if s.getReplayTime == nil || s.getLagBytes() > maxSmallWriteLagBytes {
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
		if background == nil || s.getLagBytes() <= maxSerialLagBytes {
			count, err = 1, run(0, first)
			continue
		}
		count, s.background = min(parallelFileCount, taskCount-first), nil
		err = vfs.RunParallel(s.fileSystem, count, func(worker int) error { return run(worker, first+worker) })
		s.background = background
	}
	return err
}
