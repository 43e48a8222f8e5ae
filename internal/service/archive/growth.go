package archive

import (
	"slices"
	"time"
)

const (
	// minQuietTime exceeds segmentInterval plus an archiver's timeout for a frozen replica or a lost request.
	minQuietTime = 5 * segmentInterval
	// A silence must also last quietIntervalCount of the longest of the last keptIntervalCount intervals, up to maxQuietTime.
	quietIntervalCount = 3
	keptIntervalCount  = 16
	maxQuietTime       = time.Minute
)

// growthHistory tells from a standby's reads whether an archiver and its cluster still work. Any change is growth.
type growthHistory struct {
	head  Head
	index uint64
	// changeTime is the boot time at the end of the latest read that found a change, or 0.
	changeTime time.Duration
	intervals  []time.Duration
}

// recordRead takes the head and the index that a read has reached at the boot time now.
func (g *growthHistory) recordRead(head Head, index uint64, now time.Duration) {
	if head.isEqual(g.head) && index == g.index {
		return
	}
	// A standby that has just started knows only the interval that the archiver reports.
	interval := head.WriteInterval
	if g.changeTime != 0 {
		interval = max(interval, now-g.changeTime)
	}
	g.intervals = append(g.intervals[max(len(g.intervals)+1-keptIntervalCount, 0):], interval)
	g.head = head
	g.index = index
	g.changeTime = now
}

func (g *growthHistory) getScaledInterval() time.Duration {
	if len(g.intervals) == 0 {
		return 0
	}
	return min(quietIntervalCount*slices.Max(g.intervals), maxQuietTime)
}

// isQuiet reports whether a read that started at the boot time readTime and found no change proves a long silence.
func (g *growthHistory) isQuiet(readTime time.Duration) bool {
	return readTime-g.changeTime >= max(minQuietTime, g.getScaledInterval())
}
