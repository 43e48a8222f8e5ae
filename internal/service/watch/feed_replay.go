package watch

import (
	"slices"

	"quorate/internal/kv"
	"quorate/internal/wire"
)

// replayedRevisionsPerRange are scanned in about the time that the fetch of one range takes, so a replay never costs more than a gap.
const replayedRevisionsPerRange = 64

// feedReplay is a feed as the Visitor of a scan of its own.
type feedReplay feed

func (f *feed) isLive() bool { return f.replayRevision == 0 && !f.stream.isClosed }

// startReplay replaces the unsent events with those from fromRevision on, or with a gap.
func (f *feed) startReplay(fromRevision int64) {
	f.dropEvents()
	f.update.Gaps = nil
	if f.markDirty(); len(f.ranges) == 0 || fromRevision < max(f.firstScanRevision, 1) {
		f.addGap(wire.AllKeysGap.Key, wire.AllKeysGap.End)
	} else if fromRevision < f.stream.shard.position {
		f.replayRevision = fromRevision
	}
}

// advanceReplay adds the events of one scan to an empty update.
func (f *feed) advanceReplay() {
	owner := f.stream.shard
	_, compactRevision := owner.reader.GetRevisions()
	maxRevisionCount := owner.limits.QuantumCost*eventsPerCostUnit + len(f.ranges)*replayedRevisionsPerRange
	if f.replayRevision <= compactRevision || owner.position-f.replayRevision > int64(maxRevisionCount) {
		f.addGap(wire.AllKeysGap.Key, wire.AllKeysGap.End)
	} else {
		f.replayRevision = owner.scanEvents(f.replayRevision, owner.position-1, (*feedReplay)(f))
		owner.remainingCost -= owner.quantumCost - owner.remainingEventCount/eventsPerCostUnit
	}
	if f.markDirty(); f.replayRevision == owner.position || f.hasGap(wire.AllKeysGap.Key, wire.AllKeysGap.End) {
		f.replayRevision = 0
		f.stream.waitForQuantum()
	}
}

func (r *feedReplay) SelectKeys(keys [][]byte) uint32 { return r.stream.shard.SelectKeys(keys) }

func (r *feedReplay) VisitGap(key, end []byte) {
	f := (*feed)(r)
	if f.hasGap(wire.AllKeysGap.Key, wire.AllKeysGap.End) {
		return
	}
	for _, g := range r.stream.shard.index.appendOverlaps(nil, key, end) {
		if f.isInGroup(g) {
			f.addOverlapGap(g, key, end)
		}
	}
	f.addPrivateGaps(key, end)
}

func (f *feed) isInGroup(g *group) bool { return f.ranges[g].watcher != nil }

func (r *feedReplay) VisitEvent(event *kv.Event, encoding []byte) bool {
	f, owner := (*feed)(r), r.stream.shard
	if !owner.matchEvent(event, encoding) {
		return false
	}
	if owner.isRevisionTooCostly() {
		f.addGap(wire.AllKeysGap.Key, wire.AllKeysGap.End)
		return false
	}
	matches := slices.DeleteFunc(owner.matches, func(g *group) bool { return !f.isInGroup(g) })
	if len(matches) == 0 && !f.isInPrivateInterval(event.Key) {
		return true
	}
	hasPrevious := slices.ContainsFunc(matches, func(g *group) bool { return g.HasPrevious }) || f.privatePreviousIntervals.isInInterval(event.Key)
	encoding = owner.encodeEvent(event, hasPrevious).encoding
	if owner.admitEvent(len(f.update.Events), encoding) {
		f.update.Events, f.eventCount = append(f.update.Events, encoding...), f.eventCount+1
	} else {
		f.addGap(event.Key, nil)
	}
	return true
}
