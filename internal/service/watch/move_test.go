package watch

import (
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/platform/eventloop"
	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/reactor/reactortest"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// revisionChecker is a client's Watch stream that expects every revision.
type revisionChecker struct {
	t        *testing.T
	revision atomic.Int64
}

func (c *revisionChecker) HandleMessage(_ *rpc.FlushQueue, message []byte) {
	for reader := wire.NewEventReader(message); reader.Next(); {
		if expected := c.revision.Add(1); reader.Event.ModRevision != expected {
			c.t.Errorf("received revision %d, expected %d", reader.Event.ModRevision, expected)
		}
	}
}

func (*revisionChecker) HandleHalfClose(*rpc.FlushQueue)    {}
func (*revisionChecker) HandleWritable(*rpc.FlushQueue)     {}
func (*revisionChecker) HandleClose(*rpc.FlushQueue, error) {}

func TestStreamLeavesBusyPollerWithItsConnection(t *testing.T) {
	const pollerCount, connectionsPerPoller, blockingPath = 2, 4, "/test/Block"
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	threads := eventloop.NewThreads(t.Context(), eventloop.ThreadOptions{CoreCount: pollerCount, PollerCount: pollerCount})
	pollers := testutil.RequireResult(reactor.StartGroup(threads))(t)
	defer pollers.Close()
	h, router := newHarness(t, Options{}), rpc.NewRouter()
	h.hub = NewHub(h, Options{})
	h.hub.Register(router)
	router.HandleUnary(blockingPath, func(flushQueue *rpc.FlushQueue, call rpc.Call, _ []byte) {
		if flushQueue.GetShardIndex() == 0 {
			time.Sleep(50 * time.Millisecond)
		}
		call.Reply(flushQueue, nil)
	})
	server := listener.NewServer(router, listener.Options{ServerOptions: rpc.ServerOptions{Pollers: pollers}})
	socket := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	// A failure of Serve makes the calls fail.
	go func() { _ = server.Serve(socket) }()
	defer server.Drain(0)

	create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &createMessage{Key: []byte("a"), StartRevision: 2}}}
	options, checkers := rpc.ClientOptions{Poller: reactortest.StartGroup(t).SelectPoller()}, map[*rpc.ClientConn]*revisionChecker{}
	for range pollerCount * connectionsPerPoller {
		conn, checker := testutil.RequireResult(rpc.Dial(t.Context(), socket.Addr().String(), options))(t), &revisionChecker{t: t}
		defer conn.Close()
		checker.revision.Store(1)
		var flushQueue rpc.FlushQueue
		conn.OpenStream(&flushQueue, rpc.NewMethod(pb.Watch_Watch_FullMethodName), checker).Send(&flushQueue, testutil.RequireResult(proto.Marshal(create))(t))
		flushQueue.Flush()
		checkers[conn] = checker
	}
	waitForRevision := func(revision int64) {
		for _, checker := range checkers {
			testutil.WaitUntil(t, "the stream has every event", func() bool { return checker.revision.Load() == revision })
		}
	}
	waitForRevision(h.putKeys(nil, "a"))
	testutil.WaitUntil(t, "a stream has moved", func() bool {
		for conn := range checkers {
			h.putKeys(nil, "a")
			testutil.RequireResult(conn.CallAndWait(t.Context(), rpc.NewMethod(blockingPath), nil))(t)
		}
		return (*h.hub.shards.Load())[0].statistics.streamCount.Load() != connectionsPerPoller
	})
	waitForRevision(h.putKeys(nil, "a"))
}
