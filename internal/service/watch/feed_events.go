package watch

import (
	"bytes"
	"slices"

	"quorate/internal/kv"
	"quorate/internal/wire"
)

const eventSpanBytes = 8

// eventSpan is a part of feedState.roundEvents. A feed that receives every event of a round has one.
type eventSpan struct{ offset, endOffset int32 }

// feedEvents holds the events of a feed's next update: those of update.Events, followed by spans.
type feedEvents struct {
	// spans is empty between rounds, and spanBytes is the size of its events.
	spans     []eventSpan
	spanBytes int
	// lastEventNumber is the scanState.eventNumber of the last event.
	lastEventNumber uint64
	eventCount      int
	// heldEventBytes of update.Events are counted in shard.heldBytes.
	heldEventBytes int
}

func (s *shard) addFeedEvent(g *group, event *kv.Event) {
	const feedsPerEvent = 32
	s.remainingEventCount -= len(g.liveWatchers) / feedsPerEvent
	encoded := s.encodeEvent(event, g.HasPrevious)
	for _, w := range g.liveWatchers {
		if f := w.stream.feed; !slices.Contains(f.suspendedGroups, g) {
			f.addEvent(event, encoded)
		} else if s.pacer.deliveryCount++; f.isLive() {
			f.addGap([]byte(g.Key), []byte(g.End))
		}
	}
}

// addEvent does nothing if the feed already has the scan's current event.
func (f *feed) addEvent(event *kv.Event, encoded *encodedEvent) {
	owner := f.stream.shard
	if f.lastEventNumber == owner.eventNumber || !f.isLive() {
		return
	}
	owner.pacer.deliveryCount++
	if f.lastEventNumber = owner.eventNumber; !f.admitEvent(encoded.encoding) {
		f.addGap(event.Key, nil)
		return
	}
	if offset := len(owner.roundEvents); encoded.span.endOffset == 0 {
		owner.roundEvents, owner.roundBytes = append(owner.roundEvents, encoded.encoding...), owner.roundBytes+len(encoded.encoding)
		encoded.span = eventSpan{int32(offset), int32(len(owner.roundEvents))}
	}
	f.addSpan(encoded.span)
}

// admitEvent is shard.admitEvent, except that a blocked feed does not shorten the scan.
func (f *feed) admitEvent(encoding []byte) bool {
	owner, bufferBytes := f.stream.shard, len(f.update.Events)+f.spanBytes
	if f.blockTime != 0 {
		return owner.hasEventRoom(bufferBytes, encoding)
	}
	return owner.admitEvent(bufferBytes, encoding)
}

func (f *feed) addSpan(span eventSpan) {
	if lastIndex := len(f.spans) - 1; lastIndex >= 0 && f.spans[lastIndex].endOffset == span.offset {
		f.spans[lastIndex].endOffset = span.endOffset
	} else {
		f.spans = append(f.spans, span)
		f.stream.shard.roundBytes += eventSpanBytes
		f.markDirty()
	}
	f.spanBytes, f.eventCount = f.spanBytes+int(span.endOffset-span.offset), f.eventCount+1
}

// copySpans moves the events of the spans to update.Events.
func (f *feed) copySpans() {
	owner := f.stream.shard
	if f.update.Events == nil && len(f.spans) > 0 {
		f.update.Events = owner.buffers.takeBuffer()
	}
	for _, span := range f.spans {
		f.update.Events = append(f.update.Events, owner.roundEvents[span.offset:span.endOffset]...)
	}
	f.spans, f.spanBytes = f.spans[:0], 0
}

// holdEvents keeps the events of a blocked feed beyond the round, or replaces them with a gap.
func (f *feed) holdEvents() {
	owner := f.stream.shard
	if f.copySpans(); len(f.update.Events) > f.heldEventBytes && owner.heldBytes >= owner.limits.HeldBytes {
		f.dropEvents()
		f.addGap(wire.AllKeysGap.Key, wire.AllKeysGap.End)
	}
	owner.heldBytes += len(f.update.Events) - f.heldEventBytes
	f.heldEventBytes = len(f.update.Events)
}

func (f *feed) dropEvents() {
	owner := f.stream.shard
	owner.heldBytes -= f.heldEventBytes
	owner.buffers.returnBuffer(f.update.Events)
	f.update.Events, f.feedEvents = nil, feedEvents{spans: f.spans[:0]}
}

// encodeEvents returns the update's events in the encoding that suits them and the proxy.
func (f *feed) encodeEvents() (events []byte) {
	owner := f.stream.shard
	isShared := len(f.spans) > 0 && len(owner.dirtyFeeds) > 0 && slices.Equal(f.spans, owner.dirtyFeeds[0].spans)
	if len(f.spans) == 1 && len(f.update.Events) == 0 {
		events = owner.roundEvents[f.spans[0].offset:f.spans[0].endOffset]
	} else {
		f.copySpans()
		events = f.update.Events
	}
	if f.omitsContenderState && wire.MayHaveContenderState(events) {
		events = wire.RemoveContenderStates(events)
	}
	if f.compressEvents(events, isShared) {
		return owner.compressed
	}
	if !wire.IsDeltaEncodable(events, f.eventCount) || f.stream.transport.GetMetadata(wire.FeedDeltaKey) != wire.FeedDeltaVersion {
		return events
	}
	owner.deltas = wire.AppendDeltaEvents(owner.deltas[:0], events)
	owner.remainingCost -= f.eventCount / eventsPerCostUnit
	return owner.deltas
}

// compressEvents reports whether it has stored a shorter encoding of events in feedState.compressed. It compresses only if another feed
// has the same events, or if this one was recently blocked. Otherwise that costs several times the CPU time of sending the bytes that it saves.
func (f *feed) compressEvents(events []byte, isShared bool) bool {
	const compressedBytesPerCostUnit = 128
	owner := f.stream.shard
	if !wire.IsCompressible(events) || f.stream.transport.GetMetadata(wire.FeedCompressionKey) != wire.FeedCompressionZstd {
		return false
	}
	if !bytes.Equal(events, owner.uncompressed) {
		if !isShared && owner.now >= f.congestionEndTime {
			return false
		}
		owner.uncompressed = append(owner.uncompressed[:0], events...)
		owner.compressed = wire.AppendCompressedEvents(owner.compressed[:0], events)
		owner.remainingCost -= len(events) / compressedBytesPerCostUnit
	}
	return len(owner.compressed) < len(events)
}
