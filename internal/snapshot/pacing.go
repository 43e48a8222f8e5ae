package snapshot

import (
	"context"
	"time"

	"quorate/internal/vfs"
)

const (
	// maxReplayGrowth is the replay time that the log may gain during one save. A restart
	// replays the log since the saved snapshot's capture, so this bounds its duration.
	maxReplayGrowth = 750 * time.Millisecond
	// maxBackgroundSeconds bounds a save during which the log hardly grows.
	maxBackgroundSeconds = 30
	// Small writes protect the WAL's latency, but cannot keep up with a bulk
	// load. A save that is more than maxSmallWriteLagBytes behind uses large ones.
	maxSmallWriteLagBytes = 4 << 20
	largeWriteBytes       = 1 << 20
	// removalCostBytes is the write that costs the disk as much as the removal of one file.
	removalCostBytes = 128 << 10
)

// saveSchedule advances a save in proportion to the log's replay time, and at least at a background rate.
// A fast save delays the WAL's syncs. That is acceptable during a bulk load, but not for the
// traffic that follows it, so the rate depends on the current load and not on the save's size.
type saveSchedule struct {
	background *vfs.Pacer
	// getReplayTime is nil if the save is not paced.
	getReplayTime   func() time.Duration
	startReplayTime time.Duration
	// totalBytes and completedBytes include the cost of removals.
	totalBytes, completedBytes int64
}

func (s *Store) newSchedule(totalBytes int64, getReplayTime func() time.Duration) *saveSchedule {
	if getReplayTime == nil {
		return &saveSchedule{}
	}
	return &saveSchedule{
		background:    vfs.NewPacer(s.fileSystem, max(s.bytesPerSecond, totalBytes/maxBackgroundSeconds)),
		getReplayTime: getReplayTime, startReplayTime: getReplayTime(), totalBytes: totalBytes,
	}
}

// getLagBytes returns the work that is due and not completed. It is negative if the save is ahead.
func (s *saveSchedule) getLagBytes() int64 {
	dueShare := float64(s.getReplayTime()-s.startReplayTime) / float64(maxReplayGrowth)
	return int64(dueShare*float64(s.totalBytes)) - s.completedBytes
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
	s.completedBytes += int64(byteCount)
	if s.getReplayTime == nil || s.getLagBytes() >= 0 {
		return ctx.Err()
	}
	return s.background.WaitForBudget(ctx, byteCount)
}
