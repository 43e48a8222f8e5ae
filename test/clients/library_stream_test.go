package clients

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestWatchResumesAfterTruncatedMessage(t *testing.T) {
	t.Parallel()
	var streamCount atomic.Int64
	address := startFakeServer(t, func(_ string, stream grpc.ServerStream) error {
		event := &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: streamCount.Add(1)}}
		return errors.Join(stream.SendMsg(&etcdserverpb.WatchResponse{Created: true}), stream.SendMsg(&etcdserverpb.WatchResponse{Events: []*mvccpb.Event{event}}),
			// grpc-go reports this status for a stream that ends inside a message.
			status.Error(codes.Internal, "unexpected EOF"))
	})
	errResumed := errors.New("the second stream has delivered its event")
	requireErrorIs(t, openLibrary(t, client.Config{Endpoints: []string{address}}).Watch(testutil.NewContext(t), "key", "", 0, func(_ []*mvccpb.Event, revision int64) error {
		if revision == 2 {
			return errResumed
		}
		return nil
	}), errResumed)
}

// laggingServer answers reads at storeRevision. Its watches deliver progress notices of watchRevision, as if those had waited in a queue.
type laggingServer struct {
	etcdserverpb.UnimplementedKVServer
	etcdserverpb.UnimplementedWatchServer
	storeRevision, watchRevision atomic.Int64
}

func (s *laggingServer) Range(context.Context, *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	return &etcdserverpb.RangeResponse{Header: &etcdserverpb.ResponseHeader{Revision: s.storeRevision.Load()}}, nil
}

func (s *laggingServer) Watch(stream etcdserverpb.Watch_WatchServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		header := &etcdserverpb.ResponseHeader{Revision: s.watchRevision.Load()}
		if err := stream.Send(&etcdserverpb.WatchResponse{Header: header, Created: request.GetCreateRequest() != nil}); err != nil {
			return err
		}
	}
}

func TestLaggingCacheIsNotCurrent(t *testing.T) {
	t.Parallel()
	listener, server, service := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t), newProbedServer(), &laggingServer{}
	etcdserverpb.RegisterKVServer(server, service)
	etcdserverpb.RegisterWatchServer(server, service)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	cache := testutil.RequireResult(openLibrary(t, client.Config{Endpoints: []string{listener.Addr().String()}}).NewCache(testutil.NewContext(t), "config/"))(t)
	service.storeRevision.Store(2)
	if time.Sleep(3 * time.Second); cache.GetStatus().IsCurrent {
		t.Fatal("the cache is reported as current 3 s after a change that it lacks")
	}
	service.watchRevision.Store(2)
	waitForCache(t, cache, 2, nil)
}

// On a narrow link, a probe waits behind the client's own response, so the server appears to be silent.
func TestLargeResponsesArriveOverNarrowLink(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	const valueBytes = 1400 << 10
	revision := testutil.RequireResult(c.NewClient().Put(t.Context(), "large", strings.Repeat("v", valueBytes)))(t).Header.Revision
	for name, receiveValue := range map[string]func(context.Context, *client.Client) error{
		"Get": func(ctx context.Context, store *client.Client) error {
			_, err := store.Get(ctx, "large")
			return err
		},
		"Watch": func(ctx context.Context, store *client.Client) error {
			if err := store.Watch(ctx, "large", "", revision-1, func([]*mvccpb.Event, int64) error { return io.EOF }); !errors.Is(err, io.EOF) {
				return err
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backend := newBackends(c)[0]
			backend.ResponseDelay.Store(int64(250 * time.Millisecond))
			ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
			defer cancel()
			testutil.RequireNoError(t, receiveValue(ctx, openLibrary(t, client.Config{Endpoints: []string{cluster.StartBalancer(t, backend)}})))
		})
	}
}

func TestLibraryLogsInBesideCertificateWhenAuthIsEnabled(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	ctx := testutil.NewContext(t)
	testutil.RequireResult(c.Certificates.IssueClient("host"))(t)
	store := openLibrary(t, client.Config{Endpoints: c.GetEndpoints(), TLS: c.BuildTLSConfig("host"), Username: "worker", Password: "worker"})
	testutil.RequireResult(store.Put(ctx, "jobs/a", "1"))(t)
	enableAuth(t, c.NewClient())
	testutil.RequireResult(store.Put(ctx, "jobs/a", "2"))(t)
	_, err := store.Put(ctx, "other", "")
	requireErrorIs(t, err, rpctypes.ErrPermissionDenied)
}

func TestPasswordInUserFlagOverridesVariable(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	enableAuth(t, c.NewClient())
	put := cluster.BuildCommand(t.Context(), nil, "put", "jobs/a", "1", "--user", "worker:worker", "--endpoints", c.GetEndpoints()[0], "--timeout", "1m")
	put.Env = append(put.Env, "QUORATE_PASSWORD=other")
	if output, err := put.CombinedOutput(); err != nil {
		t.Fatalf("put gave %q and error %v", output, err)
	}
}

// creationOnlyStream ends its call after the response that confirms the creation of a watch.
type creationOnlyStream struct{ grpc.ServerStream }

func (s creationOnlyStream) SendMsg(message any) error {
	if err := s.ServerStream.SendMsg(message); err != nil {
		return err
	}
	return io.EOF
}

func TestWatchFromNegativeRevisionResumesAtItsCreation(t *testing.T) {
	t.Parallel()
	stock := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	for _, revision := range []int64{-1, -2} {
		testutil.RequireResult(stock.Put(t.Context(), "key", "before"))(t)
		var streamCount atomic.Int64
		endpoint := startRelay(t, stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
			if method != etcdserverpb.Watch_Watch_FullMethodName || streamCount.Add(1) > 1 {
				return forwardCall(stream)
			}
			_ = forwardCall(creationOnlyStream{stream})
			_, err := stock.Put(t.Context(), "key", "during the failover")
			return err
		})
		store := openLibrary(t, client.Config{Endpoints: []string{endpoint}})
		err := store.Watch(testutil.NewContext(t), "key", "", revision, func(events []*mvccpb.Event, _ int64) error {
			if len(events) != 1 || string(events[0].Kv.Value) != "during the failover" {
				t.Errorf("the watch after revision %d starts with %v, expected the missed put", revision, events)
			}
			return io.ErrClosedPipe
		})
		requireErrorIs(t, err, io.ErrClosedPipe)
	}
}
