package watch

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/platform/cacheline"
	"quorate/internal/transport/rpc"

	"quorate/internal/transport/wire"
)

const (
	// maxFragmentBytes is the size at which responses are split for watchers that allow it.
	maxFragmentBytes = 3 << 19
	// bytesPerIntervalStep of events lengthen a group's interval by its base value: bulk traffic gains most from coalescing.
	bytesPerIntervalStep = 4 << 10
	// minFeedInterval is the least time between two sends of a group of proxies, each of which fans out again.
	minFeedInterval = 5 * time.Millisecond
	// sendsPerYield bounds the time for which a large group keeps a processor.
	sendsPerYield = 256
	// maxRetainedEvents bounds the capacity that an idle group keeps.
	maxRetainedEvents = 16
)

// sendHeldGroups sends the live groups that are due or full, and returns the time at which the next one is due, or 0.
// A group's first event after a pause is due at once. Later ones wait in proportion to the cost of sending.
func (h *Hub) sendHeldGroups() (nextSendTime time.Duration) {
	h.heldGroups = slices.DeleteFunc(h.heldGroups, func(g *group) bool {
		isFull := g.pendingBytes >= maxResponseBytes
		if g.sweep.eventCount == 0 && (g.nextSendTime <= h.now || isFull) {
			h.startSending(g)
		}
		dueTime := g.nextSendTime
		if g.sweep.eventCount > 0 {
			if isFull {
				h.sendGroup(g)
			} else if h.continueSweep(g) {
				dueTime = h.now + loadedRoundInterval
			}
		}
		if g.isQueued {
			nextSendTime = min(cmp.Or(nextSendTime, dueTime), dueTime)
		}
		return !g.isQueued
	})
	return nextSendTime
}

// sweep spreads one send of a large group over time. Made at once, it would take the
// processors of the replica and of its clients from other traffic for many milliseconds.
type sweep struct {
	// eventCount is the length of the prefix of pending that the sweep delivers, or 0 if there is no sweep.
	eventCount int
	// The watchers from index remainingCount on have those events.
	remainingCount int
	endTime        time.Duration
	timePerWatcher time.Duration
}

func (h *Hub) startSending(g *group) {
	watcherCount := len(g.watchers)
	interval := time.Duration(watcherCount) * h.options.IntervalPerWatcher
	if g.feedMode != feedNone {
		interval = max(interval, minFeedInterval)
	}
	g.nextSendTime = h.now + min(interval*time.Duration(1+min(g.pendingBytes, maxResponseBytes)/bytesPerIntervalStep), h.options.MaxInterval)
	// Bulk traffic is sent without pauses, because it needs the throughput.
	duration := min(time.Duration(watcherCount)*h.options.SweepTimePerWatcher, h.options.MaxInterval)
	if duration <= loadedRoundInterval || g.pendingBytes > maxDeferredPayloadBytes || g.feedMode != feedNone {
		h.sendGroup(g)
		return
	}
	g.sweep = sweep{eventCount: len(g.pending), remainingCount: len(g.watchers), endTime: h.now + duration, timePerWatcher: max(duration/time.Duration(watcherCount), 1)}
}

// continueSweep serves the watchers that are due by the next round, and reports whether others remain.
func (h *Hub) continueSweep(g *group) bool {
	s := &g.sweep
	remainingCount := min(s.remainingCount, len(g.watchers))
	s.remainingCount = min(remainingCount, int(max(s.endTime-h.now-loadedRoundInterval, 0)/s.timePerWatcher))
	h.sendToWatchers(g, g.watchers[s.remainingCount:remainingCount])
	if s.remainingCount > 0 {
		return true
	}
	for _, event := range g.pending[:s.eventCount] {
		g.pendingBytes -= len(event.data)
	}
	g.pending, g.sweep = slices.Delete(g.pending, 0, s.eventCount), sweep{}
	g.isQueued = len(g.pending) > 0
	return false
}

// sendToWatchers goes in descending order, because a watcher that leaves g is replaced by the last one.
func (h *Hub) sendToWatchers(g *group, watchers []*watcher) {
	h.payload.resetPayload(g.feedMode == feedCompressed)
	for index, w := range slices.Backward(watchers) {
		if index == len(watchers)-1 || index%cacheline.GroupLength == cacheline.GroupLength-1 {
			prefetchWatchers(watchers[index-index%cacheline.GroupLength : index+1])
		}
		if h.sendGroupEvents(w); index%sendsPerYield == sendsPerYield-1 {
			h.writer.yieldProcessor()
		}
	}
}

// prefetchWatchers follows each pointer for all watchers before the next one, so that the cache misses overlap.
func prefetchWatchers(watchers []*watcher) {
	for _, w := range watchers {
		cacheline.PrefetchValue(w)
	}
	for _, w := range watchers {
		cacheline.PrefetchValue(&w.stream.transport)
	}
	for _, w := range watchers {
		rpc.Prefetch(w.stream.transport)
	}
}

func (h *Hub) sendGroup(g *group) {
	h.sendToWatchers(g, g.watchers)
	if cap(g.pending) > maxRetainedEvents && len(g.pending) <= cap(g.pending)/8 {
		g.pending = nil
	}
	clear(g.pending)
	g.pending, g.pendingBytes, g.isQueued, g.sweep = g.pending[:0], 0, false, sweep{}
}

// sendPendingEvents sends w its group's events ahead of the other watchers.
// They are not compressed, because no other watcher would share that work.
func (h *Hub) sendPendingEvents(w *watcher) {
	if w.group != nil {
		h.payload.resetPayload(false)
		h.sendGroupEvents(w)
	}
}

// sendGroupEvents sends w the events that its group holds for it, or blocks w if its stream is not writable.
func (h *Hub) sendGroupEvents(w *watcher) {
	g := w.group
	if len(g.pending) == 0 || w.nextRevision > g.pending[len(g.pending)-1].revision {
		return
	}
	if !h.checkWritable(w.stream) {
		w.leaveGroup()
		w.stream.blockWatcher(w)
		return
	}
	events, payload := g.pending, h.payload.joinEvents(g.pending)
	for events[0].revision < w.nextRevision {
		events, payload = events[1:], payload[len(events[0].data):]
	}
	response := wire.WatchResponse{Header: h.header, WatchID: w.id}
	switch {
	case w.feedMode != feedNone:
		response.Header.Revision = g.cohort.position - 1
	case w.isLive():
		response.Header.Revision = events[len(events)-1].revision
	default:
		response.Header.Revision = w.feed.getRevision()
	}
	h.statistics.eventCount.Add(uint64(len(events)))
	for w.allowsFragments && len(payload) > maxFragmentBytes && len(events) > 1 {
		size := 0
		for size == 0 || size+len(events[0].data) <= maxFragmentBytes {
			events, size = events[1:], size+len(events[0].data)
		}
		response.IsFragment = true
		h.sendResponse(w.stream, &response, payload[:size], false)
		payload = payload[size:]
	}
	if len(events) == len(g.pending) {
		payload = h.payload.compressEvents(payload)
	}
	response.IsFragment = false
	h.sendResponse(w.stream, &response, payload, w.isLive() && !w.stream.isLatencySensitive)
	w.nextRevision, w.hasRecentEvents = g.cohort.position, true
}

func (h *Hub) sendResponse(s *stream, response *wire.WatchResponse, payload []byte, canDefer bool) {
	h.parts[0], h.parts[1] = response.AppendPrefix(h.parts[0][:0]), payload
	s.transport.Send(h.writer.getBatch(h.now, len(payload), canDefer), h.parts[:]...)
	h.parts[1] = nil
	h.statistics.responseCount.Add(1)
}

// sendControl sends a response without events, at revision.
func (h *Hub) sendControl(s *stream, revision int64, response wire.WatchResponse) {
	response.Header = h.header
	response.Header.Revision = revision
	h.sendResponse(s, &response, nil, false)
}

// payloadCache concatenates and compresses one group's events once for all its watchers.
type payloadCache struct {
	shouldCompress    bool
	plain, compressed []byte
}

func (p *payloadCache) resetPayload(shouldCompress bool) {
	if cap(p.plain) > 4*maxResponseBytes {
		p.plain, p.compressed = nil, nil
	}
	p.shouldCompress, p.plain, p.compressed = shouldCompress, p.plain[:0], p.compressed[:0]
}

func (p *payloadCache) joinEvents(events []encodedEvent) []byte {
	if len(events) == 1 {
		return events[0].data
	}
	if len(p.plain) == 0 {
		for _, event := range events {
			p.plain = append(p.plain, event.data...)
		}
	}
	return p.plain
}

// compressEvents returns the smaller encoding of plain, the result of joinEvents.
func (p *payloadCache) compressEvents(plain []byte) []byte {
	if !p.shouldCompress || !wire.IsCompressible(plain) {
		return plain
	}
	if len(p.compressed) == 0 {
		p.compressed = wire.AppendCompressedEvents(p.compressed, plain)
	}
	if len(p.compressed) >= len(plain) {
		return plain
	}
	return p.compressed
}
