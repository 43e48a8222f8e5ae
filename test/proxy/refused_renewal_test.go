package proxy

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/listener"
	"quorate/internal/transport/reactor/reactortest"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

// refusingUpstream is a replica that refuses every renewal for overload until isServing is set.
type refusingUpstream struct {
	isServing                       atomic.Bool
	refusalCount, tokenRequestCount atomic.Int64
}

type refusingStream struct {
	upstream *refusingUpstream
	stream   *batchrpc.ServerStream
}

var refusingHeader = wire.Header{ClusterID: 1, MemberID: 1, Revision: 1, Term: 1}

func (s refusingStream) HandleRequests(flushQueue *rpc.FlushQueue, firstID uint64, requests []batchrpc.Request) {
	for index, request := range requests {
		response := batchrpc.Response{Form: batchrpc.FormMessage, Header: refusingHeader, Body: request.Body}
		if !s.upstream.isServing.Load() {
			s.upstream.refusalCount.Add(1)
			response = batchrpc.NewErrorResponse(rpctypes.ErrGRPCRequestTooManyRequests)
		}
		s.stream.Respond(flushQueue, firstID+uint64(index), response)
	}
}

func (u *refusingUpstream) startServer(t *testing.T) (address string) {
	router := rpc.NewRouter()
	newHandler := func(stream *batchrpc.ServerStream) batchrpc.Handler { return refusingStream{u, stream} }
	router.HandleStream(batchrpc.ExchangeMethod, batchrpc.NewStreamHandler(new(batchrpc.LoadMeter), slog.Default(), newHandler))
	router.HandleUnary(wire.ProbeMethod, func(flushQueue *rpc.FlushQueue, call rpc.Call, _ []byte) {
		call.Reply(flushQueue, (&batchrpc.Status{Header: refusingHeader, Tier: batchrpc.ReplicaTier}).Encode())
	})
	router.HandleUnary(wire.IssueRenewalTokenMethod, func(flushQueue *rpc.FlushQueue, call rpc.Call, _ []byte) {
		u.tokenRequestCount.Add(1)
		call.Reply(flushQueue, nil)
	})
	socket := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	var options listener.Options
	options.Pollers = reactortest.StartGroup(t)
	server := listener.NewServer(router, options)
	go func() { _ = server.Serve(socket) }()
	t.Cleanup(func() {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		_ = server.Shutdown(ctx)
	})
	return socket.Addr().String()
}

func TestRefusedRenewalsEndNoStreamAndDoNotMultiply(t *testing.T) {
	t.Parallel()
	const streamCount, retryDelay = 200, 20 * time.Millisecond
	upstream := new(refusingUpstream)
	proxy := cluster.New(t, cluster.Options{}).StartProxyTo([]string{upstream.startServer(t)})
	leases := pb.NewLeaseClient(proxy.NewClient().ActiveConnection())
	ctx := metadata.AppendToOutgoingContext(newContext(t), rpctypes.TokenFieldNameGRPC, "token")
	startTime := time.Now()
	streams := make([]pb.Lease_LeaseKeepAliveClient, streamCount)
	for index := range streams {
		streams[index] = testutil.RequireResult(leases.LeaseKeepAlive(ctx))(t)
		testutil.RequireNoError(t, streams[index].Send(&pb.LeaseKeepAliveRequest{ID: int64(index + 1)}))
	}
	testutil.WaitUntil(t, "the proxy has repeated refused renewals and asked for a token", func() bool {
		return upstream.refusalCount.Load() >= streamCount+20 && upstream.tokenRequestCount.Load() > 0
	})
	// A late renewal can be sent a second time.
	refusalCount := upstream.refusalCount.Load()
	if maxCount := 2 * (streamCount + int64(time.Since(startTime)/retryDelay)); refusalCount > maxCount {
		t.Errorf("the upstream refused %d renewals, expected at most %d", refusalCount, maxCount)
	}
	upstream.isServing.Store(true)
	for index, stream := range streams {
		if _, err := stream.Recv(); err != nil {
			t.Fatalf("stream %d ended with %v, expected the response to its renewal", index, err)
		}
	}
	if count := upstream.tokenRequestCount.Load(); count > streamCount/4 {
		t.Errorf("%d streams of one caller made %d requests for a renewal token, expected them to share those", streamCount, count)
	}
}
