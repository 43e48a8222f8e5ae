package watch

import (
	"cmp"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// idleFeedDelay bounds how long the revision of a feed without events stays behind its shard's.
	idleFeedDelay = 500 * time.Millisecond
	// fullShardStallTimeout replaces the stall timeout for feeds while their shard holds Limits.HeldBytes.
	fullShardStallTimeout = time.Second
	// largeEventBytesPerSecond is the least rate at which a feed of such a shard must accept a single large event.
	largeEventBytesPerSecond = 256 << 10
	congestionDuration       = time.Minute
)

// errFeedStalled makes the proxy resume on a new feed, so its watchers miss nothing that the history still has.
var errFeedStalled = status.Error(codes.Unavailable, "quorate: the feed has stopped accepting data")

// feedState is the part of a shard that sends to feeds.
type feedState struct {
	// privateFeeds have private intervals.
	privateFeeds []*feed
	// dirtyFeeds have something to send. The first roundFeedCount of them belong to the current round.
	dirtyFeeds     queue[*feed]
	roundFeedCount int
	// hasReplayedInRound postpones further replays until the round's other feeds are flushed.
	hasReplayedInRound bool
	// roundEvents holds the events that the current round has for any feed.
	roundEvents []byte
	// compressed is the encoding of uncompressed. Feeds with the same ranges share that work.
	uncompressed, compressed []byte
	// message and deltas are the buffers of the update that is being sent.
	message, deltas []byte
	// messagePage is message as a transient page.
	messagePage Page
	// idleReportTime is when advanceIdleFeeds is due, or 0. It last ran at idleReportPosition.
	idleReportTime     time.Duration
	idleReportPosition int64
}

// feedOutput is the sending half of a feed.
type feedOutput struct {
	feedEvents
	// blockTime is when the transport stopped accepting the feed's data, or 0.
	blockTime time.Duration
	// congestionEndTime is congestionDuration after the last blockTime.
	congestionEndTime time.Duration
	// suspendedGroups get gaps instead of events; see updateSuspension.
	suspendedGroups []*group
	// hasUpdate reports whether update must be sent, and isDirty whether the feed is in feedState.dirtyFeeds.
	hasUpdate, isDirty bool
	// update collects the content of the next message.
	update wire.FeedResponse
	// keyReplies lists the elements of update.Replies that accept a single key.
	keyReplies []keyReply
	// sentRevision is that of the previous update.
	sentRevision int64
	// unsent is the remainder of an incomplete message. It lies in unsentPage, which the shard holds.
	unsent     []byte
	unsentPage *Page
}

type keyReply struct {
	index int
	key   string
}

// setUnchangedRevisions saves the proxy the fetch for a watch that starts after its key's last change,
// as a lock's waiter does.
func (f *feed) setUnchangedRevisions() {
	for _, reply := range f.keyReplies {
		revision := f.stream.shard.reader.FindUnchangedRevision(reply.key, f.update.Header.Revision)
		f.update.Replies[reply.index].UnchangedRevision = revision
	}
	f.stream.shard.remainingCost -= len(f.keyReplies)
	f.keyReplies = nil
}

func (f *feed) markDirty() {
	f.hasUpdate = true
	f.scheduleFlush()
}

func (f *feed) markBlocked() {
	f.blockTime, f.congestionEndTime = f.stream.shard.now, f.stream.shard.now+congestionDuration
	f.stream.trackDelay()
}

func (f *feed) scheduleFlush() {
	if !f.isDirty {
		f.isDirty = true
		f.stream.shard.dirtyFeeds.pushBack(f)
	}
}

// reportCompaction moves the revision of idle feeds past the compaction, so that they can still resume elsewhere.
func (s *shard) reportCompaction() {
	for _, open := range s.streams {
		if open.feed != nil {
			open.feed.markDirty()
		}
	}
}

// advanceIdleFeeds protects them from a compaction during a failover, which reportCompaction cannot reach.
func (s *shard) advanceIdleFeeds() {
	switch {
	case s.idleReportTime == 0:
		if s.idleReportPosition != s.position && s.feedCount.Load() > 0 {
			s.idleReportTime = s.now + idleFeedDelay
		}
	case s.now >= s.idleReportTime:
		s.idleReportTime, s.idleReportPosition = 0, s.position
		for _, open := range s.streams {
			if f := open.feed; f != nil && f.isLive() && f.sentRevision < s.position-1 {
				f.markDirty()
			}
		}
	}
}

func (s *shard) flushFeeds() {
	drained := s.dirtyFeeds
	for s.remainingCost = s.quantumCost; s.remainingCost > 0 && len(s.dirtyFeeds) > 0; s.remainingCost-- {
		f := s.dirtyFeeds.popFront()
		if f.isDirty, s.roundFeedCount = false, max(s.roundFeedCount-1, 0); !f.stream.isClosed && f.flushFeed() && !f.isLive() {
			f.continueReplay()
		}
	}
	if len(s.dirtyFeeds) == 0 {
		// The next round reuses the array.
		clear(drained)
		s.dirtyFeeds = drained[:0]
	}
	if s.isRoundComplete() {
		s.roundBytes, s.hasReplayedInRound = 0, false
	}
}

// continueReplay keeps the length of a round independent of the number of replays, whose scans can each take a quantum.
func (f *feed) continueReplay() {
	if owner := f.stream.shard; owner.hasReplayedInRound && owner.roundFeedCount > 0 {
		f.scheduleFlush()
	} else {
		owner.hasReplayedInRound = true
		f.advanceReplay()
	}
}

// flushFeed sends the incomplete message and the update, and reports whether the transport accepted both.
func (f *feed) flushFeed() bool {
	s, owner := f.stream, f.stream.shard
	if f.unsent != nil {
		if f.unsent = f.unsent[s.sendParts(owner.flushQueue, f.unsent, 0):]; len(f.unsent) > 0 {
			f.holdEvents()
			return false
		}
		owner.releasePage(f.unsentPage)
		f.unsent, f.unsentPage, f.blockTime = nil, nil, 0
	}
	if !f.hasUpdate {
		return true
	}
	if s.transport.GetWritableBytes() == 0 {
		if f.holdEvents(); f.blockTime == 0 {
			f.markBlocked()
		}
		return false
	}
	f.update.Header, f.update.CompactRevision = owner.header, owner.compactRevision
	f.update.Header.Revision = cmp.Or(f.replayRevision, owner.position) - 1
	f.sentRevision = f.update.Header.Revision
	f.setUnchangedRevisions()
	f.update.HasContenderStates = f.hasContenderStates()
	flushQueue := f.selectUpdateQueue()
	owner.message = append(f.update.AppendPrefix(owner.message[:0]), f.encodeEvents()...)
	owner.counts.eventCount += uint64(f.eventCount)
	f.dropEvents()
	f.update, f.hasUpdate = wire.FeedResponse{}, false
	owner.messagePage = Page{Events: owner.message, IsTransient: true}
	return f.sendPage(flushQueue, &owner.messagePage, len(owner.message))
}

// selectUpdateQueue lets an update wait that has only a few ordinary events. A grant or mark has a contender's state.
func (f *feed) selectUpdateQueue() *rpc.FlushQueue {
	owner, update := f.stream.shard, &f.update
	isAwaited := update.IsRefreshed || len(update.Replies)+len(update.RevokedIDs)+len(update.Gaps)+len(update.Events) > 0
	if owner.flushQueue.SpreadQueue == nil || isAwaited || !f.isLive() || f.spanBytes > maxDelayedBytes {
		return owner.flushQueue
	}
	for _, span := range f.spans {
		if wire.MayHaveContenderState(owner.roundEvents[span.offset:span.endOffset]) {
			return owner.flushQueue
		}
	}
	return owner.flushQueue.SpreadQueue
}

// sendPage ends a message with the first byteCount bytes of page, and reports whether the transport accepted all of them.
func (f *feed) sendPage(flushQueue *rpc.FlushQueue, page *Page, byteCount int) bool {
	owner := f.stream.shard
	owner.counts.responseCount++
	sentBytes := f.stream.sendParts(flushQueue, page.Events[:byteCount], 0)
	if f.blockTime = 0; sentBytes < byteCount {
		f.markBlocked()
		f.unsentPage = owner.holdPage(page)
		f.unsent = f.unsentPage.Events[sentBytes:byteCount]
	}
	return f.unsent == nil
}

// answerFetch requires a flushed feed, so that revocations precede the page.
func (f *feed) answerFetch(r *pageRead) {
	s, owner, fetch := f.stream, f.stream.shard, r.fetch
	response, page, byteCount := wire.FeedResponse{Page: wire.FeedPage{FetchID: fetch.FetchID}}, &Page{}, 0
	if subscription, isFound := f.subscriptions[fetch.SubscriptionID]; isFound && fetch.From.Revision < owner.position {
		f.updateSuspension(subscription.watcher.group, fetch.AllowsGaps)
		query := PageQuery{Selector: subscription.watcher.group.Selector, From: fetch.From, IsMeasurement: fetch.IsMeasurement, IsBulk: fetch.IsBulk}
		query.ExcludesPut, query.ExcludesDelete, query.HasPrevious = fetch.ExcludesPut, fetch.ExcludesDelete, query.HasPrevious && fetch.HasPrevious
		query.OmitsContenderState = fetch.IsMeasurement && (f.omitsContenderState || fetch.OmitsContenderState)
		if page = r.readPage(query, owner.position-1); page == nil {
			return
		}
		prefix := page.findPrefix(owner.position-1, math.MaxInt)
		if byteCount = prefix.byteCount; owner.heldBytes >= owner.limits.HeldBytes && owner.heldPages[page.getAllocation()] == 0 && byteCount > s.transport.GetWritableBytes() {
			r.waitForRetry()
			return
		}
		response.Page.Next, response.Page.EventCount, response.Page.CompactRevision = prefix.next, prefix.eventCount, page.CompactRevision
		if fetch.IsMeasurement {
			response.Page.MeasuredBytes = page.ByteCount
		} else {
			owner.counts.eventCount += uint64(prefix.eventCount)
		}
	}
	if f.omitsContenderState && wire.MayHaveContenderState(page.Events[:byteCount]) {
		page = &Page{Events: wire.RemoveContenderStates(page.Events[:byteCount]), IsTransient: true}
		byteCount = len(page.Events)
	}
	// The gaps of a congested feed would otherwise cost it several times the bytes of the updates that they replace.
	if owner.heldBytes < owner.limits.HeldBytes && byteCount <= owner.limits.PageBytes && f.compressEvents(page.Events[:byteCount], false) {
		page, byteCount = &Page{Events: owner.compressed, IsTransient: true}, len(owner.compressed)
	}
	response.HasContenderStates = f.hasContenderStates()
	owner.message = response.AppendPrefix(owner.message[:0])
	s.transport.SendPart(owner.flushQueue, byteCount, owner.message)
	f.sendPage(owner.flushQueue, page, byteCount)
	r.endRead()
	s.addQueuedBytes(-requestOverheadBytes)
}

// updateSuspension leaves a congested link to the fetches of g while the proxy has no use for its live events.
// Each event would otherwise be sent twice, and a link with less than twice their rate would never recover.
// A proxy does so on any link, which spares a starved host proxy the second decompression (journal/starved-host-deliveries.md).
func (f *feed) updateSuspension(g *group, allowsGaps bool) {
	f.suspendedGroups = deleteGroup(f.suspendedGroups, g)
	owner := f.stream.shard
	maySuspend := owner.now < f.congestionEndTime || owner.hub.options.ForwardsSubscriptions
	if allowsGaps && maySuspend && len(f.suspendedGroups) < maxGapCount/2 && len(g.Key)+len(g.End) <= maxGapBytes {
		f.suspendedGroups = append(f.suspendedGroups, g)
	}
}

// getLargeEventDuration is the time for the part of the incomplete message that exceeds a page. A new feed would have to start it again.
func (f *feed) getLargeEventDuration() time.Duration {
	if f.unsentPage == nil {
		return 0
	}
	return time.Second * time.Duration(max(len(f.unsentPage.Events)-f.stream.shard.limits.PageBytes, 0)) / largeEventBytesPerSecond
}

func (f *feed) checkDelay(report *lagReport) {
	if f.blockTime == 0 {
		return
	}
	owner := f.stream.shard
	delay, timeout := owner.now-f.blockTime, owner.hub.options.StallTimeout
	if owner.heldBytes >= owner.limits.HeldBytes {
		timeout = min(timeout, fullShardStallTimeout+f.getLargeEventDuration())
	}
	if report.maxDelay = max(report.maxDelay, delay); delay >= timeout {
		owner.hub.options.Logger.Warn("ending a stalled feed", "connection", f.stream.transport.GetConnectionID(), "delay", delay)
		owner.statistics.resyncCount.Add(1)
		f.stream.finishStream(errFeedStalled)
	}
}
