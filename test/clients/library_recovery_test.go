package clients

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestFencedPutIgnoresRewrittenLockKey(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock, quorate, gate := c.NewClient(), testutil.RequireResult(os.Executable())(t), t.TempDir()+"/gate"
	holder := startCommand(t, c, "lock", "job", "--ttl", "10m", "--", "sh", "-c",
		`echo started; until [ -e "$1" ]; do sleep 0.02; done; "$0" put stale 1 --timeout 2s; echo finished`, quorate, gate)
	holder.WaitForLog("started")
	holder.Pause()
	key := string(testutil.RequireResult(stock.Get(t.Context(), "job/", clientv3.WithPrefix()))(t).Kvs[0].Key)
	testutil.RequireResult(stock.Delete(t.Context(), key))(t)
	testutil.RequireResult(stock.Put(t.Context(), key, "proclaimed"))(t)
	testutil.RequireNoError(t, os.WriteFile(gate, nil, 0o600))
	holder.WaitForLog("finished")
	requireKeyCount(t, t.Context(), stock, "stale", 0)
}

func TestExplicitFenceKeepsEnclosingFence(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock, quorate, gate := c.NewClient(), testutil.RequireResult(os.Executable())(t), t.TempDir()+"/gate"
	flags := fmt.Sprint("--lock-key other --fencing-token ", testutil.RequireResult(stock.Put(t.Context(), "other", ""))(t).Header.Revision)
	holder := startCommand(t, c, "lock", "job", "--ttl", "10m", "--", "sh", "-c",
		`"$0" put held 1 $2; echo started; until [ -e "$1" ]; do sleep 0.02; done; "$0" put stale 1 $2; echo finished`, quorate, gate, flags)
	holder.WaitForLog("started")
	requireKeyCount(t, t.Context(), stock, "held", 1)
	holder.Pause()
	testutil.RequireResult(stock.Delete(t.Context(), "job/", clientv3.WithPrefix()))(t)
	testutil.RequireNoError(t, os.WriteFile(gate, nil, 0o600))
	holder.WaitForLog("finished")
	requireKeyCount(t, t.Context(), stock, "stale", 0)
}

// startRestartableServer serves on a Unix socket. restartServer calls duringOutage while no server runs.
func startRestartableServer(t *testing.T, newServer func() *grpc.Server) (endpoint string, restartServer func(duringOutage func())) {
	// The path of t.TempDir can exceed the limit of a socket address.
	directory := testutil.RequireResult(os.MkdirTemp("", "socket"))(t)
	var server *grpc.Server
	startServer := func() {
		listener, started := testutil.RequireResult(net.Listen("unix", directory+"/grpc"))(t), newServer()
		server = started
		go func() { _ = started.Serve(listener) }()
	}
	startServer()
	t.Cleanup(func() {
		server.Stop()
		testutil.RequireNoError(t, os.RemoveAll(directory))
	})
	return "unix:" + directory + "/grpc", func(duringOutage func()) {
		server.Stop()
		duringOutage()
		startServer()
	}
}

// newRelayServer forwards each call that passes interceptor to the server of upstream.
func newRelayServer(upstream *clientv3.Client, interceptor grpc.StreamServerInterceptor) *grpc.Server {
	copyMessages := func(receiveMessage, sendMessage func(any) error) (err error) {
		for err == nil {
			message := &emptypb.Empty{}
			if err = receiveMessage(message); err == nil {
				err = sendMessage(message)
			}
		}
		return err
	}
	return grpc.NewServer(grpc.StreamInterceptor(interceptor), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(stream)
		call, err := upstream.ActiveConnection().NewStream(stream.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
		if err != nil {
			return err
		}
		go func() {
			_ = copyMessages(stream.RecvMsg, call.SendMsg)
			_ = call.CloseSend()
		}()
		if err := copyMessages(call.RecvMsg, stream.SendMsg); !errors.Is(err, io.EOF) {
			return err
		}
		return nil
	}))
}

func TestLibraryHoldsMoreLocksThanStreamLimit(t *testing.T) {
	t.Parallel()
	const maxStreamCount, lockCount = 16, 40
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	var streamCount, refusalCount atomic.Int64
	endpoint, _ := startRestartableServer(t, func() *grpc.Server {
		return newRelayServer(f.stock, func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handleCall grpc.StreamHandler) error {
			if info.FullMethod == etcdserverpb.Watch_Watch_FullMethodName || info.FullMethod == etcdserverpb.Lease_LeaseKeepAlive_FullMethodName {
				defer streamCount.Add(-1)
				if streamCount.Add(1) > maxStreamCount {
					refusalCount.Add(1)
					return rpctypes.ErrGRPCRequestTooManyRequests
				}
			}
			return handleCall(service, stream)
		})
	})
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 20 * time.Second})
	var locks []*client.Lock
	for index := range lockCount {
		locks = append(locks, testutil.RequireResult(store.Lock(f.ctx, fmt.Sprint("job", index)))(t))
	}
	grantTime := time.Now()
	for _, lock := range locks {
		for lock.GetRemainingTTL() < lock.GetTTL()-time.Since(grantTime)+time.Second {
			testutil.RequireNoError(t, context.Cause(lock.Context()))
			time.Sleep(10 * time.Millisecond)
		}
	}
	if count := refusalCount.Load(); count > 0 {
		t.Fatalf("%d streams were refused, expected 0", count)
	}
	for _, lock := range locks {
		testutil.RequireNoError(t, context.Cause(lock.Context()))
		testutil.RequireResult(f.stock.Delete(f.ctx, lock.Key))(t)
		f.waitForCause(lock.Context(), client.ErrLockLost)
	}
}

// resumptionStream calls reportResumption when it receives the creation of a watch after minRevision.
type resumptionStream struct {
	grpc.ServerStream
	minRevision      int64
	reportResumption func()
}

func (s resumptionStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	request := &etcdserverpb.WatchRequest{}
	if proto.Unmarshal(message.(proto.Message).ProtoReflect().GetUnknown(), request) == nil &&
		request.GetCreateRequest().GetStartRevision() > s.minRevision {
		s.reportResumption()
	}
	return nil
}

func TestWaiterKeepsPositionAfterCompaction(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	holder := f.acquireLock(f.name)
	expectedToken, compactRevision := holder.Token+1, holder.Token+4
	resumedCtx, reportResumption := context.WithCancel(f.ctx)
	defer reportResumption()
	endpoint, restartServer := startRestartableServer(t, func() *grpc.Server {
		return newRelayServer(f.stock, func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handleCall grpc.StreamHandler) error {
			return handleCall(service, resumptionStream{stream, compactRevision, reportResumption})
		})
	})
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 10 * time.Minute})
	var waiter errgroup.Group
	var lock *client.Lock
	waiter.Go(func() (err error) {
		lock, err = store.Lock(f.ctx, f.name)
		return err
	})
	waitForContenderCount(t, f.stock, f.name, 2)
	restartServer(func() {
		for range compactRevision - expectedToken {
			testutil.RequireResult(f.stock.Put(f.ctx, "unrelated", ""))(t)
		}
		testutil.RequireResult(f.stock.Compact(f.ctx, compactRevision))(t)
	})
	<-resumedCtx.Done()
	testutil.RequireNoError(t, errors.Join(holder.Unlock(), waiter.Wait()))
	if lock.Token != expectedToken {
		t.Fatalf("the waiter's token is %d, expected %d", lock.Token, expectedToken)
	}
}

// requireRestoreIsDetected replaces a server at revision 100 by one with the same cluster ID at restoredRevision.
func requireRestoreIsDetected(t *testing.T, restoredRevision int64, timeout time.Duration) {
	service := &laggingServer{}
	setRevision := func(revision int64) {
		service.storeRevision.Store(revision)
		service.watchRevision.Store(revision)
	}
	setRevision(100)
	endpoint, restartServer := startRestartableServer(t, func() *grpc.Server {
		server := newProbedServer()
		etcdserverpb.RegisterKVServer(server, service)
		etcdserverpb.RegisterWatchServer(server, service)
		return server
	})
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}})
	cache := testutil.RequireResult(store.NewCache(ctx, "config/"))(t)
	restoreOnce := sync.OnceFunc(func() { restartServer(func() { setRevision(restoredRevision) }) })
	requireErrorIs(t, store.Watch(ctx, "key", "", 100, func([]*mvccpb.Event, int64) error {
		restoreOnce()
		return nil
	}), client.ErrClusterChanged)
	cluster.WaitUntil(t, "the cache has listed its keys again", func() error {
		if status := cache.GetStatus(); status.Revision != restoredRevision || !status.IsCurrent {
			return fmt.Errorf("its status is %+v", status)
		}
		return nil
	})
}

func TestLibraryDetectsRestoreByLowerRevision(t *testing.T) {
	t.Parallel()
	requireRestoreIsDetected(t, 3, cluster.Timeout)
}

// futureWatchServer is at revision 1. Its first stream repeats the requested revision in `created`, as a replica does, and ends.
// Later ones report revision 1 there, as etcd and release 0.3 do, and then reach the requested revision.
type futureWatchServer struct {
	laggingServer
	streamCount atomic.Int64
}

func (s *futureWatchServer) Watch(stream etcdserverpb.Watch_WatchServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	requested := &etcdserverpb.ResponseHeader{Revision: request.GetCreateRequest().StartRevision - 1}
	if s.streamCount.Add(1) == 1 {
		return stream.Send(&etcdserverpb.WatchResponse{Header: requested, Created: true})
	}
	return errors.Join(stream.Send(&etcdserverpb.WatchResponse{Header: &etcdserverpb.ResponseHeader{Revision: 1}, Created: true}),
		stream.Send(&etcdserverpb.WatchResponse{Header: requested}))
}

func TestFutureWatchResumesWithoutReportingRestore(t *testing.T) {
	t.Parallel()
	service := &futureWatchServer{}
	service.storeRevision.Store(1)
	endpoint, _ := startRestartableServer(t, func() *grpc.Server {
		server := newProbedServer()
		etcdserverpb.RegisterKVServer(server, service)
		etcdserverpb.RegisterWatchServer(server, service)
		return server
	})
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}})
	requireErrorIs(t, store.Watch(testutil.NewContext(t), "key", "", 100, func([]*mvccpb.Event, int64) error { return io.ErrClosedPipe }), io.ErrClosedPipe)
}

// forwardFunc relays the call of stream to the upstream server.
type forwardFunc func(stream grpc.ServerStream) error

// startRelay returns the endpoint of a relay to upstream that passes each call to handleCall.
func startRelay(t *testing.T, upstream *clientv3.Client, handleCall func(string, grpc.ServerStream, forwardFunc) error) string {
	intercept := func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, forward grpc.StreamHandler) error {
		return handleCall(info.FullMethod, stream, func(stream grpc.ServerStream) error { return forward(service, stream) })
	}
	endpoint, _ := startRestartableServer(t, func() *grpc.Server { return newRelayServer(upstream, intercept) })
	return endpoint
}
