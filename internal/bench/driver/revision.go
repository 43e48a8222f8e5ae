package driver

import (
	"sync/atomic"
	"time"

	"quorate/internal/bench/report"
)

// Maximum is an integer that only grows. It is safe for concurrent use.
type Maximum struct {
	value atomic.Int64
}

// Load returns the largest value passed to StoreIfGreater, or 0.
func (m *Maximum) Load() int64 {
	return m.value.Load()
}

// StoreIfGreater increases the value to candidate, and returns the previous value.
func (m *Maximum) StoreIfGreater(candidate int64) int64 {
	for {
		if current := m.value.Load(); current >= candidate || m.value.CompareAndSwap(current, candidate) {
			return current
		}
	}
}

// CheckReadRevision checks the header revision of a linearizable answer that changed nothing.
// minRevision is Run.ObservedRevision from before the request was sent.
func (s *Shard) CheckReadRevision(revision, minRevision int64) {
	if revision < minRevision {
		s.ReportViolation(report.StaleRead, "answer has revision %d, but revision %d was observed before the request was sent", revision, minRevision)
	}
	s.Run.ObservedRevision.StoreIfGreater(revision)
}

// CheckWriteRevision checks that a change took a revision above minRevision, which is as in CheckReadRevision.
func (s *Shard) CheckWriteRevision(revision, minRevision int64) {
	if revision <= minRevision {
		s.ReportViolation(report.RevisionOrder, "write took revision %d, but revision %d was observed before it was sent", revision, minRevision)
	}
	s.Run.ObservedRevision.StoreIfGreater(revision)
}

const (
	writeGapResolution = time.Millisecond
	// minOutage is the shortest write gap that counts as an outage.
	minOutage = 100 * time.Millisecond
)

// writeGapTracker measures the intervals between acknowledged writes of all shards.
type writeGapTracker struct {
	lastWriteTime Maximum
	longestGap    Maximum
	totalOutage   atomic.Int64
}

func (t *writeGapTracker) recordWrite(now time.Duration) {
	if previous := t.lastWriteTime.StoreIfGreater(int64(now)); previous != 0 {
		gap := int64(now) - previous
		t.longestGap.StoreIfGreater(gap)
		if gap >= int64(minOutage) {
			t.totalOutage.Add(gap)
		}
	}
}

// GetTotalOutage returns the sum of all long write gaps until now, including the current one.
func (r *Run) GetTotalOutage(now time.Duration) time.Duration {
	total := time.Duration(r.writeGaps.totalOutage.Load())
	if last := time.Duration(r.writeGaps.lastWriteTime.Load()); last != 0 && now-last >= minOutage {
		total += now - last
	}
	return total
}
