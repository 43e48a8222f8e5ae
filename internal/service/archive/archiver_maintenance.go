package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/platform/clock"
)

// maintenanceInterval bounds the time until an expired object is removed, and until a lost or damaged segment is noticed.
const maintenanceInterval = 5 * time.Second

// archiveMaintainer needs no successful write, so it also frees a store that is full.
type archiveMaintainer struct {
	*Archiver
	ages baseAges
	// trimmedBase is the oldest base at the latest complete removal.
	trimmedBase Base
	// intactSegments has each recent segment that has been read, by its first index.
	intactSegments map[uint64]intactSegment
	// previousLastIndex is the end of lastSegment at the previous call of repairLastSegment.
	previousLastIndex uint64
}

type intactSegment struct {
	// version is that of a listing before the read.
	version   string
	lastIndex uint64
}

// maintainArchive runs until ctx ends. archivedTime is the archive's latest time before this archiver's writes, or zero.
func (a *Archiver) maintainArchive(ctx context.Context, archivedTime time.Time) {
	// The archive of another cluster must stay as it is.
	for a.timeline.getContactTime() == 0 {
		if !clock.SleepUnlessDone(ctx, retryInterval) {
			return
		}
	}
	if err := a.options.Store.ShareObjects(ctx, descriptionName, segmentDirectory, baseDirectory); err != nil && ctx.Err() == nil {
		a.options.Logger.Warn("cannot make the existing objects readable by the directory's group", "error", err)
	}
	m := &archiveMaintainer{Archiver: a, intactSegments: map[uint64]intactSegment{}}
	m.ages.confirmedTime = slices.MinFunc([]time.Time{archivedTime, a.options.ReadWallTime()}, time.Time.Compare)
	logLimiter := rate.Sometimes{Interval: failureLogInterval}
	for isRunning := true; isRunning; isRunning = clock.SleepUnlessDone(ctx, min(maintenanceInterval, a.options.Retention/2)) {
		if err := errors.Join(m.applyRetention(ctx), m.repairLastSegment(ctx), m.checkRecentLog(ctx)); err != nil && ctx.Err() == nil {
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

// repairLastSegment writes the last segment of an idle log again if it is missing or damaged.
// No base replaces it, because a restore reads it to find the end.
func (m *archiveMaintainer) repairLastSegment(ctx context.Context) error {
	last := m.lastSegment.Load()
	isIdle := last != nil && last.Last.Index == m.previousLastIndex
	m.previousLastIndex = last.GetLast().GetIndex()
	if !isIdle {
		return nil
	}
	firstIndex := getFirstIndex(last)
	name := formatSegmentName(firstIndex)
	var damagedNames []string
	for object, err := range m.options.Store.VisitVersions(ctx, segmentDirectory, fmt.Sprintf(segmentNameFormat, firstIndex-1)) {
		listedIndex, isSegment := parseSegmentName(object.Name)
		if err != nil || (isSegment && listedIndex > firstIndex) {
			return err
		}
		if isSegment && listedIndex == firstIndex {
			if isIntact, err := m.checkSegment(ctx, firstIndex, object.Version); isIntact || err != nil {
				return err
			}
			damagedNames = []string{name}
		}
	}
	if err := m.archive.checkDescription(ctx); err != nil {
		return err
	}
	m.metrics.currentTime.Store(nil)
	m.options.Logger.Error("the store has lost or damaged the last segment, which is archived again", "name", name)
	if err := m.options.Store.RemoveObjects(ctx, damagedNames); err != nil {
		return err
	}
	if err := m.createSegment(ctx, last); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// checkSegment reads the segment unless intactSegments has its version.
func (m *archiveMaintainer) checkSegment(ctx context.Context, firstIndex uint64, version string) (isIntact bool, _ error) {
	if m.intactSegments[firstIndex].version == version {
		return true, nil
	}
	s, err := m.archive.readSegment(ctx, firstIndex)
	if _, isBad := errors.AsType[*ObjectError](err); isBad {
		return false, nil
	} else if err != nil {
		return false, err
	}
	m.intactSegments[firstIndex] = intactSegment{version: version, lastIndex: s.Last.Index}
	return true, nil
}

// checkRecentLog asks for a base if the log does not lead from the newest one to its end.
func (m *archiveMaintainer) checkRecentLog(ctx context.Context) error {
	base, lastIndex := m.newestBase.Load(), m.metrics.lastIndex.Load()
	if base == nil {
		return nil
	}
	maps.DeleteFunc(m.intactSegments, func(_ uint64, s intactSegment) bool { return s.lastIndex < min(base.Index, lastIndex) })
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

// followIntactSegments returns the index that readChainFrom reaches from index. It stops at lastIndex.
func (m *archiveMaintainer) followIntactSegments(ctx context.Context, index, lastIndex uint64) (reachedIndex uint64, _ error) {
	startIndex, err := m.archive.findSegmentStart(ctx, index+1)
	if err != nil || startIndex == 0 {
		return index, err
	}
	for object, err := range m.options.Store.VisitVersions(ctx, segmentDirectory, fmt.Sprintf(segmentNameFormat, startIndex-1)) {
		firstIndex, isSegment := parseSegmentName(object.Name)
		if err == nil && !isSegment {
			continue
		}
		if err != nil || firstIndex > index+1 || index >= lastIndex {
			return index, err
		}
		_, isKnown := m.intactSegments[firstIndex]
		if isIntact, err := m.checkSegment(ctx, firstIndex, object.Version); !isIntact {
			return index, err
		}
		if !isKnown && firstIndex != startIndex && firstIndex <= index {
			m.hasOverlap.Store(true)
		}
		index = max(index, m.intactSegments[firstIndex].lastIndex)
	}
	return index, nil
}
