package archive

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// baseAges has lower bounds of the ages of the bases. A base that precedes the first listing starts with the age that both
// the present clock and the archive's own latest time confirm. All further age is boot time, so no jump of a clock adds any.
type baseAges struct {
	// confirmedTime is the lower of those two times. It is zero after the first listing.
	confirmedTime time.Time
	// creationTimes has boot times.
	creationTimes map[string]time.Duration
}

// splitExpired keeps the newest base that is older than retention and all that follow it, so that every later state can
// be restored. bases must be in the order of their names, and have been listed before the boot time now.
func (a *baseAges) splitExpired(bases []Base, retention, now time.Duration) (expired, kept []Base) {
	creationTimes := map[string]time.Duration{}
	var previousTime time.Time
	for _, base := range bases {
		creationTime, isKnown := a.creationTimes[base.GetName()]
		if !isKnown {
			creationTime = now
		}
		// A time from the future, or from before an earlier base's, is that of a wrong clock.
		if !base.Time.After(a.confirmedTime) && !base.Time.Before(previousTime) {
			creationTime = now - a.confirmedTime.Sub(base.Time)
			previousTime = base.Time
		}
		creationTimes[base.GetName()] = creationTime
	}
	*a = baseAges{creationTimes: creationTimes}
	bases = slices.SortedStableFunc(slices.Values(bases), func(left, right Base) int {
		return cmp.Or(cmp.Compare(left.Index, right.Index), cmp.Compare(creationTimes[left.GetName()], creationTimes[right.GetName()]))
	})
	expiredCount := 0
	for position, base := range bases {
		if now-creationTimes[base.GetName()] >= retention {
			expiredCount = position
		}
	}
	return bases[:expiredCount], bases[expiredCount:]
}

// removeExpired removes the expired bases, and then the segments that oldestKept does not need.
// logWriter.replaceLostTail relies on the ascending order of the segments, and on the last one staying.
func (a *Archive) removeExpired(ctx context.Context, expired []Base, oldestKept Base) (removedCount int, _ error) {
	var names []string
	for _, base := range expired {
		names = append(names, base.GetName())
	}
	var previousIndex uint64
	for firstIndex, err := range a.visitSegments(ctx, 0) {
		if err != nil {
			return 0, err
		}
		if firstIndex > oldestKept.Index+1 {
			break
		}
		if previousIndex != 0 {
			names = append(names, formatSegmentName(previousIndex))
		}
		previousIndex = firstIndex
	}
	return len(names), a.store.RemoveObjects(ctx, names)
}
