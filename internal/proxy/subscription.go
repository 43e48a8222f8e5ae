package proxy

import (
	"maps"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/service/watch"
	"quorate/internal/transport/wire"
)

// subscription holds the upstream watches of one identity, on one stream.
type subscription struct {
	service      *watchService
	identity     identity
	sessionCount int
	// stream is nil between a failure and the next attempt.
	stream *feedStream
	// knownRevision is the highest revision that a response of the cluster clusterID reported.
	knownRevision int64
	clusterID     uint64

	sources map[rangeKey]*rangeSource
	// createdSources, by watch ID, are those that stream has confirmed.
	createdSources map[int64]*rangeSource
	// pendingCreates is in the order of the requests, which is that of the responses.
	pendingCreates []pendingCreate
	lastWatchID    int64

	// sentRefreshes wait for the progress response in flight, and nextRefreshes for the one after it.
	sentRefreshes, nextRefreshes map[*watchSession]func()
}

// pendingCreate belongs either to source or to a call of checkRange.
type pendingCreate struct {
	request *watch.Request
	source  *rangeSource
	done    func(error)
	// minRevision is knownRevision at the time of the request. A read barrier cannot return less.
	minRevision int64
}

func newSubscription(service *watchService, caller identity) *subscription {
	s := &subscription{
		service:        service,
		identity:       caller,
		sources:        map[rangeKey]*rangeSource{},
		createdSources: map[int64]*rangeSource{},
		sentRefreshes:  map[*watchSession]func(){},
		nextRefreshes:  map[*watchSession]func(){},
	}
	s.openStream()
	return s
}

// openStream replaces the stream, and resumes each source after its last complete revision.
func (s *subscription) openStream() {
	s.closeStream()
	if s.stream = s.service.proxy.openFeedStream(s.identity, s); s.stream == nil {
		return
	}
	unanswered := s.pendingCreates
	s.pendingCreates = nil
	for _, source := range s.sources {
		if len(s.pendingCreates) == 0 {
			// Its response precedes all events, and reveals a cluster that was replaced.
			s.checkRange(source.newRequest(0), func(error) {})
		}
		s.createSourceWatch(source)
	}
	for _, create := range unanswered {
		if create.source == nil {
			s.sendCreate(create)
		}
	}
	s.sendProgressRequest()
	s.stream.flushRequests()
}

func (s *subscription) closeStream() {
	if s.stream != nil {
		s.stream.cancelStream()
	}
	s.stream = nil
	clear(s.createdSources)
}

func (s *subscription) sendCreate(create pendingCreate) {
	create.minRevision = s.knownRevision
	s.pendingCreates = append(s.pendingCreates, create)
	if s.stream != nil {
		s.lastWatchID++
		create.request.WatchId = s.lastWatchID
		s.stream.sendCreate(create.request)
	}
}

func (s *subscription) createSourceWatch(source *rangeSource) {
	s.sendCreate(pendingCreate{request: source.newRequest(source.recent.throughRevision + 1), source: source})
}

func (s *subscription) flushRequests() {
	if s.stream != nil {
		s.stream.flushRequests()
	}
}

// checkRange has the replica authorize the range and take a read barrier, by creating a watch that filters out every event.
func (s *subscription) checkRange(request *watch.Request, done func(error)) {
	filters := []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT, pb.WatchCreateRequest_NODELETE}
	s.sendCreate(pendingCreate{request: &watch.Request{Key: request.Key, RangeEnd: request.RangeEnd, Filters: filters}, done: done})
	s.flushRequests()
}

// openSource returns the range's source. A new one starts at the current revision, so that
// it is useful to every later watcher at once; earlier revisions come from backfills.
func (s *subscription) openSource(request *watch.Request) (source *rangeSource, currentRevision int64) {
	key := rangeKey{key: string(request.Key), end: string(request.RangeEnd), hasPrevious: request.PrevKv}
	if source = s.sources[key]; source == nil {
		source = &rangeSource{rangeKey: key, subscription: s, recent: newSegment(s.knownRevision + 1)}
		s.sources[key] = source
		s.createSourceWatch(source)
		s.flushRequests()
	}
	return source, max(s.knownRevision, source.GetRevision())
}

func (s *subscription) removeSource(source *rangeSource) {
	delete(s.sources, source.rangeKey)
	if s.createdSources[source.watchID] == source {
		delete(s.createdSources, source.watchID)
		s.stream.sendCancel(source.watchID)
		s.stream.flushRequests()
	}
}

func (s *subscription) refreshSources(session *watchSession, done func()) {
	s.nextRefreshes[session] = done
	if len(s.sentRefreshes) == 0 {
		s.sendProgressRequest()
	}
}

// sendProgressRequest may repeat a request that is in flight, because the replica may have dropped that one.
func (s *subscription) sendProgressRequest() {
	if len(s.sources) == 0 {
		clear(s.sentRefreshes)
		clear(s.nextRefreshes)
	} else if s.stream != nil {
		maps.Copy(s.sentRefreshes, s.nextRefreshes)
		clear(s.nextRefreshes)
		s.stream.sendProgressRequest()
		s.stream.flushRequests()
	}
}

func (s *subscription) handleResponse(response *wire.WatchResponse) {
	hub, source := s.service.proxy.hub, s.createdSources[response.WatchID]
	if source != nil || response.WatchID == watch.InvalidWatchID {
		s.knownRevision = max(s.knownRevision, response.Header.Revision)
	}
	switch {
	case response.IsCreated && len(s.pendingCreates) > 0:
		s.handleCreated(response)
	case response.WatchID == watch.InvalidWatchID:
		s.handleProgress(response.Header.Revision)
	case source == nil:
	case !response.IsCanceled:
		source.appendEvents(response)
		hub.AdvanceSource(source)
		s.service.history.evictBlocks()
	case response.CancelReason == watch.CompactedReason:
		hub.EndSource(source, response.CompactRevision, response.CancelReason)
	default:
		s.service.proxy.options.Logger.Warn("replica cut off the proxy", "key", source.key, "reason", response.CancelReason)
		hub.EndSource(source, 0, "quorate proxy: resync required: the proxy fell behind its replica")
	}
}

func (s *subscription) handleCreated(response *wire.WatchResponse) {
	create := s.pendingCreates[0]
	s.pendingCreates[0] = pendingCreate{}
	s.pendingCreates = s.pendingCreates[1:]
	switch source := create.source; {
	case response.IsCanceled && source == nil:
		create.done(watch.RefusalError(response.CancelReason))
	case response.IsCanceled:
		if !source.isClosed {
			s.endSessions(errWatchRefused)
		}
	case source == nil:
		if response.Header.ClusterID != s.clusterID || response.Header.Revision < create.minRevision {
			s.resetHistory(response.Header.ClusterID)
		}
		s.knownRevision = max(s.knownRevision, response.Header.Revision)
		s.stream.sendCancel(response.WatchID)
		create.done(nil)
	case source.isClosed:
		s.stream.sendCancel(response.WatchID)
	default:
		source.watchID = response.WatchID
		s.createdSources[source.watchID] = source
	}
}

// resetHistory cuts off all watchers, because revisions of a former cluster mean nothing in its replacement.
func (s *subscription) resetHistory(clusterID uint64) {
	s.clusterID, s.knownRevision = clusterID, 0
	for index := range s.pendingCreates {
		s.pendingCreates[index].minRevision = 0
	}
	for _, source := range s.sources {
		s.service.proxy.hub.EndSource(source, 0, "quorate proxy: resync required: the cluster was replaced")
	}
}

// handleProgress advances all sources to the same revision, which lets the Hub answer its clients' progress requests.
func (s *subscription) handleProgress(revision int64) {
	for _, source := range s.createdSources {
		source.recent.appendBlock(revision, nil)
		s.service.proxy.hub.AdvanceSource(source)
	}
	// The response may have been sent before the replica received the latest create requests.
	if len(s.createdSources) == len(s.sources) {
		for _, done := range s.sentRefreshes {
			done()
		}
		clear(s.sentRefreshes)
	}
	if len(s.sentRefreshes)+len(s.nextRefreshes) > 0 {
		s.sendProgressRequest()
	}
}

func (s *subscription) handleStreamEnd(err error) {
	s.closeStream()
	if err != nil && !isTransient(err) {
		s.endSessions(err)
	}
}

// endSessions ends the Watch calls of this identity's clients.
func (s *subscription) endSessions(err error) {
	s.service.proxy.hub.EndStreams(func(session watch.Session) error {
		if session.(*watchSession).subscription == s {
			return err
		}
		return nil
	})
}
