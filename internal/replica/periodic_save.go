package replica

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/wal"
)

const (
	// minSaveUnitBytes replaces a smaller Config.SnapshotLogBytes in the limits below,
	// because the fixed cost of a save would otherwise limit the write rate.
	minSaveUnitBytes = 32 << 20
	// A save is scheduled to end before the log has grown by saveGrowthPercent of Config.SnapshotLogBytes. Once it is
	// maxSaveLagPercent behind that schedule, WAL writes wait for it. So the log grows by at most twice the setting during
	// a save, and the WAL, which holds the log since the start of the previous save, stays within four times the setting.
	saveGrowthPercent = 75
	maxSaveLagPercent = 125
	// pinnedLogFactor times Config.SnapshotLogBytes bounds the log that a leader keeps for the receiver of a snapshot.
	pinnedLogFactor = 16
	// reservedPinnedBytes is the log that may be kept on account of a snapshot's size, whatever disk space is free.
	reservedPinnedBytes = 512 << 20
	// replayTimePerByte converts the estimated replay time to log volume, so that short but expensive commands cause saves too.
	replayTimePerByte = 32 * time.Nanosecond
)

// ComputeWALLimits returns the options with which the WAL stays within the same limit as during saves,
// and within the disk space that docs/configuration.md reserves while a follower receives a snapshot.
func ComputeWALLimits(snapshotLogBytes int64) wal.Options {
	snapshotLogBytes = min(snapshotLogBytes, math.MaxInt64/pinnedLogFactor)
	return wal.Options{RetainedBytes: 4 * max(snapshotLogBytes, minSaveUnitBytes), PinnedBytes: pinnedLogFactor * snapshotLogBytes}
}

// computePinnedLimit lets the WAL keep as much as a snapshot of stateBytes, in the space reserved for a further copy of the data.
// Less than that is written during its transfer if the link is faster than the writes.
// Above reservedPinnedBytes, it takes only the part of freeDiskBytes that neither a save nor the transfer can need.
func computePinnedLimit(stateBytes, freeDiskBytes int64) int64 {
	return min(stateBytes, max(reservedPinnedBytes, freeDiskBytes-2*stateBytes-reservedPinnedBytes))
}

// logVolume holds running totals of three measures of the log. Each can be far above the others.
type logVolume struct {
	// walBytes is disk space. appliedBytes sums, over the entries, the larger of their commands and what those wrote to the store.
	walBytes, appliedBytes int64
	replayTime             time.Duration
}

func (v logVolume) countBytesSince(start logVolume) int64 {
	return max(v.walBytes-start.walBytes, v.appliedBytes-start.appliedBytes, int64((v.replayTime-start.replayTime)/replayTimePerByte))
}

// periodicSave is the state of the periodic snapshot that several stages use.
type periodicSave struct {
	getWALBytes func() int64
	// wakeStorage is called whenever mayLogGrow may have become true.
	wakeStorage  func()
	appliedBytes atomic.Int64
	// replayTime is the apply stage's latest result of fsm.Machine.GetReplayTime.
	replayTime atomic.Int64

	// isSaving is set by the apply stage and cleared once the snapshot is saved or superseded.
	isSaving atomic.Bool
	// cancelSave ends a periodic save, which is slow, in favor of a transfer or a received snapshot.
	cancelSave atomic.Pointer[context.CancelFunc]
	// receivedIndex is that of the latest received snapshot. A save below it never starts or resumes.
	receivedIndex atomic.Uint64
	// growthLimit is nil unless a save is writing.
	growthLimit atomic.Pointer[growthLimit]
}

// growthLimit is the growth of the WAL that the progress of a save permits.
type growthLimit struct {
	startWALBytes int64
	maxBytes      atomic.Int64
}

func (s *periodicSave) getLogVolume() logVolume {
	return logVolume{s.getWALBytes(), s.appliedBytes.Load(), time.Duration(s.replayTime.Load())}
}

func (s *periodicSave) interruptSave() {
	if cancel := s.cancelSave.Load(); cancel != nil {
		(*cancel)()
	}
}

// supersedeSave frees the snapshot store for the received snapshot at index. The snapshot stage stores
// cancelSave before it loads receivedIndex, so it either sees the index or is interrupted.
func (s *periodicSave) supersedeSave(index uint64) {
	s.receivedIndex.Store(index)
	s.interruptSave()
}

// limitGrowth couples the log to one attempt at the save that began at start, until removeGrowthLimit.
func (s *periodicSave) limitGrowth(start logVolume, unitBytes int64) snapshot.ProgressExchange {
	endBytes := unitBytes * saveGrowthPercent / 100
	firstBytes := min(s.getLogVolume().countBytesSince(start), endBytes-1)
	limit := &growthLimit{startWALBytes: start.walBytes}
	exchangeProgress := func(completedShare float64) float64 {
		previousBytes := limit.maxBytes.Swap(firstBytes + int64(completedShare*float64(endBytes-firstBytes)) + unitBytes*maxSaveLagPercent/100)
		if s.getWALBytes()-limit.startWALBytes > previousBytes {
			s.wakeStorage()
		}
		return min(float64(s.getLogVolume().countBytesSince(start)-firstBytes)/float64(endBytes-firstBytes), 1)
	}
	exchangeProgress(0)
	s.growthLimit.Store(limit)
	return exchangeProgress
}

func (s *periodicSave) removeGrowthLimit() {
	s.growthLimit.Store(nil)
	s.wakeStorage()
}

// mayLogGrow is false while the storage stage must wait for a save. It ignores
// appliedBytes, which a leader goes on increasing while its own WAL waits.
func (s *periodicSave) mayLogGrow() bool {
	limit := s.growthLimit.Load()
	return limit == nil || s.getWALBytes()-limit.startWALBytes <= limit.maxBytes.Load()
}

// IsLogWaitingForSave reports whether WAL writes wait for a snapshot that is behind its schedule.
func (r *Replica) IsLogWaitingForSave() bool { return !r.periodicSave.mayLogGrow() }
