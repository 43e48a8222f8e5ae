package watch

import (
	"time"

	"quorate/internal/kv"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// maxLoadsPerStream and maxLoadsPerFeed keep one client from filling a proxy's queue of fetches.
	maxLoadsPerStream = 32
	maxLoadsPerFeed   = 256
	// retryInterval is the delay before a page that was not readable is requested again.
	retryInterval = 2 * time.Millisecond
	// A response of several revisions may have heldResponseFactor times the bytes that its stream accepts at once.
	heldResponseFactor = 4
	// pageReadCost is the fixed part of a page's cost.
	pageReadCost = 4
)

// catchUpState is the part of a shard that serves lagging watchers and the fetches of feeds.
type catchUpState struct {
	// readyBacklogs are served round-robin, one page each. They may include empty ones, whose stream may have left the shard.
	readyBacklogs queue[*backlog]
	// sortedCount elements of readyBacklogs remain from the last sortBacklogs.
	sortedCount int
	// retriedReads are repeated at retryTime.
	retriedReads []*pageRead
	retryTime    time.Duration
	delayState
}

// backlog holds the page reads of one stream.
type backlog struct {
	stream *stream
	// queuedReads and loadedReads may include ended reads.
	queuedReads, loadedReads queue[*pageRead]
	// readCount counts the reads that have not ended, and waitCount those that are loading or wait for a retry.
	readCount, waitCount int
	// shares has the reads of waitCount as its active loads.
	shares LoadShares[*pageRead]
	// transfer, if not nil, excludes all other responses.
	transfer *transfer
	// isReady reports whether the backlog is in catchUpState.readyBacklogs.
	isReady bool
}

// pageRead is the catch-up of one watcher, or one fetch of a feed. It implements PageWaiter.
type pageRead struct {
	stream *stream
	// Exactly one of watcher and fetch is set.
	watcher *watcher
	fetch   *wire.FeedRequest
	// page is the loaded result of the last query, or its unsent suffix. It is dropped if the stream cannot take it at once.
	page *Page
	// A watcher that starts at an old revision is late only from startTime: its creation, or when it
	// reached its lowest lag, of startLag revisions. startTime is 0 for a watcher that has been live.
	startTime time.Duration
	startLag  int64

	// waitRevision is the result of getStartRevision while isWaiting.
	waitRevision int64

	isWaiting, hasEnded, isBulk bool
	// omitsPrevious applies to the watcher's start revision only.
	omitsPrevious bool
	// isLate marks a watcher that is cut off when the stream's transfer has ended.
	isLate bool
}

func (w *watcher) startCatchUp(startTime time.Duration) {
	w.catchUp = &pageRead{stream: w.stream, watcher: w, startTime: startTime, startLag: w.stream.shard.position - w.nextRevision}
	w.catchUp.startRead()
}

func (r *pageRead) startRead() {
	s := r.stream
	if s.backlog == nil {
		s.backlog = &backlog{stream: s}
		s.trackDelay()
	}
	s.backlog.readCount++
	s.backlog.queuedReads.pushBack(r)
	s.scheduleBacklog()
}

func (r *pageRead) endRead() {
	s := r.stream
	if r.isWaiting {
		r.stopWaiting()
		s.scheduleBacklog()
	}
	r.hasEnded, r.page = true, nil
	if s.backlog.readCount--; s.backlog.readCount > 0 {
		return
	}
	if s.backlog = nil; !s.continueHandover() && s.needsProgress {
		s.postTask(s.shard.flushQueue, s.answerProgress)
	}
}

func (s *stream) scheduleBacklog() {
	if s.backlog != nil && !s.backlog.isReady {
		s.backlog.isReady = true
		s.shard.readyBacklogs.pushBack(s.backlog)
	}
}

// ReceivePage implements PageWaiter.
func (r *pageRead) ReceivePage(flushQueue *rpc.FlushQueue, page *Page) {
	r.stream.postTask(flushQueue, func() { r.resumeRead(page) })
}

// HasLiveWatchers implements PageWaiter.
func (r *pageRead) HasLiveWatchers() bool {
	return r.stream.shard.feedCount.Load() > 0 || len(r.watcher.group.liveWatchers) > 0
}

// resumeRead ends the wait of r. A nil page repeats the query.
func (r *pageRead) resumeRead(page *Page) {
	if r.hasEnded || r.stream.isClosed {
		return
	}
	b := r.stream.backlog
	r.stopWaiting()
	switch r.page = page; {
	case b.transfer != nil && b.transfer.read == r:
	case page == nil:
		// Reads that wait for a large deletion would otherwise keep all loads of the stream.
		b.queuedReads.pushBack(r)
	default:
		b.loadedReads.pushBack(r)
	}
	r.stream.scheduleBacklog()
}

// readPage returns nil if r must wait for resumeRead. The page may extend beyond toRevision.
func (r *pageRead) readPage(query PageQuery, toRevision int64) *Page {
	owner, page, isLoading := r.stream.shard, r.page, false
	if r.page = nil; page == nil && query.From.Revision <= toRevision {
		page, isLoading = owner.reader.ReadPage(owner.flushQueue, query, toRevision, r)
	}
	if owner.remainingCost -= pageReadCost; page != nil {
		owner.remainingCost -= page.Cost / eventsPerCostUnit
		if page.IsTransient {
			owner.remainingCost -= len(page.Events) / bytesPerCostUnit
		}
		return page
	}
	if isLoading {
		r.startWaiting()
	} else {
		r.waitForRetry()
	}
	return nil
}

func (r *pageRead) startWaiting() {
	b := r.stream.backlog
	r.isWaiting, r.waitRevision = true, r.getStartRevision()
	b.waitCount++
	b.shares.StartLoad(r.waitRevision)
}

func (r *pageRead) stopWaiting() {
	b := r.stream.backlog
	r.isWaiting = false
	b.waitCount--
	b.queuedReads = append(b.queuedReads, b.shares.EndLoad(r.waitRevision)...)
}

func (r *pageRead) getStartRevision() int64 {
	if r.fetch != nil {
		return r.fetch.From.Revision
	}
	return r.watcher.nextRevision
}

func (r *pageRead) waitForRetry() {
	owner := r.stream.shard
	r.startWaiting()
	if owner.retriedReads = append(owner.retriedReads, r); owner.retryTime == 0 {
		owner.retryTime = owner.now + retryInterval
	}
}

func (s *shard) advanceLaggingStreams() {
	if s.retryTime != 0 && s.now >= s.retryTime {
		for _, r := range s.retriedReads {
			r.resumeRead(nil)
		}
		s.retriedReads, s.retryTime = nil, 0
	}
	serveQueue(s, &s.readyBacklogs, func(ready *backlog) {
		if s.sortedCount--; s.sortedCount <= 0 {
			defer s.sortBacklogs()
		}
		if ready.readCount == 0 || ready.stream.isClosed {
			return
		}
		if ready.isReady = false; ready.stream.advanceBacklog() {
			ready.stream.scheduleBacklog()
		} else {
			ready.dropLoadedPages()
		}
	})
}

func (b *backlog) dropLoadedPages() {
	for _, r := range b.loadedReads {
		r.page = nil
		b.queuedReads.pushBack(r)
	}
	b.loadedReads = nil
}

// advanceBacklog handles at most one page. It returns false if the stream must wait for its transport or for a page.
func (s *stream) advanceBacklog() bool {
	b, maxLoadCount := s.backlog, maxLoadsPerStream
	if b.transfer != nil {
		return b.transfer.advanceTransfer()
	}
	if s.continueHandover() {
		return false
	}
	if s.feed != nil {
		if maxLoadCount = maxLoadsPerFeed; !s.feed.flushFeed() {
			return false
		}
	}
	writableBytes := s.transport.GetWritableBytes()
	var r *pageRead
	switch {
	case writableBytes == 0:
		return false
	case len(b.loadedReads) > 0:
		r = b.loadedReads.popFront()
	case len(b.queuedReads) > 0 && b.shares.HasCapacity(maxLoadCount-b.waitCount, maxLoadCount):
		if r = b.queuedReads.popFront(); !r.hasEnded && b.shares.HoldLoad(r.getStartRevision(), r, maxLoadCount-b.waitCount) {
			return true
		}
	default:
		return false
	}
	switch {
	case r.hasEnded:
	case r.fetch != nil:
		s.feed.answerFetch(r)
	default:
		r.deliverPage(writableBytes)
	}
	return true
}

// deliverPage sends responses from one page for as long as the stream accepts them. The cache may evict the page before the stream's next turn.
func (r *pageRead) deliverPage(writableBytes int) {
	for r.advanceWatcher(writableBytes); r.page != nil; r.advanceWatcher(writableBytes) {
		if writableBytes = r.stream.getWritableBytes(); writableBytes == 0 || r.stream.isClosed {
			r.page = nil
			r.stream.backlog.queuedReads.pushBack(r)
			return
		}
	}
}

// buildQuery returns the watcher's query at a position, and the last revision that it may deliver.
func (r *pageRead) buildQuery(from kv.Position) (query PageQuery, toRevision int64) {
	query, toRevision = PageQuery{Selector: r.watcher.group.Selector, From: from, IsBulk: r.isBulk}, r.stream.shard.position-1
	if r.omitsPrevious {
		query.HasPrevious, toRevision = false, r.watcher.nextRevision
	}
	return query, toRevision
}

// advanceWatcher sends the whole revisions of one page that fit in writableBytes, or starts a transfer.
// If it leaves the rest of the page in r.page, it does not queue r.
func (r *pageRead) advanceWatcher(writableBytes int) {
	s, w := r.stream, r.watcher
	if w.nextRevision >= s.shard.position {
		r.completeStep(w.nextRevision)
		return
	}
	query, toRevision := r.buildQuery(kv.Position{Revision: w.nextRevision})
	page := r.readPage(query, toRevision)
	switch {
	case page == nil:
	case page.CompactRevision != 0:
		s.shard.statistics.compactedCount.Add(1)
		w.cutOffWatcher(page.CompactRevision, CompactedReason)
	case page.Next.EventIndex > 0 && !r.isBulk:
		r.isBulk = true
		s.backlog.queuedReads.pushBack(r)
	case page.Next.EventIndex > 0:
		r.startTransfer(query.From, eventPrefix{next: query.From})
	default:
		r.isBulk = r.isBulk || len(page.Events) >= s.shard.limits.PageBytes/smallPageDivisor/2
		maxBytes := max(writableBytes, s.shard.limits.OverrunBytes)
		responseBytes := maxBytes
		if s.shard.canHoldPage(page) {
			// No compaction can truncate a response whose page is held.
			responseBytes *= heldResponseFactor
		}
		prefix := page.findPrefix(toRevision, responseBytes)
		if !page.IsTransient && prefix.byteCount < len(page.Events) && prefix.next.Revision <= toRevision {
			r.page = page.GetSuffix(prefix.next.Revision)
		}
		if prefix.byteCount > maxBytes {
			started := r.startTransfer(query.From, prefix)
			started.isMeasured = true
			page, started.response.byteCount = started.convertPage(page, prefix)
			if s.backlog.transfer.sendPage(page); s.getTransfer() != nil {
				r.page = nil
			}
			return
		}
		if prefix.eventCount > 0 {
			r.sendEvents(prefix, page.Events[:prefix.byteCount])
		}
		r.completeStep(prefix.next.Revision)
	}
}

// sendEvents starts the response that prefix describes, with the first bytes of its events.
func (r *pageRead) sendEvents(prefix eventPrefix, events []byte) {
	s := r.stream
	// Clients resume after the header revision, so it passes no undelivered event. A fragment has the revision of its
	// events, because etcd's Go client keeps the header of the first one.
	revision := prefix.next.Revision - 1
	if prefix.next.EventIndex > 0 {
		revision++
	}
	s.sendResponse(s.shard.flushQueue, revision, &wire.WatchResponse{WatchID: r.watcher.id, IsFragment: prefix.next.EventIndex > 0}, events, prefix.byteCount-len(events))
	s.shard.counts.eventCount += uint64(prefix.eventCount)
	r.watcher.hasRecentEvents = true
}

// completeStep moves the watcher's cursor, and makes the watcher live or queues its next read.
func (r *pageRead) completeStep(nextRevision int64) {
	w := r.watcher
	if w.nextRevision, r.omitsPrevious = nextRevision, false; nextRevision < r.stream.shard.position || r.isLate {
		if r.page == nil {
			r.stream.backlog.queuedReads.pushBack(r)
		}
		return
	}
	r.endRead()
	w.joinLiveWatchers()
}
