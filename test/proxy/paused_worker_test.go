package proxy

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/clock"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// sendPutsAndPause delivers putCount puts, after which the connection sends nothing. It returns the stream of the last.
func sendPutsAndPause(t *testing.T, socket *heldConn, putCount, valueBytes int) (stream grpc.ClientStream) {
	ctx, conn := newContext(t), newGRPCConn(t, socket, nil)
	testutil.RequireResult(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("key")}))(t)
	socket.sendOutput(0, true)
	for range putCount {
		stream = testutil.RequireResult(conn.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Put_FullMethodName))(t)
		testutil.RequireNoError(t, stream.SendMsg(&pb.PutRequest{Key: []byte("key"), Value: make([]byte, valueBytes)}))
	}
	testutil.WaitUntil(t, "the puts are written", func() bool { return socket.getHeldBytes() > putCount*valueBytes })
	waitForTransmission()
	socket.sendOutput(socket.getHeldBytes(), true)
	waitForTransmission()
	return stream
}

func TestPausedWorkerHoldsNoCredit(t *testing.T) {
	t.Parallel()
	socketPath := startUnixProxy(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy())
	other := pb.NewKVClient(dialWithoutRetries(t, "unix:"+socketPath))
	stream, startTime := sendPutsAndPause(t, dialHeldConn(t, "unix", socketPath), 1, 70<<10), time.Now()
	testutil.RequireResult(other.Put(newContext(t), &pb.PutRequest{Key: []byte("other"), Value: make([]byte, 10<<10)}))(t)
	putDuration := time.Since(startTime)
	if err := stream.RecvMsg(new(pb.PutResponse)); putDuration > time.Since(startTime)*9/10 {
		t.Errorf("another worker's put took %v, as long as that of the paused one, which returned %v", putDuration, err)
	}
}

// Only about 32 of the puts have credit at a time.
func TestWritesOfPausedWorkerAreRefusedTogether(t *testing.T) {
	t.Parallel()
	socketPath := startUnixProxy(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy())
	stream, startTime := sendPutsAndPause(t, dialHeldConn(t, "unix", socketPath), 400, 10), time.Now()
	if err := stream.RecvMsg(new(pb.PutResponse)); outcome.Classify(err) != outcome.NotExecuted || time.Since(startTime) > 20*time.Second {
		t.Errorf("the last put returned %v after %v, expected a refusal after 3 s", err, time.Since(startTime))
	}
}

func TestLockCallWhoseCancellationIsDelayedWritesNoKey(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), newContext(t)
	socketPath, direct := startUnixProxy(t, c.StartProxy()), c.NewClient()
	leaseID := int64(testutil.RequireResult(direct.Grant(ctx, 600))(t).ID)
	for method, request := range map[string]any{
		"/v3lockpb.Lock/Lock":             &v3lockpb.LockRequest{Name: []byte("lock"), Lease: leaseID},
		"/v3electionpb.Election/Campaign": &v3electionpb.CampaignRequest{Name: []byte("election"), Lease: leaseID},
	} {
		socket := dialHeldConn(t, "unix", socketPath)
		conn := newGRPCConn(t, socket, nil)
		putKey := func() int64 {
			return testutil.RequireResult(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("key")}))(t).Header.Revision
		}
		revision := putKey()
		waitForTransmission()
		socket.sendOutput(0, true)
		callCtx, cancelCall := context.WithCancel(ctx)
		testutil.RequireNoError(t, testutil.RequireResult(conn.NewStream(callCtx, &grpc.StreamDesc{}, method))(t).SendMsg(request))
		testutil.WaitUntil(t, "the request is written", func() bool { return socket.getHeldBytes() > 0 })
		waitForTransmission()
		requestBytes := socket.getHeldBytes()
		cancelCall()
		testutil.WaitUntil(t, "the cancellation is written", func() bool { return socket.getHeldBytes() > requestBytes })
		socket.sendOutput(requestBytes, true)
		waitForTransmission()
		socket.sendOutput(socket.getHeldBytes(), false)
		if writeCount := putKey() - revision - 1; writeCount != 0 {
			t.Errorf("%s was canceled before it arrived, but has made %d writes", method, writeCount)
		}
	}
}

func TestAuthStatusLeavesFrozenUpstream(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	host, racks := startTiers(c)
	client := pb.NewAuthClient(dialWithoutRetries(t, host.ClientAddress))
	testutil.RequireResult(client.AuthStatus(newContext(t), &pb.AuthStatusRequest{}))(t)
	findUpstream(host, racks).Pause()
	testutil.RequireResult(client.AuthStatus(newContext(t), &pb.AuthStatusRequest{}))(t)
}

// A single-threaded client answers a PING only between its other tasks.
func TestClientThatAnswersSlowlyCanWriteBesideOthers(t *testing.T) {
	t.Parallel()
	socketPath, ctx := startUnixProxy(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy()), newContext(t)
	socket, other := dialHeldConn(t, "unix", socketPath), pb.NewKVClient(dialWithoutRetries(t, "unix:"+socketPath))
	kv, put := pb.NewKVClient(newGRPCConn(t, socket, nil)), &pb.PutRequest{Key: []byte("key")}
	testutil.RequireResult(kv.Put(ctx, put))(t)
	socket.sendOutput(0, true)
	go func() {
		for clock.SleepUnlessDone(ctx, 600*time.Millisecond) {
			socket.sendOutput(socket.getHeldBytes(), true)
		}
	}()
	go func() {
		for clock.SleepUnlessDone(ctx, 20*time.Millisecond) {
			_, _ = other.Range(ctx, &pb.RangeRequest{Key: put.Key})
		}
	}()
	testutil.RequireResult(kv.Put(ctx, put))(t)
}

func TestReplacedProxyServesFirstRequestOfAcceptedConnection(t *testing.T) {
	t.Parallel()
	proxy := cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy()
	socket, observer := dialHeldConn(t, "tcp", proxy.ClientAddress), dialWithoutRetries(t, proxy.ClientAddress)
	testutil.RequireResult(pb.NewKVClient(observer).Put(newContext(t), &pb.PutRequest{Key: []byte("key")}))(t)
	startSuccessor(t, proxy.Process)
	observer.WaitForStateChange(newContext(t), connectivity.Ready)
	waitForTransmission()
	client := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return socket, nil }}}
	if isRedirected := testutil.RequireResult(postPut(newContext(t), client, proxy.GetURL("/v3/kv/put"), "key", ""))(t); isRedirected {
		t.Error("the first request of a connection was redirected")
	}
}
