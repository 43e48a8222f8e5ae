package watch

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/mvcc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

type createMessage = pb.WatchCreateRequest

// harness drives a Hub over a real store, on one goroutine and with simulated time.
// It is the Hub's Backend and Scheduler, and its only Session, Grant and Executor.
type harness struct {
	t      testing.TB
	store  *mvcc.Store
	hub    *Hub
	now    time.Duration
	tasks  []rpc.Flusher
	timers []fakeTimer
	// spreadQueue is the SpreadQueue of the quanta.
	spreadQueue *rpc.FlushQueue

	// barriers holds the completions of RequestGrant while holdsBarriers is set.
	holdsBarriers     bool
	barriers          []func()
	availabilityError error
	permissionVersion uint64
	forbiddenKey      string
}

type fakeTimer struct {
	fireTime time.Duration
	task     rpc.Flusher
}

func newHarness(t testing.TB, options Options) *harness {
	h := &harness{t: t, store: mvcc.New(), now: time.Second}
	options.Logger, options.Scheduler = slog.New(slog.DiscardHandler), h
	h.hub = NewHub(h, options)
	return h
}

func (h *harness) OpenSession(rpc.CallInfo) Session                               { return h }
func (h *harness) OpenTokenSession(rpc.CallInfo, string, wire.TokenProof) Session { return h }
func (h *harness) GetHeader() wire.Header                                         { return wire.Header{} }
func (h *harness) GetPermissionVersion() uint64                                   { return h.permissionVersion }
func (h *harness) OpenReader() Reader                                             { return h.hub.OpenStoreReader(h.store) }
func (h *harness) CheckAvailability(rpc.CallInfo) error                           { return h.availabilityError }
func (h *harness) GetTokenProof() wire.TokenProof                                 { return wire.TokenProof{} }
func (h *harness) ReleaseGrant(*rpc.FlushQueue)                                   {}
func (h *harness) GetTime() time.Duration                                         { return h.now }
func (h *harness) GetExecutor(*rpc.FlushQueue) Executor                           { return h }

func (h *harness) RefreshRevision(flushQueue *rpc.FlushQueue, done func(*rpc.FlushQueue)) {
	done(flushQueue)
}

func (h *harness) PostTask(_ *rpc.FlushQueue, task rpc.Flusher) { h.tasks = append(h.tasks, task) }

func (h *harness) PostTaskAfter(delay time.Duration, task rpc.Flusher) {
	h.timers = append(h.timers, fakeTimer{h.now + delay, task})
}

func (h *harness) RequestGrant(_ *rpc.FlushQueue, _ Selector, _ bool, done func(*rpc.FlushQueue, Approval)) {
	approve := func() {
		done(nil, Approval{Grant: h, Revision: h.store.GetRevision(), CompactRevision: h.store.GetCompactRevision()})
	}
	if h.holdsBarriers {
		h.barriers = append(h.barriers, approve)
	} else {
		approve()
	}
}

func (h *harness) CheckAccess(selector *Selector) error {
	if selector.Key == h.forbiddenKey {
		return RefusalError(rpctypes.ErrGRPCPermissionDenied.Error())
	}
	return nil
}

// advanceTime fires the timers that are due after elapsed, and runs quanta until none is posted.
func (h *harness) advanceTime(elapsed time.Duration) {
	h.now += elapsed
	h.timers = slices.DeleteFunc(h.timers, func(timer fakeTimer) bool {
		if timer.fireTime <= h.now {
			h.PostTask(nil, timer.task)
		}
		return timer.fireTime <= h.now
	})
	flushQueue := rpc.FlushQueue{SpreadQueue: h.spreadQueue}
	for ; len(h.tasks) > 0; h.tasks = h.tasks[1:] {
		h.tasks[0].RunFlush(&flushQueue)
		flushQueue.Flush()
	}
}

// runUntilIdle runs for longer than the pacing interval of rounds and the retry interval of a page.
func (h *harness) runUntilIdle() {
	h.advanceTime(bulkInterval)
	h.advanceTime(bulkInterval)
}

func (h *harness) putKeys(value []byte, keys ...string) int64 {
	transaction := h.store.Begin()
	for _, key := range keys {
		transaction.Put([]byte(key), value, 0)
	}
	defer h.hub.NotifyChange(nil)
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

// fakeStream records what the Hub sends. Messages become visible when their flush queue is flushed.
type fakeStream struct {
	rpc.ServerStream
	harness    *harness
	receiver   rpc.Receiver
	isFull     bool
	isPaused   bool
	finishErr  error
	incomplete []byte
	unflushed  [][]byte
	flushed    [][]byte
	writeCount int
}

func (h *harness) openStream() *fakeStream {
	s := &fakeStream{harness: h}
	s.receiver = h.hub.AcceptWatchStream(nil, s)
	return s
}

func (s *fakeStream) GetConnectionID() uint64                           { return 1 }
func (s *fakeStream) GetMetadata(string) string                         { return "" }
func (s *fakeStream) Finish(_ *rpc.FlushQueue, err error)               { s.finishErr = err }
func (s *fakeStream) SetReceivePaused(_ *rpc.FlushQueue, isPaused bool) { s.isPaused = isPaused }

func (s *fakeStream) GetWritableBytes() int {
	if s.isFull {
		return 0
	}
	return 64 << 10
}

func (s *fakeStream) SendPart(flushQueue *rpc.FlushQueue, followingBytes int, parts ...[]byte) {
	if s.incomplete = append(s.incomplete, slices.Concat(parts...)...); followingBytes == 0 {
		s.unflushed, s.incomplete = append(s.unflushed, s.incomplete), nil
		flushQueue.Defer(s)
	}
}

func (s *fakeStream) RunFlush(*rpc.FlushQueue) {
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

func (s *fakeStream) createWatch(request *createMessage) {
	s.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
}

func (s *fakeStream) cancelWatch(watchID int64) {
	s.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: watchID}}})
}

func (s *fakeStream) requestProgress() {
	s.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
}

// takeResponses decodes the flushed messages with the generated code.
func (s *fakeStream) takeResponses() []*pb.WatchResponse {
	var responses []*pb.WatchResponse
	for _, message := range s.flushed {
		response := &pb.WatchResponse{}
		if err := proto.Unmarshal(message, response); err != nil {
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
