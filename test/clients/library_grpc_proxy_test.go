package clients

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// reorderingStream sends its first response a second late, and then calls reportRelease.
type reorderingStream struct {
	grpc.ServerStream
	reportRelease func()
	mutex         sync.Mutex
	hasResponse   bool
}

func (s *reorderingStream) SendMsg(message any) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasResponse {
		return s.ServerStream.SendMsg(message)
	}
	s.hasResponse = true
	time.AfterFunc(time.Second, func() {
		_ = s.SendMsg(message)
		s.reportRelease()
	})
	return nil
}

// grpc-proxy sometimes answers concurrent creations of watches out of order. The relay makes it do so in every run.
func TestLocksThroughGRPCProxyWatchTheirOwnKeys(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	upstream := c.NewClient(startGRPCProxy(t, c.GetEndpoints()[0]))
	releasedCtx, reportRelease := context.WithCancel(testutil.NewContext(t))
	defer reportRelease()
	endpoint, _ := startRestartableServer(t, func() *grpc.Server {
		return newRelayServer(upstream, func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handleCall grpc.StreamHandler) error {
			if info.FullMethod == etcdserverpb.Watch_Watch_FullMethodName {
				stream = &reorderingStream{ServerStream: stream, reportRelease: reportRelease}
			}
			return handleCall(service, stream)
		})
	})
	f := newLibraryFixture(t, endpoint)
	locks := []*client.Lock{f.acquireLock("first"), f.acquireLock("second"), f.acquireLock("third")}
	<-releasedCtx.Done()
	for _, lock := range locks {
		testutil.RequireNoError(t, context.Cause(lock.Context()))
		testutil.RequireResult(upstream.Delete(f.ctx, lock.Key))(t)
		f.waitForCause(lock.Context(), client.ErrLockLost)
	}
}

func startGRPCProxy(t *testing.T, upstream string, flags ...string) string {
	address := fmt.Sprintf("%s.1:%d", cluster.ReserveSubnet(t), cluster.ClientPort)
	arguments := append([]string{cluster.BuildTool(t, "etcd"), "grpc-proxy", "start", "--endpoints", upstream, "--listen-addr", address, "--data-dir", t.TempDir()}, flags...)
	cluster.StartProgram(t, "grpc-proxy", arguments...).WaitForLog("listening for gRPC proxy client requests")
	return address
}

// staleRenewalStream acknowledges renewals without forwarding them. To a client, a delayed response of an earlier renewal is the same.
type staleRenewalStream struct {
	grpc.ServerStream
	ttlSeconds int64
}

func (s staleRenewalStream) answerRenewals() (err error) {
	for err == nil {
		var request etcdserverpb.LeaseKeepAliveRequest
		if err = s.RecvMsg(&request); err == nil {
			response := &etcdserverpb.LeaseKeepAliveResponse{ID: request.ID}
			if request.ID != 0 {
				response.TTL = s.ttlSeconds
			}
			err = s.SendMsg(response)
		}
	}
	return err
}

func startStaleRenewalRelay(t *testing.T, upstream *clientv3.Client, ttlSeconds int64) string {
	relayAddress, _ := startRestartableServer(t, func() *grpc.Server {
		return newRelayServer(upstream, func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handleCall grpc.StreamHandler) error {
			if info.FullMethod == etcdserverpb.Lease_LeaseKeepAlive_FullMethodName {
				return staleRenewalStream{stream, ttlSeconds}.answerRenewals()
			}
			return handleCall(service, stream)
		})
	})
	return relayAddress
}

func TestSessionThroughGRPCProxyCountsOnlyExecutedRenewals(t *testing.T) {
	t.Parallel()
	const ttlSeconds = 15
	c, etcdAddress := cluster.Start(t, cluster.Options{ReplicaCount: 1}), cluster.StartEtcd(t)
	relayAddress := startStaleRenewalRelay(t, c.NewClient(etcdAddress), ttlSeconds)
	openSession := func(upstream string) *client.Session {
		store := openLibrary(t, client.Config{Endpoints: []string{startGRPCProxy(t, upstream)}, TTL: ttlSeconds * time.Second})
		return testutil.RequireResult(store.NewSession(t.Context()))(t)
	}
	healthy, stale := openSession(etcdAddress), openSession(relayAddress)
	time.Sleep(stale.GetTTL() * 4 / 5)
	testutil.RequireNoError(t, healthy.Context().Err())
	requireErrorIs(t, stale.Context().Err(), context.Canceled)
}

func TestSessionDetectsGRPCProxyAfterFailoverFromQuorate(t *testing.T) {
	t.Parallel()
	const ttlSeconds = 15
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	upstream := c.NewClient()
	grpcProxy := c.NewClient(startGRPCProxy(t, startStaleRenewalRelay(t, upstream, ttlSeconds)))
	endpoint, restartServer := startRestartableServer(t, func() *grpc.Server { return newRelayServer(upstream, nil) })
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: ttlSeconds * time.Second})
	session := testutil.RequireResult(store.NewSession(t.Context()))(t)
	restartServer(func() { upstream = grpcProxy })
	time.Sleep(session.GetTTL() * 4 / 5)
	requireErrorIs(t, session.Context().Err(), context.Canceled)
}

// It is not parallel, because a TTL of 2 s tolerates a delay of only 0.3 s behind grpc-proxy.
func TestShortSessionsLastBehindGRPCProxy(t *testing.T) {
	endpoints := []string{startGRPCProxy(t, cluster.StartEtcd(t))}
	var sessions []*client.Session
	for _, ttlSeconds := range []int{2, 3, 5, 9, 10} {
		store := openLibrary(t, client.Config{Endpoints: endpoints, TTL: time.Duration(ttlSeconds) * time.Second})
		sessions = append(sessions, testutil.RequireResult(store.NewSession(t.Context()))(t))
	}
	time.Sleep(5 * sessions[0].GetTTL())
	for _, session := range sessions {
		if session.Context().Err() != nil {
			t.Errorf("the session with TTL %v has ended: %v", session.GetTTL(), context.Cause(session.Context()))
		}
	}
}

// The response to a repeated renewal could not be matched with its send time.
func TestSessionDoesNotRepeatUnansweredRenewal(t *testing.T) {
	t.Parallel()
	upstream := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	var renewalCount atomic.Int64
	endpoint, _ := startRestartableServer(t, func() *grpc.Server {
		return newRelayServer(upstream, func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handleCall grpc.StreamHandler) error {
			if info.FullMethod != etcdserverpb.Lease_LeaseKeepAlive_FullMethodName {
				return handleCall(service, stream)
			}
			for request := new(etcdserverpb.LeaseKeepAliveRequest); stream.RecvMsg(request) == nil; {
				if request.ID != 0 {
					renewalCount.Add(1)
				} else if err := stream.SendMsg(&etcdserverpb.LeaseKeepAliveResponse{}); err != nil {
					return err
				}
			}
			return nil
		})
	})
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 12 * time.Second})
	session := testutil.RequireResult(store.NewSession(t.Context()))(t)
	time.Sleep(session.GetTTL() * 3 / 4)
	requireErrorIs(t, session.Context().Err(), context.Canceled)
	if count := renewalCount.Load(); count != 1 {
		t.Fatalf("the session sent %d renewals, expected 1", count)
	}
}

// slowProbeStream never forwards a renewal of lease 0. If isOrdered, that blocks the later renewals of the stream.
type slowProbeStream struct {
	grpc.ServerStream
	isOrdered bool
}

func (s slowProbeStream) RecvMsg(message any) error {
	for {
		if err := s.ServerStream.RecvMsg(message); err != nil || proto.Size(message.(proto.Message)) > 0 {
			return err
		}
		if s.isOrdered {
			<-s.Context().Done()
			return s.Context().Err()
		}
	}
}

// etcd and Quorate's proxy report a missing lease only after earlier writes.
func TestSessionWithUnansweredProbeCountsExecutedRenewals(t *testing.T) {
	t.Parallel()
	const ttlSeconds = 15
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	openSession := func(upstream *clientv3.Client, isOrdered bool) *client.Session {
		endpoint, _ := startRestartableServer(t, func() *grpc.Server {
			return newRelayServer(upstream, func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handleCall grpc.StreamHandler) error {
				if info.FullMethod == etcdserverpb.Lease_LeaseKeepAlive_FullMethodName {
					stream = slowProbeStream{stream, isOrdered}
				}
				return handleCall(service, stream)
			})
		})
		store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: ttlSeconds * time.Second})
		return testutil.RequireResult(store.NewSession(t.Context()))(t)
	}
	healthy := openSession(c.NewClient(), true)
	stale := openSession(c.NewClient(startGRPCProxy(t, startStaleRenewalRelay(t, c.NewClient(), ttlSeconds))), false)
	time.Sleep(stale.GetTTL() * 4 / 5)
	testutil.RequireNoError(t, healthy.Context().Err())
	requireErrorIs(t, stale.Context().Err(), context.Canceled)
}

func TestClientLogsInThroughGRPCProxy(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	endpoints := []string{startGRPCProxy(t, c.GetEndpoints()[0])}
	store := openLibrary(t, client.Config{Endpoints: endpoints, Username: "worker", Password: "worker"})
	testutil.RequireResult(store.Put(testutil.NewContext(t), "job", ""))(t)
	enableWorkerAuth(t, c, "job")
	testutil.RequireResult(store.Put(testutil.NewContext(t), "job", ""))(t)
	_, err := store.Put(testutil.NewContext(t), "denied", "")
	requireErrorIs(t, err, rpctypes.ErrPermissionDenied)
}

// A remaining TTL of 1 s keeps a session with a TTL of 2 s for only 0.4 s after the call was sent.
func TestKnownIssueShortSessionEndsBehindDistantGRPCProxy(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	backend := &cluster.Backend{Address: startGRPCProxy(t, cluster.StartEtcd(t))}
	backend.ResponseDelay.Store(int64(200 * time.Millisecond))
	checkSessionLasts(t, cluster.StartBalancer(t, backend), 2*time.Second)
}

// Each grpc-proxy answers only after its own next renewal.
func TestSessionLastsBehindTwoGRPCProxies(t *testing.T) {
	t.Parallel()
	checkSessionLasts(t, startGRPCProxy(t, startGRPCProxy(t, cluster.StartEtcd(t))), client.DefaultTTL)
}

func checkSessionLasts(t *testing.T, endpoint string, ttl time.Duration) {
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: ttl})
	session := testutil.RequireResult(store.NewSession(t.Context()))(t)
	select {
	case <-session.Context().Done():
		t.Fatalf("the session with TTL %v has ended: %v", ttl, context.Cause(session.Context()))
	case <-time.After(25 * time.Second):
	}
}
