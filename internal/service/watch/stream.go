package watch

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// maxQueuedRequestBytes of unanswered requests withhold a stream's flow-control credit.
	maxQueuedRequestBytes = 256 << 10
	// requestOverheadBytes is charged per request in addition to its encoded size.
	requestOverheadBytes = 256
	// requestCost is the share of Limits.QuantumCost for preparing one request, and for answering it.
	requestCost = 4
	// forwardedRequestCost replaces it for the feeds of a proxy. With more, a saturated proxy serves subscriptions more
	// slowly than the commands that cause them, and each late one needs a fetch (journal/coordination-throughput.md).
	forwardedRequestCost = 1
	// InvalidWatchID addresses a refusal, or a progress response for all watches.
	InvalidWatchID = -1
)

// stream is a Watch call or a feed. Except for its rpc.Receiver methods, it belongs to its shard's quanta.
type stream struct {
	transport rpc.ServerStream
	// backlog is nil unless the stream reads pages.
	backlog *backlog
	shard   *shard
	// isClosed is the last of the fields that a delivery reads, which prefetchWatchers loads.
	isClosed bool
	// Exactly one of session and feed is set.
	session Session
	feed    *feed
	// lateGrant is nil, or that of a late watch until its resumption. A proxy's upstream accepts an expired token only while it has a grant.
	lateGrant Grant

	// watchers is empty on a feed. watcherIndexes is nil, or maps their IDs to their indexes.
	watchers       []*watcher
	watcherIndexes map[int64]int
	spareWatchers  []watcher
	nextWatchID    int64
	// futureWatcher is nil, or a watcher whose start revision delays the answer to a progress request.
	futureWatcher *watcher
	// requests are answered in order, because clients match created responses by order.
	requests    queue[*request]
	queuedBytes int
	// blockedBytes is queuedBytes if the stream accepted no response in the last answerRequests, and otherwise 0.
	blockedBytes int
	// startedCount requests have passed prepareRequest.
	startedCount int
	// shardIndex is the index in shard.streams.
	shardIndex int32

	// creationCount counts the create requests since the last reservation, for which the stream waits while isRateLimited is set.
	creationCount uint8
	isRateLimited bool

	isPaused bool
	// isWaiting and isDeferred report whether the stream is in progressState.waitingStreams and deferredStreams.
	isWaiting, isDeferred bool
	// isDelayTracked reports whether it is in delayState.delayedStreams.
	isDelayTracked  bool
	hasLateWatchers bool
	needsProgress   bool
	isHandingOver   bool
	wasAuthorized   bool
	// isGRPCProxy is the result of isGRPCProxyRequest for the last answered create request.
	isGRPCProxy bool
}

// AcceptWatchStream is the rpc.StreamHandler of the Watch method.
func (h *Hub) AcceptWatchStream(flushQueue *rpc.FlushQueue, transport rpc.ServerStream) rpc.Receiver {
	return h.addStream(flushQueue, &stream{transport: transport, session: h.backend.OpenSession(transport)})
}

func (h *Hub) addStream(flushQueue *rpc.FlushQueue, s *stream) *stream {
	s.shard = h.findShard(h.options.Scheduler.GetExecutor(flushQueue), s.transport.GetMetadata(LowLatencyMetadataKey) != "true")
	if s.feed != nil {
		s.shard = h.reserveFeedShard(s.shard)
	}
	s.postTask(flushQueue, func() {
		s.joinShard()
		s.checkAvailability()
		s.scheduleIdentification()
	})
	return s
}

func (s *stream) joinShard() {
	owner := s.shard
	if owner.reader == nil {
		owner.openReader()
	}
	s.shardIndex, owner.streams = int32(len(owner.streams)), append(owner.streams, s)
	owner.statistics.streamCount.Add(1)
}

// leaveShard moves the shard's last stream to the index of s.
func (s *stream) leaveShard() {
	owner := s.shard
	lastIndex := len(owner.streams) - 1
	moved := owner.streams[lastIndex]
	owner.streams[s.shardIndex], moved.shardIndex = moved, s.shardIndex
	owner.streams[lastIndex] = nil
	owner.streams = owner.streams[:lastIndex]
	if owner.statistics.streamCount.Add(-1); s.feed != nil {
		owner.feedCount.Add(-1)
	}
}

// postTask runs task in a quantum, unless the stream has ended by then.
func (s *stream) postTask(flushQueue *rpc.FlushQueue, task func()) {
	s.shard.postTask(flushQueue, func() {
		if !s.isClosed {
			task()
		}
	})
}

func (s *stream) HandleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	if s.feed != nil {
		s.feed.handleMessage(flushQueue, message)
		return
	}
	s.postRequest(flushQueue, &request{message: bytes.Clone(message)}, len(message), nil)
}

// postRequest enqueues r, or ends the stream if err is not nil.
func (s *stream) postRequest(flushQueue *rpc.FlushQueue, r *request, encodedBytes int, err error) {
	s.postTask(flushQueue, func() {
		if err != nil {
			s.finishStream(err)
			return
		}
		r.size = encodedBytes + requestOverheadBytes
		s.addQueuedBytes(r.size)
		s.requests.pushBack(r)
		s.answerRequests()
		s.shard.limitQueuedRequests()
	})
}

// HandleHalfClose keeps the watches, as etcd does.
func (s *stream) HandleHalfClose(*rpc.FlushQueue) {}

func (s *stream) HandleWritable(flushQueue *rpc.FlushQueue) { s.postTask(flushQueue, s.resumeStream) }

func (s *stream) HandleClose(flushQueue *rpc.FlushQueue, _ error) {
	s.postTask(flushQueue, s.removeStream)
}

func (s *stream) resumeStream() {
	if s.feed != nil {
		s.feed.scheduleFlush()
	}
	s.answerRequests()
	s.scheduleBacklog()
}

// getWritableBytes returns 0 if no response may start now. resumeStream follows once one may.
func (s *stream) getWritableBytes() int {
	if s.getTransfer() != nil {
		return 0
	}
	return s.transport.GetWritableBytes()
}

// finishStream ends the call with err, after the responses that were already sent.
func (s *stream) finishStream(err error) {
	s.transport.Finish(s.shard.flushQueue, err)
	s.removeStream()
}

// removeStream may call leaveShard.
func (s *stream) removeStream() {
	if s.isClosed {
		return
	}
	owner := s.shard
	for _, r := range s.requests {
		r.releaseGrant(owner.flushQueue)
	}
	s.replaceLateGrant(nil)
	delete(owner.unidentifiedStreams, s)
	s.isClosed, s.requests, s.startedCount = true, nil, 0
	s.addQueuedBytes(-s.queuedBytes)
	s.recordBlockedBytes()
	if t := s.getTransfer(); t != nil {
		owner.releaseTransferPage(t.page)
	}
	closed := closedStream{stream: s}
	if s.feed != nil {
		s.feed.dropEvents()
		owner.releasePage(s.feed.unsentPage)
		closed.subscriptionIDs = slices.Sorted(maps.Keys(s.feed.subscriptions))
	}
	owner.removeWatches(closed)
}

// closedStream is a stream whose watches are being removed. subscriptionIDs are the remaining ones of a feed.
type closedStream struct {
	*stream
	subscriptionIDs []int64
}

// removeWatches removes a few watches of closed. It queues the rest, so that all closed streams share the cost of one quantum.
func (s *shard) removeWatches(closed closedStream) {
	const stepsPerQuantum = 32
	for remainingCount := 1 + s.limits.QuantumCost/stepsPerQuantum; len(closed.subscriptionIDs)+len(closed.watchers) > 0; remainingCount-- {
		switch s.remainingCost--; {
		case remainingCount == 0:
			s.closedStreams.pushBack(closed)
			return
		case closed.feed != nil:
			closed.feed.removeSubscription(closed.subscriptionIDs[0])
			closed.subscriptionIDs = closed.subscriptionIDs[1:]
		default:
			closed.watchers[len(closed.watchers)-1].removeWatcher()
		}
	}
	closed.leaveShard()
}

func (r *request) releaseGrant(flushQueue *rpc.FlushQueue) {
	if r.approval.Grant != nil {
		r.approval.Grant.ReleaseGrant(flushQueue)
	}
}

func (s *stream) replaceLateGrant(grant Grant) {
	if s.lateGrant != nil {
		s.lateGrant.ReleaseGrant(s.shard.flushQueue)
	}
	s.lateGrant = grant
}

// prepareRequest starts the asynchronous part of r.
func (s *stream) prepareRequest(r *request) {
	owner := s.shard
	switch {
	case r.kind == createRequest && r.approval.Err == nil, r.kind == identifyRequest:
		if r.session = s.session; s.feed != nil {
			r.session = s.feed.findSession(r)
		}
		r.session.RequestGrant(owner.flushQueue, r.selector, r.needsBarrier, func(flushQueue *rpc.FlushQueue, approval Approval) {
			owner.postTask(flushQueue, func() { s.receiveApproval(r, approval) })
		})
	case r.kind == progressRequest:
		owner.hub.backend.RefreshRevision(owner.flushQueue, func(flushQueue *rpc.FlushQueue) {
			s.postTask(flushQueue, func() {
				s.requireCurrentRevision(r)
				s.answerRequests()
			})
		})
	case r.kind == cancelRequest && s.feed == nil:
		// The client receives every event that was committed before it canceled, if it was keeping up.
		s.requireCurrentRevision(r)
	default:
		r.isPrepared = true
	}
}

func (s *stream) requireCurrentRevision(r *request) {
	revision, _ := s.shard.reader.GetRevisions()
	r.isPrepared, r.minPosition = true, revision+1
}

func (s *stream) receiveApproval(r *request, approval Approval) {
	if !s.isClosed {
		// The approval may come from a cluster that has replaced the reader's.
		s.shard.checkPermissions()
	}
	r.isPrepared, r.approval, r.minPosition = true, approval, approval.FirstScanRevision
	if s.isClosed {
		r.releaseGrant(s.shard.flushQueue)
		return
	}
	if s.omitsFirstPrevious(r) {
		r.minPosition = max(r.minPosition, r.startRevision+1)
	}
	if r.minPosition > s.shard.position && r.checkAccess() != nil {
		// The shard may never reach a revision of a former cluster.
		r.minPosition = 0
	}
	s.answerRequests()
}

// omitsFirstPrevious reports whether r starts at the compaction revision. The values that its events replaced are older
// than the compaction, so etcd omits them, and Kubernetes' storage tests expect that. An open watch never loses them.
func (s *stream) omitsFirstPrevious(r *request) bool {
	return r.selector.HasPrevious && r.startRevision != 0 && r.startRevision == r.approval.CompactRevision
}

func (s *stream) getRequestCost() int {
	if s.feed != nil && s.shard.hub.options.ForwardsSubscriptions {
		return forwardedRequestCost
	}
	return requestCost
}

// prepareRequests is subject to the quantum's cost, so that a poller reads a burst of requests quickly and then serves its other sockets.
func (s *stream) prepareRequests() {
	for ; s.startedCount < len(s.requests); s.startedCount++ {
		if s.shard.remainingCost <= 0 {
			s.waitForQuantum()
			return
		}
		s.shard.remainingCost -= s.getRequestCost()
		r := s.requests[s.startedCount]
		if err := r.decodeMessage(); err != nil {
			s.finishStream(err)
			return
		}
		if r.kind == createRequest && !s.admitCreation() {
			return
		}
		s.prepareRequest(r)
	}
}

func (s *stream) answerRequests() {
	s.prepareRequests()
	for len(s.requests) > 0 && s.requests[0].isPrepared && (s.feed == nil || s.feed.isLive()) && s.getWritableBytes() > 0 {
		if s.requests[0].minPosition > s.shard.position {
			s.shard.nextRoundTime = 0
			s.waitForRound()
			break
		}
		if s.shard.remainingCost <= 0 {
			s.waitForQuantum()
			break
		}
		s.shard.remainingCost -= s.getRequestCost()
		r := s.requests.popFront()
		s.startedCount--
		s.addQueuedBytes(-r.size)
		switch {
		case s.feed != nil:
			s.feed.answerRequest(r)
		case r.kind == createRequest:
			s.answerCreate(r)
		case r.kind == identifyRequest:
			_ = r.checkAccess()
			r.releaseGrant(s.shard.flushQueue)
		case r.kind == cancelRequest:
			s.answerCancel(r.id)
		case r.kind == progressRequest:
			s.needsProgress = true
			s.answerProgress()
		}
	}
	s.answerProgress()
	s.recordBlockedBytes()
	if shouldPause := s.queuedBytes-s.getFetchBytes() > maxQueuedRequestBytes; shouldPause != s.isPaused && !s.isClosed {
		s.isPaused = shouldPause
		s.transport.SetReceivePaused(s.shard.flushQueue, shouldPause)
	}
}

// checkAccess returns the error of a prepared create request.
func (r *request) checkAccess() error {
	if r.approval.Err != nil {
		return r.approval.Err
	}
	return r.approval.Grant.CheckAccess(&r.selector)
}

func (s *stream) answerCreate(r *request) {
	s.isGRPCProxy = s.isGRPCProxyRequest(r)
	s.replaceLateGrant(nil)
	err := r.checkAccess()
	if err == nil && r.startRevision >= endedWatchRevision && s.isGRPCProxy {
		err = errResumedEndedWatch
	}
	if _, isTaken := s.findWatcher(r.id); err == nil && r.id != 0 && isTaken {
		err = errDuplicateWatchID
	}
	if err == nil {
		err = s.shard.hub.limiter.acquireWatches(s, getWatchWeight(&r.selector, ""))
	}
	if err == nil {
		s.addWatcher(r)
		return
	}
	r.releaseGrant(s.shard.flushQueue)
	revision, _ := s.shard.reader.GetRevisions()
	revision = max(revision, r.approval.Revision)
	switch _, isRefusal := errors.AsType[RefusalError](err); {
	case !isRefusal:
		s.finishStream(err)
	case s.wasAuthorized && isCredentialRefusal(err):
		// A stream's metadata cannot change, so the client must open another one with a new token.
		s.finishStream(ErrPermissionsChanged)
	case s.isGRPCProxy:
		s.refuseAsCompacted(r, revision, err)
	default:
		s.sendControl(revision, wire.WatchResponse{WatchID: InvalidWatchID, IsCreated: true, IsCanceled: true, CancelReason: err.Error()})
	}
}

func (s *stream) allocateWatchID() (watchID int64) {
	for isTaken := true; isTaken; s.nextWatchID++ {
		watchID = s.nextWatchID
		_, isTaken = s.findWatcher(watchID)
	}
	return watchID
}

func (s *stream) addWatcher(r *request) {
	owner, w := s.shard, s.newWatcher(r)
	revision, _ := owner.reader.GetRevisions()
	revision = max(revision, r.approval.Revision)
	w.grant, w.id, w.nextRevision = r.approval.Grant, r.id, r.startRevision
	w.allowsFragments, w.needsNotices, w.hasFutureStart = r.allowsFragments, r.needsNotices, r.startRevision > revision+1
	if w.nextRevision == 0 {
		w.nextRevision = revision + 1
	}
	if r.id == 0 {
		w.id = s.allocateWatchID()
	}
	s.insertWatcher(w)
	s.wasAuthorized = true
	// npm's etcd3 resumes after this header too, where the current revision would skip or repeat events.
	revision = w.nextRevision - 1
	s.sendControl(revision, wire.WatchResponse{WatchID: w.id, IsCreated: true})
	if w.nextRevision >= owner.position || w.isKeyUnchanged() {
		w.joinLiveWatchers()
	} else {
		w.startCatchUp(owner.now)
		w.catchUp.omitsPrevious = s.omitsFirstPrevious(r)
	}
	if w.nextRevision < r.approval.CompactRevision {
		owner.statistics.compactedCount.Add(1)
		w.cutOffWatcher(r.approval.CompactRevision, CompactedReason)
	}
}

// isKeyUnchanged reports whether w has a single key without an event from w.nextRevision until the shard's position.
// That is usual for a lock's waiter, which then needs no catch-up.
func (w *watcher) isKeyUnchanged() bool {
	if w.group.End != "" {
		return false
	}
	owner := w.stream.shard
	owner.remainingCost--
	revision := owner.reader.FindUnchangedRevision(w.group.Key, owner.position-1)
	return revision != 0 && revision <= w.nextRevision
}

func (s *stream) answerCancel(watchID int64) {
	index, isFound := s.findWatcher(watchID)
	if !isFound {
		return
	}
	w := s.watchers[index]
	w.sendPendingEvents()
	s.sendControl(w.getCursor()-1, wire.WatchResponse{WatchID: watchID, IsCanceled: true})
	w.removeWatcher()
}

// sendControl sends a response without events, at revision.
func (s *stream) sendControl(revision int64, response wire.WatchResponse) {
	s.sendResponse(s.shard.flushQueue, revision, &response, nil, 0)
}

// sendResponse sends response with events, and leaves it incomplete if followingBytes is not 0.
func (s *stream) sendResponse(flushQueue *rpc.FlushQueue, revision int64, response *wire.WatchResponse, events []byte, followingBytes int) {
	if s.isClosed {
		return
	}
	owner := s.shard
	header := owner.header
	if header.Revision = revision; header != owner.encodedHeader || owner.headerBytes == 0 {
		owner.parts[0] = wire.AppendHeader(owner.parts[0][:0], header)
		owner.encodedHeader, owner.headerBytes = header, len(owner.parts[0])
	}
	owner.parts[0], owner.parts[1] = response.AppendWatchFields(owner.parts[0][:owner.headerBytes]), events
	s.transport.SendPart(flushQueue, followingBytes, owner.parts[:]...)
	owner.parts[1] = nil
	owner.remainingCost -= 1 + len(events)/bytesPerCostUnit
	owner.counts.responseCount++
}

// sendParts continues a message with as much of data as the transport accepts, and returns that byte count.
func (s *stream) sendParts(flushQueue *rpc.FlushQueue, data []byte, followingBytes int) (sentBytes int) {
	for sentBytes < len(data) {
		part := data[sentBytes:]
		if part = part[:min(len(part), s.transport.GetWritableBytes())]; len(part) == 0 {
			break
		}
		sentBytes += len(part)
		s.shard.parts[1] = part
		s.transport.SendPart(flushQueue, len(data)-sentBytes+followingBytes, s.shard.parts[1:]...)
	}
	s.shard.parts[1] = nil
	s.shard.remainingCost -= 1 + sentBytes/bytesPerCostUnit
	return sentBytes
}
