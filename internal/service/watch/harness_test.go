package watch

import (
	"log/slog"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/mvcc"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// reporter is the part of testing.TB that rapid.T also has.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// harness drives a Hub over a real store, on one goroutine and with simulated time. It is the Hub's Backend.
type harness struct {
	t      reporter
	store  *mvcc.Store
	source *StoreSource
	hub    *Hub
	now    time.Duration

	// barriers holds the Prepare callbacks while holdsBarriers is set.
	holdsBarriers     bool
	barriers          []func(error)
	availabilityError error
	permissionVersion uint64
	forbiddenKey      string
}

func newHarness(t reporter, options Options) *harness {
	h := &harness{t: t, store: mvcc.New(), now: time.Second}
	options.Logger = slog.New(slog.DiscardHandler)
	h.hub = NewHub(h, options)
	h.source = NewStoreSource(h.hub, h.store)
	return h
}

func (h *harness) OpenSession(rpc.CallInfo) (Session, error) { return h, h.availabilityError }
func (h *harness) GetHeader() wire.Header                    { return wire.Header{Revision: h.store.GetRevision()} }
func (h *harness) IsAvailable() bool                         { return h.availabilityError == nil }
func (h *harness) GetPermissionVersion() uint64              { return h.permissionVersion }
func (h *harness) OpenSource(*Request) (Source, int64)       { return h.source.Open() }
func (h *harness) RefreshSources(done func())                { done() }
func (h *harness) CheckAvailability() error                  { return h.availabilityError }
func (h *harness) Close()                                    {}

func (h *harness) Prepare(_ *Request, done func(error)) {
	if h.holdsBarriers {
		h.barriers = append(h.barriers, done)
	} else {
		done(nil)
	}
}

func (h *harness) Authorize(key, _ []byte) error {
	if string(key) == h.forbiddenKey {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return nil
}

func (h *harness) runRound(elapsed time.Duration) {
	h.now += elapsed
	tasks := h.hub.inbox
	h.hub.inbox = nil
	h.hub.runRound(h.now, tasks)
}

// runUntilIdle runs rounds until the Hub has nothing left to send.
func (h *harness) runUntilIdle() {
	for isBusy := true; isBusy; {
		h.runRound(25 * time.Millisecond)
		isBusy = len(h.hub.inbox)+len(h.hub.activeFeeds)+len(h.hub.heldGroups)+len(h.hub.writer.deferred) > 0
	}
}

func (h *harness) putKeys(value []byte, keys ...string) int64 {
	transaction := h.store.Begin()
	for _, key := range keys {
		transaction.Put([]byte(key), value, 0)
	}
	defer h.source.NotifyApplied()
	return transaction.Commit()
}

func (h *harness) compactStore(revision int64) {
	if err := h.store.Compact(revision); err != nil {
		h.t.Fatalf("compact at revision %d: %v", revision, err)
	}
	for hasMore := true; hasMore; {
		hasMore = h.store.ReclaimMemory()
	}
}

// fakeStream records what the Hub sends. Messages become visible when their batch is flushed.
type fakeStream struct {
	rpc.CallInfo
	harness    *harness
	receiver   rpc.Receiver
	feedMode   string
	isFull     bool
	isPaused   bool
	finishErr  error
	unflushed  [][]byte
	flushed    [][]byte
	writeCount int
}

func (h *harness) openStream(feedMode string) *fakeStream {
	s := &fakeStream{harness: h, feedMode: feedMode}
	s.receiver = h.hub.AcceptStream(nil, s)
	return s
}

func (s *fakeStream) GetConnectionID() uint64                      { return 1 }
func (s *fakeStream) GetWritableBytes() int                        { return 0 }
func (s *fakeStream) SendPart(*rpc.Batch, int, ...[]byte)          {}
func (s *fakeStream) IsWritable() bool                             { return !s.isFull }
func (s *fakeStream) Finish(_ *rpc.Batch, err error)               { s.finishErr = err }
func (s *fakeStream) SetReceivePaused(_ *rpc.Batch, isPaused bool) { s.isPaused = isPaused }

func (s *fakeStream) GetMetadata(key string) string {
	if key == wire.FeedMetadataKey {
		return s.feedMode
	}
	return ""
}

func (s *fakeStream) Send(batch *rpc.Batch, parts ...[]byte) {
	var message []byte
	for _, part := range parts {
		message = append(message, part...)
	}
	s.unflushed = append(s.unflushed, message)
	batch.Defer(s)
}

func (s *fakeStream) FlushBatch(*rpc.Batch) {
	if len(s.unflushed) > 0 {
		s.flushed, s.unflushed = append(s.flushed, s.unflushed...), nil
		s.writeCount++
	}
}

func (s *fakeStream) setFull(isFull bool) {
	if s.isFull = isFull; !isFull {
		s.receiver.HandleWritable(nil)
	}
}

func (s *fakeStream) sendRequest(request *pb.WatchRequest) {
	message, err := proto.Marshal(request)
	if err != nil {
		s.harness.t.Fatalf("encode %v: %v", request, err)
	}
	s.receiver.HandleMessage(nil, message)
}

func (s *fakeStream) createWatch(request *Request) {
	s.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
}

func (s *fakeStream) cancelWatch(watchID int64) {
	s.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: watchID}}})
}

func (s *fakeStream) requestProgress() {
	s.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
}

// takeResponses decodes the flushed messages with the generated code, after decompression.
func (s *fakeStream) takeResponses() []*pb.WatchResponse {
	var responses []*pb.WatchResponse
	for _, message := range s.flushed {
		var outline wire.WatchResponse
		err := outline.Decode(message)
		if err == nil && len(outline.CompressedEvents) > 0 {
			message, err = wire.AppendDecompressedEvents(outline.AppendPrefix(nil), outline.CompressedEvents)
		}
		response := &pb.WatchResponse{}
		if err == nil {
			err = proto.Unmarshal(message, response)
		}
		if err != nil {
			s.harness.t.Fatalf("decode response: %v", err)
		}
		responses = append(responses, response)
	}
	s.flushed = nil
	return responses
}

// expectResponses runs the Hub until it is idle and returns exactly count responses.
func (s *fakeStream) expectResponses(count int) []*pb.WatchResponse {
	s.harness.t.Helper()
	s.harness.runUntilIdle()
	responses := s.takeResponses()
	if len(responses) != count {
		s.harness.t.Fatalf("received %d responses, expected %d: %.2000v", len(responses), count, responses)
	}
	return responses
}
