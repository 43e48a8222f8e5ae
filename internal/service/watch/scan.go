package watch

import (
	"cmp"
	"math"
	"slices"

	"quorate/internal/kv"
	"quorate/internal/wire"
)

// scanState is valid during Reader.ScanEvents.
type scanState struct {
	// scanRevision is that of the current event, or the first revision of the scan.
	scanRevision        int64
	remainingEventCount int
	// isScanFull makes the scan stop at the next revision, and isScanStopped reports that it did.
	isScanFull, isScanStopped bool
	// eventNumber identifies the current event among all that the shard has scanned.
	eventNumber uint64
	matches     []*group
	// plain and withPrevious are the current event without and with its previous value.
	plain, withPrevious encodedEvent
	// skippedRange contains the remaining keys of a revision that is too costly. Its End is empty if there are none.
	skippedRange Selector
	// defersIntervalRemoval leaves intervals in the index when they lose their last live watcher.
	defersIntervalRemoval bool
}

type encodedEvent struct {
	// encoding is nil until it is needed, and if it exceeds Limits.BufferBytes.
	encoding, buffer []byte
	// span is zero until a feed has the event.
	span eventSpan
}

// scanEvents returns the revision before which visitor has stopped through matchEvent, or toRevision + 1.
func (s *shard) scanEvents(fromRevision, toRevision int64, visitor Visitor) (nextRevision int64) {
	s.scanRevision, s.remainingEventCount, s.isScanFull, s.isScanStopped = fromRevision, s.quantumCost*eventsPerCostUnit, false, false
	if s.reader.ScanEvents(fromRevision, toRevision, visitor); s.skippedRange.End != "" {
		s.VisitGap([]byte(s.skippedRange.Key), []byte(s.skippedRange.End))
		s.skippedRange = Selector{}
	}
	if s.isScanStopped {
		return s.scanRevision
	}
	return toRevision + 1
}

// matchEvent makes event the current one and finds its matches, or returns false to stop the scan.
func (s *shard) matchEvent(event *kv.Event, encoding []byte) bool {
	if event.ModRevision != s.scanRevision {
		s.scanRevision = event.ModRevision
		if s.isScanStopped = s.isScanFull || s.remainingEventCount <= 0; s.isScanStopped {
			return false
		}
	}
	s.matches = s.index.appendMatches(s.matches[:0], event.Key)
	s.counts.matchCount += uint64(len(s.matches))
	s.remainingEventCount -= max(len(s.matches), 1) + len(s.privateFeeds)
	s.eventNumber++
	s.plain.span, s.withPrevious.span = eventSpan{}, eventSpan{}
	if s.plain.encoding, s.withPrevious.encoding = nil, encoding; event.Previous.Version == 0 {
		s.plain.encoding = encoding
	}
	return true
}

// VisitEvent implements Visitor.
func (s *shard) VisitEvent(event *kv.Event, encoding []byte) bool {
	if event.ModRevision == s.scanRevision && s.isRevisionTooCostly() {
		s.skipEvent(string(event.Key))
		return true
	}
	if !s.matchEvent(event, encoding) {
		return false
	}
	if s.hasTooManyMatches() {
		s.matches = s.moveGroupsToCatchUp(s.matches, event.Key, nil)
	}
	// A feed takes an event from its first matching range, and needs the previous value if any of them does.
	for _, hasPrevious := range [...]bool{true, false} {
		for _, g := range s.matches {
			switch {
			case g.HasPrevious != hasPrevious || g.ExcludesType(event):
			case g.isForFeeds:
				s.addFeedEvent(g, event)
			default:
				s.addGroupEvent(g, event)
			}
		}
		for _, f := range s.privateFeeds {
			if f.getPrivateIntervals(hasPrevious).isInInterval(event.Key) {
				f.addEvent(event, s.encodeEvent(event, hasPrevious))
			}
		}
	}
	return true
}

// hasExceededQuanta reports whether one revision, which a scan cannot divide, has cost quantumCount quanta.
func (s *shard) hasExceededQuanta(quantumCount int) bool {
	return s.remainingEventCount < -quantumCount*s.limits.QuantumCost*eventsPerCostUnit
}

// isRevisionTooCostly can be true only if its events match many feeds.
func (s *shard) isRevisionTooCostly() bool {
	const maxQuantumCount = 64
	return s.hasExceededQuanta(maxQuantumCount)
}

// hasTooManyMatches uses a lower limit in a costly revision.
func (s *shard) hasTooManyMatches() bool {
	const costlyQuantumCount, strictDivisor = 16, 16
	remainingCount := s.limits.MatchCount
	if s.hasExceededQuanta(costlyQuantumCount) {
		remainingCount /= strictDivisor
	}
	return len(s.matches) > remainingCount && slices.ContainsFunc(s.matches, func(g *group) bool {
		if !g.isForFeeds {
			remainingCount--
		}
		return remainingCount < 0
	})
}

func (s *shard) skipEvent(key string) {
	skipped := &s.skippedRange
	skipped.Key, skipped.End = min(cmp.Or(skipped.Key, key), key), max(skipped.End, key+"\x00")
}

func (s *shard) encodeEvent(event *kv.Event, hasPrevious bool) *encodedEvent {
	encoded := &s.plain
	if hasPrevious {
		encoded = &s.withPrevious
	}
	if encoded.encoding == nil && wire.GetEventSize(event, hasPrevious) <= s.limits.BufferBytes {
		encoded.buffer = wire.AppendEvent(encoded.buffer[:0], event, hasPrevious)
		encoded.encoding = encoded.buffer
	}
	return encoded
}

// hasEventRoom reports whether a delivery or a feed that has bufferBytes may add encoding, which may be nil.
func (s *shard) hasEventRoom(bufferBytes int, encoding []byte) bool {
	return encoding != nil && bufferBytes+len(encoding) <= s.limits.BufferBytes && s.roundBytes+len(encoding) <= s.limits.RoundBytes
}

// admitEvent is hasEventRoom. It ends the scan if one more such event would not leave a stream room for the response's other fields.
func (s *shard) admitEvent(bufferBytes int, encoding []byte) bool {
	const streamRoomDivisor, marginDivisor, fullRoundDivisor = 4, 16, 8
	hasRoom, streamRoomBytes := s.hasEventRoom(bufferBytes, encoding), s.limits.BufferBytes/streamRoomDivisor
	if hasRoom && (bufferBytes+2*len(encoding) > streamRoomBytes-streamRoomBytes/marginDivisor || s.roundBytes >= s.limits.RoundBytes/fullRoundDivisor) {
		s.isScanFull = true
	}
	return hasRoom
}

func (s *shard) addGroupEvent(g *group, event *kv.Event) {
	if g.deliveryNumber == 0 {
		s.deliveries = append(s.deliveries, delivery{group: g, events: s.buffers.takeBuffer(), firstRevision: event.ModRevision, remainingCount: math.MaxInt})
		g.deliveryNumber = int32(len(s.deliveries))
		s.pacer.responseCount += len(g.liveWatchers)
	}
	d := &s.deliveries[g.deliveryNumber-1]
	d.eventCount, d.lastRevision = d.eventCount+1, event.ModRevision
	d.hasGrant = d.hasGrant || g.End == "" && event.IsGrantOrMark()
	s.pacer.deliveryCount += len(g.liveWatchers)
	encoding := s.encodeEvent(event, g.HasPrevious).encoding
	if !s.admitEvent(len(d.events), encoding) {
		g.moveToCatchUp()
		return
	}
	d.events, s.roundBytes = append(d.events, encoding...), s.roundBytes+len(encoding)
}

// VisitGap implements Visitor. It moves the watchers that overlap the range to catch-up, and reports the overlap to feeds.
func (s *shard) VisitGap(key, end []byte) {
	for _, g := range s.moveGroupsToCatchUp(s.index.appendOverlaps(nil, key, end), key, end) {
		for _, w := range g.liveWatchers {
			if f := w.stream.feed; f.isLive() {
				f.addOverlapGap(g, key, end)
			}
		}
	}
	for _, f := range s.privateFeeds {
		if f.isLive() {
			f.addPrivateGaps(key, end)
		}
	}
}

// addOverlapGap reports only the part of a range that lies in g, because the feed may lack the permission to read its bounds.
func (f *feed) addOverlapGap(g *group, key, end []byte) {
	switch {
	case string(key) == string(wire.AllKeysGap.Key) && string(end) == unboundedEnd, len(end) == 0:
		f.addGap(key, end)
	case g.End == "":
		f.addGap([]byte(g.Key), nil)
	case getLargerEnd(g.End, string(end)) == g.End:
		f.addGap([]byte(max(g.Key, string(key))), end)
	default:
		f.addGap([]byte(max(g.Key, string(key))), []byte(g.End))
	}
}

// addPrivateGaps is addOverlapGap for each private interval.
func (f *feed) addPrivateGaps(key, end []byte) {
	for _, hasPrevious := range [...]bool{false, true} {
		groups := f.getPrivateIntervals(hasPrevious).listIntervals(key, end, maxGapCount)
		if len(groups) >= maxGapCount {
			f.addGap(wire.AllKeysGap.Key, wire.AllKeysGap.End)
		}
		for _, g := range groups {
			f.addOverlapGap(g, key, end)
		}
	}
}

// moveGroupsToCatchUp requires that all groups overlap the range. It returns those of feeds, which stay live.
func (s *shard) moveGroupsToCatchUp(groups []*group, key, end []byte) []*group {
	// One pass over the tree costs a fraction of a removal for each group.
	s.defersIntervalRemoval = true
	groups = slices.DeleteFunc(groups, func(g *group) bool {
		if !g.isForFeeds {
			g.moveToCatchUp()
		}
		return !g.isForFeeds
	})
	s.index.root, s.defersIntervalRemoval = s.index.root.pruneOverlaps(key, getExclusiveEnd(key, end)), false
	return groups
}

func (g *group) moveToCatchUp() {
	for _, w := range slices.Backward(g.liveWatchers) {
		w.moveToCatchUp()
	}
}

func (w *watcher) moveToCatchUp() {
	w.nextRevision = w.getCursor()
	w.leaveLiveWatchers()
	w.startCatchUp(0)
}
