package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/platform/clock"
)

// maintenanceInterval bounds the time until an expired object is removed, and until a lost segment is noticed.
const maintenanceInterval = 5 * time.Second

// archiveMaintainer needs no successful write, so it also frees a store that is full.
type archiveMaintainer struct {
	*Archiver
	ages baseAges
	// trimmedBase is the oldest base at the latest complete removal.
	trimmedBase Base
}

// maintainArchive runs until ctx ends. archivedTime is the archive's latest time before this archiver's writes, or zero.
func (a *Archiver) maintainArchive(ctx context.Context, archivedTime time.Time) {
	// The archive of another cluster must stay as it is.
	for a.timeline.getContactTime() == 0 {
		if !clock.SleepUnlessDone(ctx, retryInterval) {
			return
		}
	}
	m := &archiveMaintainer{Archiver: a}
	m.ages.confirmedTime = slices.MinFunc([]time.Time{archivedTime, a.options.ReadWallTime()}, time.Time.Compare)
	logLimiter := rate.Sometimes{Interval: failureLogInterval}
	for isRunning := true; isRunning; isRunning = clock.SleepUnlessDone(ctx, min(maintenanceInterval, a.options.Retention/2)) {
		if err := errors.Join(m.applyRetention(ctx), m.checkRecentLog(ctx)); err != nil && ctx.Err() == nil {
			a.metrics.failureCount.Add(1)
			logLimiter.Do(func() { a.options.Logger.Warn("cannot maintain the archive", "error", err) })
		}
	}
}

func (m *archiveMaintainer) applyRetention(ctx context.Context) error {
	bases, err := m.archive.listOwnBases(ctx)
	if err != nil || len(bases) == 0 {
		return err
	}
	expired, kept := m.ages.splitExpired(bases, m.options.Retention, clock.ReadBootTime())
	if len(expired) == 0 && kept[0] == m.trimmedBase {
		return nil
	}
	removedCount, err := m.archive.removeExpired(ctx, expired, kept[0])
	if err != nil {
		return err
	}
	m.trimmedBase = kept[0]
	if removedCount > 0 {
		m.options.Logger.Info("removed expired objects", "count", removedCount)
	}
	return nil
}

// checkRecentLog asks for a base if the log does not lead from the newest one to its end.
func (m *archiveMaintainer) checkRecentLog(ctx context.Context) error {
	base, lastIndex := m.newestBase.Load(), m.metrics.lastIndex.Load()
	if base == nil {
		return nil
	}
	for firstIndex, segmentLastIndex := range m.intactSegments.Range {
		if segmentLastIndex.(uint64) < base.Index {
			m.intactSegments.Delete(firstIndex)
		}
	}
	if !m.hasUsableBase() || base.Index >= lastIndex {
		return nil
	}
	reachedIndex, err := m.followIntactSegments(ctx, base.Index, lastIndex)
	if err != nil || reachedIndex >= lastIndex {
		return err
	}
	// Another archiver's retention removes the segments before a newer base.
	if bases, err := m.archive.listOwnBases(ctx); err != nil || len(bases) == 0 || bases[len(bases)-1].Index != base.Index {
		return err
	}
	m.lostIndex.Store(lastIndex)
	// The newest restorable state is now of an unknown age.
	m.metrics.currentTime.Store(nil)
	m.metrics.gapCount.Add(1)
	m.options.Logger.Error("the archive has a gap, because a segment is missing or damaged; a new base follows", "firstIndex", reachedIndex+1)
	return nil
}

// followIntactSegments returns the index that the log reaches from index. It stops at lastIndex, and reads each segment only once.
func (m *archiveMaintainer) followIntactSegments(ctx context.Context, index, lastIndex uint64) (reachedIndex uint64, _ error) {
	startIndex, err := m.archive.findSegmentStart(ctx, index+1)
	if err != nil || startIndex == 0 {
		return index, err
	}
	for firstIndex, err := range m.archive.visitSegments(ctx, startIndex-1) {
		if err != nil || firstIndex > index+1 || index >= lastIndex {
			return index, err
		}
		segmentLastIndex, isKnown := m.intactSegments.Load(firstIndex)
		if !isKnown {
			s, err := m.archive.readSegment(ctx, firstIndex)
			if _, isBad := errors.AsType[*ObjectError](err); isBad {
				return index, nil
			} else if err != nil {
				return index, err
			}
			segmentLastIndex = s.Last.Index
			m.intactSegments.Store(firstIndex, segmentLastIndex)
		}
		index = max(index, segmentLastIndex.(uint64))
	}
	return index, nil
}
