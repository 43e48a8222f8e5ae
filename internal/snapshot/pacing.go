package snapshot

import (
	"context"

	"quorate/internal/vfs"
)

const (
	// maxBackgroundSeconds bounds a save during which little is written.
	maxBackgroundSeconds = 60
	// While it is behind the writes, a save runs at the rate that finishes it in maxCatchUpSeconds, and its
	// data beyond toleratedBacklogBytes in backlogSeconds. That bounds the log to replay at a restart.
	maxCatchUpSeconds     = 20
	toleratedBacklogBytes = 256 << 20
	backlogSeconds        = 3
	// maxLagBytes bounds the fast writes that follow the end of a bulk load.
	maxLagBytes       = 128 << 20
	unpacedWriteBytes = 1 << 20
)

// writeSpeed is a rate of writes and their size.
type writeSpeed struct {
	pacer      *vfs.Pacer
	writeBytes int
}

// saveSchedule keeps a save half again as fast as the current writes to the store, and otherwise slow. A fast
// save delays the WAL's syncs, which is acceptable during a bulk load but not for the traffic that follows it.
// Without writes there is nothing to delay.
type saveSchedule struct {
	background, catchUp writeSpeed
	getWrittenBytes     func() int64
	writtenBytes        int64
	lagBytes            int64
}

// newSchedule returns the schedule for saving newBytes. A nil getWrittenBytes means no pacing.
func (s *Store) newSchedule(newBytes int, getWrittenBytes func() int64) *saveSchedule {
	if getWrittenBytes == nil {
		unpaced := writeSpeed{vfs.NewPacer(s.fileSystem, 0), unpacedWriteBytes}
		return &saveSchedule{background: unpaced, catchUp: unpaced, getWrittenBytes: func() int64 { return 0 }}
	}
	catchUp := writeSpeed{vfs.NewPacer(s.fileSystem, max(s.bytesPerSecond, computeCatchUpRate(newBytes))), vfs.PacedWriteBytes}
	// Small writes protect the WAL's latency, but cannot keep up with a bulk load.
	if newBytes > 2*toleratedBacklogBytes {
		catchUp.writeBytes = unpacedWriteBytes
	}
	background := writeSpeed{vfs.NewPacer(s.fileSystem, max(s.bytesPerSecond, int64(newBytes/maxBackgroundSeconds))), vfs.PacedWriteBytes}
	return &saveSchedule{background: background, catchUp: catchUp, getWrittenBytes: getWrittenBytes, writtenBytes: getWrittenBytes()}
}

func computeCatchUpRate(newBytes int) (bytesPerSecond int64) {
	return int64(max(newBytes/maxCatchUpSeconds, (newBytes-toleratedBacklogBytes)/backlogSeconds))
}

// selectSpeed returns the speed for the next blob, which has blobBytes.
func (s *saveSchedule) selectSpeed(blobBytes int) writeSpeed {
	writtenBytes := s.getWrittenBytes()
	s.lagBytes = min(max(s.lagBytes+(writtenBytes-s.writtenBytes)*3/2-int64(blobBytes), 0), maxLagBytes)
	isIdle := writtenBytes == s.writtenBytes
	s.writtenBytes = writtenBytes
	if s.lagBytes > 0 || isIdle {
		return s.catchUp
	}
	return s.background
}

// waitForRemoval paces the removal of one file.
func (s *saveSchedule) waitForRemoval(ctx context.Context) error {
	const removalCostBytes = 128 << 10
	return s.selectSpeed(removalCostBytes).pacer.WaitForBudget(ctx, removalCostBytes)
}
