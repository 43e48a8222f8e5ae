package watch

import (
	"math"
	"time"

	"quorate/internal/kv"
	"quorate/internal/platform/cacheline"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// deliveryGroupLength is the number of watchers whose cache misses overlap.
	deliveryGroupLength = 2 * cacheline.GroupLength
	// A quantum that starts to serve a group serves a multiple of minQuantumWatchers, or all.
	minQuantumWatchers = 16
)

// liveState is the part of a shard that serves live watchers. A round is one scan of
// new events followed by all sends that result from it, and may take several quanta.
type liveState struct {
	// position is the next revision to scan.
	position int64
	// endPosition, compactRevision and changeCount are the state of the history at the start of the last round.
	endPosition, compactRevision int64
	changeCount                  uint64
	nextRoundTime, releaseTime   time.Duration
	pacer                        roundPacer
	// skipsScan is set when the scan itself is late by the stall timeout. The next round is then one
	// gap, after which catch-up cuts off the watchers of busy ranges and the others are live again.
	skipsScan bool

	groups          map[groupKey]*group
	lastGroupNumber uint32
	index           rangeIndex

	// deliveries from nextDeliveryIndex on are not completely sent.
	deliveries        []delivery
	nextDeliveryIndex int
	// roundBytes is the size of the round's events in all deliveries and feeds.
	roundBytes int
	buffers    bufferPool
	parts      [2][]byte
	// parts[0] starts with the headerBytes of encodedHeader, which most consecutive responses share.
	encodedHeader wire.Header
	headerBytes   int
	burst         cacheline.Burst

	scanState
	grantSearch
}

// delivery holds one group's events of the current round.
type delivery struct {
	group                       *group
	events                      []byte
	eventCount                  int
	firstRevision, lastRevision int64
	// The group's live watchers from index remainingCount on need none of the events.
	remainingCount int
	// hasGrant exempts the responses from delayedFlusher. It is set only for a single key.
	hasGrant bool
}

func (s *shard) isRoundComplete() bool { return len(s.deliveries) == 0 && s.roundFeedCount == 0 }

func (s *shard) isRoundDue() bool {
	hasChanged := s.now >= s.nextRoundTime && s.changeCount != s.hub.changeCount.Load()
	return s.isRoundComplete() && (hasChanged || s.position < s.endPosition || (s.releaseTime != 0 && s.now >= s.releaseTime))
}

// startRound scans a bounded number of whole revisions.
func (s *shard) startRound() {
	s.changeCount = s.hub.changeCount.Load()
	previousCompactRevision := s.compactRevision
	revision, compactRevision := s.reader.GetRevisions()
	s.endPosition, s.compactRevision = revision+1, compactRevision
	s.checkPermissions()

	nextPosition := s.endPosition
	if s.roundBytes, s.roundEvents = 0, s.roundEvents[:0]; s.skipsScan {
		s.skipsScan = false
		s.VisitGap(wire.AllKeysGap.Key, wire.AllKeysGap.End)
	} else if s.position < s.endPosition && (!s.index.isEmpty() || len(s.privateFeeds) > 0) {
		nextPosition = s.scanEvents(s.position, s.endPosition-1, s)
	}
	s.position = nextPosition
	if s.compactRevision >= s.position {
		s.compactRevision = previousCompactRevision
	} else if s.compactRevision != previousCompactRevision {
		s.reportCompaction()
	}
	s.roundFeedCount = len(s.dirtyFeeds)
	s.releaseTime = s.reader.ReleaseHistory(s.now, s.position-1)
	if s.isPaced {
		rates := s.pacer.measureRates(s.now)
		s.nextRoundTime, s.flushDelay = s.now+getRoundInterval(rates, int(s.feedCount.Load())), getFlushDelay(rates.total)
	}
}

// sendDeliveries continues the round. It serves a group's watchers in descending
// order, because a watcher that leaves the group is replaced by the last one.
func (s *shard) sendDeliveries() {
	prefetchedCount := 0
	for s.remainingCost = s.getDeliveryCost(); s.nextDeliveryIndex < len(s.deliveries); s.nextDeliveryIndex++ {
		d := &s.deliveries[s.nextDeliveryIndex]
		for sentCount := 0; d.countRemainingWatchers() > 0; sentCount++ {
			// A few large responses use up the budget, and a paced poller sleeps between quanta.
			if s.remainingCost <= 0 && sentCount%minQuantumWatchers == 0 {
				return
			}
			if prefetchedCount == 0 {
				prefetchedCount = s.prefetchWatchers()
			}
			prefetchedCount--
			d.remainingCount = d.countRemainingWatchers() - 1
			d.group.liveWatchers[d.remainingCount].sendDelivery(d)
		}
		d.group.deliveryNumber = 0
		s.buffers.returnBuffer(d.events)
		*d = delivery{}
	}
	s.deliveries, s.nextDeliveryIndex = s.deliveries[:0], 0
}

func (d *delivery) countRemainingWatchers() int {
	return min(d.remainingCount, len(d.group.liveWatchers))
}

// prefetchWatchers returns the number of the next watchers that it has loaded. Most groups of single keys have one watcher, so it
// takes those of several deliveries. It follows each pointer for all of them before the next one, so that the cache misses overlap.
func (s *shard) prefetchWatchers() (watcherCount int) {
	watchers := make([]*watcher, 0, deliveryGroupLength)
	for index := s.nextDeliveryIndex; index < len(s.deliveries) && len(watchers) < deliveryGroupLength; index++ {
		d := &s.deliveries[index]
		remaining := d.group.liveWatchers[:d.countRemainingWatchers()]
		watchers = append(watchers, remaining[max(len(remaining)-(deliveryGroupLength-len(watchers)), 0):]...)
	}
	for _, w := range watchers {
		cacheline.AddValue(&s.burst, w)
	}
	s.burst.Prefetch()
	for _, w := range watchers {
		cacheline.AddValue(&s.burst, w.stream)
		cacheline.AddValue(&s.burst, &cacheline.RequireNonNil(w.stream).isClosed)
	}
	s.burst.Prefetch()
	transports := make([]rpc.ServerStream, 0, deliveryGroupLength)
	for _, w := range watchers {
		transports = append(transports, w.stream.transport)
	}
	rpc.PrefetchSends(&s.burst, transports)
	return len(watchers)
}

// sendPendingEvents sends a live watcher its events of the current round, ahead of its group.
func (w *watcher) sendPendingEvents() {
	if number := w.group.deliveryNumber; number != 0 && w.catchUp == nil {
		w.sendDelivery(&w.stream.shard.deliveries[number-1])
	}
}

func (w *watcher) sendDelivery(d *delivery) {
	if w.nextRevision > d.lastRevision {
		return
	}
	s, owner := w.stream, w.stream.shard
	if writableBytes := s.getWritableBytes(); writableBytes == 0 || len(d.events) > max(writableBytes, owner.limits.OverrunBytes) {
		w.moveToCatchUp()
		return
	}
	var skipped eventPrefix
	if w.nextRevision > d.firstRevision {
		skipped = (&Page{Events: d.events, Next: kv.Position{Revision: owner.position}}).findPrefix(w.nextRevision-1, math.MaxInt)
	}
	s.sendResponse(owner.selectLiveQueue(d), d.lastRevision, &wire.WatchResponse{WatchID: w.id}, d.events[skipped.byteCount:], 0)
	owner.counts.eventCount += uint64(d.eventCount - skipped.eventCount)
	w.nextRevision, w.hasRecentEvents = owner.position, true
}

// bufferPool recycles the event buffers of rounds.
type bufferPool struct {
	buffers   [][]byte
	freeBytes int
}

// takeBuffer returns nil if the pool is empty.
func (p *bufferPool) takeBuffer() (buffer []byte) {
	if lastIndex := len(p.buffers) - 1; lastIndex >= 0 {
		buffer, p.buffers[lastIndex] = p.buffers[lastIndex], nil
		p.buffers, p.freeBytes = p.buffers[:lastIndex], p.freeBytes-cap(buffer)
	}
	return buffer
}

func (p *bufferPool) returnBuffer(buffer []byte) {
	const maxFreeBytes = 4 << 20
	if buffer != nil && p.freeBytes+cap(buffer) <= maxFreeBytes {
		p.buffers, p.freeBytes = append(p.buffers, buffer[:0]), p.freeBytes+cap(buffer)
	}
}
