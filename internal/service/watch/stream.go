package watch

import (
	"errors"
	"math"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

const (
	// maxQueuedRequestBytes of unanswered requests withhold a stream's flow-control credit.
	maxQueuedRequestBytes = 1 << 20
	// requestOverheadBytes is charged per request in addition to its encoded size.
	requestOverheadBytes = 256
	// InvalidWatchID addresses a refusal, or a progress response for all watches.
	InvalidWatchID = -1
)

// stream is one Watch call. Except for its Receiver methods and queuedBytes, it belongs to the Hub's goroutine.
type stream struct {
	hub                *Hub
	transport          rpc.ServerStream
	session            Session
	feedMode           feedMode
	isLatencySensitive bool

	watchers    map[int64]*watcher
	nextWatchID int64
	// requests are answered in order, because clients match created responses by order.
	requests    []*queuedRequest
	queuedBytes atomic.Int64
	isPaused    bool
	isClosed    bool
	// blockedWatchers are in no group and wait for HandleWritable, since blockTime.
	blockedWatchers map[*watcher]struct{}
	blockTime       time.Duration
}

type queuedRequest struct {
	message etcdserverpb.WatchRequest
	size    int64
	isReady bool
	err     error
}

// AcceptStream is the rpc.StreamHandler of the Watch method.
func (h *Hub) AcceptStream(batch *rpc.Batch, transport rpc.ServerStream) rpc.Receiver {
	s := &stream{hub: h, transport: transport, watchers: map[int64]*watcher{}}
	switch transport.GetMetadata(wire.FeedMetadataKey) {
	case wire.FeedPlain:
		s.feedMode = feedPlain
	case wire.FeedCompressed:
		s.feedMode = feedCompressed
	}
	s.isLatencySensitive = transport.GetMetadata(LowLatencyMetadataKey) == "true"
	var err error
	if s.session, err = h.backend.OpenSession(transport); err == nil && !h.Post(func() { h.addStream(s) }) {
		err = rpctypes.ErrGRPCStopped
	}
	if err != nil {
		s.isClosed = true
		transport.Finish(batch, err)
	}
	return s
}

func (s *stream) HandleMessage(batch *rpc.Batch, message []byte) {
	request := &queuedRequest{size: int64(len(message)) + requestOverheadBytes}
	if err := proto.Unmarshal(message, &request.message); err != nil {
		s.transport.Finish(batch, status.Errorf(codes.Internal, "decode WatchRequest: %v", err))
		return
	}
	s.queuedBytes.Add(request.size)
	s.hub.Post(func() { s.hub.enqueueRequest(s, request) })
}

// HandleHalfClose keeps the watches, as etcd does.
func (s *stream) HandleHalfClose(*rpc.Batch) {}

func (s *stream) HandleWritable(*rpc.Batch) {
	s.hub.Post(func() { s.hub.resumeStream(s) })
}

func (s *stream) HandleClose(*rpc.Batch, error) {
	s.hub.Post(func() { s.hub.removeStream(s) })
}

func (s *stream) isBlocked(w *watcher) bool {
	_, isBlocked := s.blockedWatchers[w]
	return isBlocked
}

func (s *stream) blockWatcher(w *watcher) {
	if len(s.blockedWatchers) == 0 {
		s.blockedWatchers, s.blockTime = map[*watcher]struct{}{}, s.hub.now
		s.hub.blockedStreams[s] = struct{}{}
	}
	s.blockedWatchers[w] = struct{}{}
}

// checkWritable flushes before it returns false, because the connection may be full of the Hub's own unflushed responses.
func (h *Hub) checkWritable(s *stream) bool {
	if s.transport.IsWritable() {
		return true
	}
	h.writer.flushBatches(math.MaxInt64)
	return s.transport.IsWritable()
}

func (h *Hub) addStream(s *stream) {
	h.streams[s] = struct{}{}
	h.statistics.streamCount.Add(1)
	if s.isLatencySensitive {
		h.lowLatencyStreamCount++
	}
}

func (h *Hub) resumeStream(s *stream) {
	for w := range s.blockedWatchers {
		h.attachWatcher(w)
	}
	s.blockedWatchers = nil
	delete(h.blockedStreams, s)
	h.answerRequests(s)
}

// finishStream ends the call with err, after the responses that were already sent.
func (h *Hub) finishStream(s *stream, err error) {
	s.transport.Finish(h.writer.getBatch(h.now, 0, false), err)
	h.removeStream(s)
}

func (h *Hub) removeStream(s *stream) {
	if s.isClosed {
		return
	}
	s.isClosed, s.requests = true, nil
	for _, w := range s.watchers {
		h.removeWatcher(w)
	}
	delete(h.streams, s)
	delete(h.blockedStreams, s)
	delete(h.progressStreams, s)
	h.statistics.streamCount.Add(-1)
	if s.isLatencySensitive {
		h.lowLatencyStreamCount--
	}
	s.session.Close()
}

func (h *Hub) enqueueRequest(s *stream, request *queuedRequest) {
	if s.isClosed {
		return
	}
	s.requests = append(s.requests, request)
	create := request.message.GetCreateRequest()
	if create != nil {
		request.err = normalizeRequest(create)
	}
	if request.isReady = create == nil || request.err != nil; !request.isReady {
		s.session.Prepare(create, func(err error) {
			h.Post(func() {
				request.isReady, request.err = true, err
				h.answerRequests(s)
			})
		})
	}
	h.answerRequests(s)
}

func (h *Hub) answerRequests(s *stream) {
	for len(s.requests) > 0 && s.requests[0].isReady && h.checkWritable(s) {
		request := s.requests[0]
		s.requests[0] = nil
		s.requests = s.requests[1:]
		s.queuedBytes.Add(-request.size)
		switch union := request.message.RequestUnion.(type) {
		case *etcdserverpb.WatchRequest_CreateRequest:
			h.answerCreate(s, union.CreateRequest, request.err)
		case *etcdserverpb.WatchRequest_CancelRequest:
			h.answerCancel(s, union.CancelRequest.GetWatchId())
		case *etcdserverpb.WatchRequest_ProgressRequest:
			s.session.RefreshSources(func() { h.requestProgress(s) })
		}
	}
	if shouldPause := s.queuedBytes.Load() > maxQueuedRequestBytes; shouldPause != s.isPaused && !s.isClosed {
		s.isPaused = shouldPause
		s.transport.SetReceivePaused(h.writer.getBatch(h.now, 0, false), shouldPause)
	}
}

func (h *Hub) answerCreate(s *stream, request *Request, err error) {
	if refusal := RefusalError(""); err != nil && !errors.As(err, &refusal) {
		h.finishStream(s, err)
		return
	}
	if err == nil {
		err = s.session.Authorize(request.Key, request.RangeEnd)
	}
	switch {
	case err != nil:
	case request.WatchId != 0 && s.watchers[request.WatchId] != nil:
		err = errDuplicateWatchID
	case len(s.watchers) >= h.options.MaxWatchersPerStream:
		err = rpctypes.ErrGRPCRequestTooManyRequests
	default:
		h.addWatcher(s, request)
		return
	}
	h.sendControl(s, h.backend.GetHeader().Revision, wire.WatchResponse{WatchID: InvalidWatchID, IsCreated: true, IsCanceled: true, CancelReason: err.Error()})
}

func (h *Hub) addWatcher(s *stream, request *Request) {
	source, currentRevision := s.session.OpenSource(request)
	f := h.feeds[source]
	if f == nil {
		f = &feed{source: source, live: newCohort(source.GetRevision() + 1)}
		h.feeds[source] = f
	}
	w := &watcher{
		selector:        newSelector(request, s.feedMode),
		stream:          s,
		feed:            f,
		id:              request.WatchId,
		nextRevision:    request.StartRevision,
		allowsFragments: request.Fragment,
	}
	if w.nextRevision == 0 {
		w.nextRevision = currentRevision + 1
	}
	if w.id == 0 {
		for s.watchers[s.nextWatchID] != nil {
			s.nextWatchID++
		}
		w.id = s.nextWatchID
		s.nextWatchID++
	}
	s.watchers[w.id] = w
	f.watcherCount++
	h.statistics.watcherCount.Add(1)
	if request.ProgressNotify {
		h.notifiedWatchers[w] = struct{}{}
	}
	h.sendControl(s, currentRevision, wire.WatchResponse{WatchID: w.id, IsCreated: true})
	h.attachWatcher(w)
	h.activeFeeds[f] = struct{}{}
}

func (h *Hub) answerCancel(s *stream, watchID int64) {
	w := s.watchers[watchID]
	if w == nil {
		return
	}
	// The client receives every event that was committed before it canceled, if it was keeping up.
	h.advanceLiveCohort(w.feed)
	if s.isClosed {
		return
	}
	h.sendPendingEvents(w)
	h.sendControl(s, w.feed.getRevision(), wire.WatchResponse{WatchID: watchID, IsCanceled: true})
	h.removeWatcher(w)
}

// cutOffWatcher ends w in the only form that etcd's Go client reports to the
// application. It ignores flow control: there is at most one such response per watcher.
func (h *Hub) cutOffWatcher(w *watcher, compactRevision int64, reason string) {
	h.sendControl(w.stream, 0, wire.WatchResponse{WatchID: w.id, IsCanceled: true, CompactRevision: compactRevision, CancelReason: reason})
	h.removeWatcher(w)
}

func (h *Hub) removeWatcher(w *watcher) {
	w.leaveGroup()
	delete(w.stream.watchers, w.id)
	delete(w.stream.blockedWatchers, w)
	delete(h.notifiedWatchers, w)
	h.statistics.watcherCount.Add(-1)
	if w.feed.watcherCount--; w.feed.watcherCount == 0 {
		delete(h.feeds, w.feed.source)
		delete(h.activeFeeds, w.feed)
		w.feed.source.Close()
	}
}
