package clients

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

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
	address := fmt.Sprintf("%s.1:%d", cluster.ReserveSubnet(t), cluster.ClientPort)
	cluster.StartProgram(t, "grpc-proxy", cluster.BuildTool(t, "etcd"), "grpc-proxy", "start",
		"--endpoints", c.GetEndpoints()[0], "--listen-addr", address, "--data-dir", t.TempDir()).WaitForLog("listening for gRPC proxy client requests")
	upstream := c.NewClient(address)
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

// withholdingStream sends no response before the second request.
type withholdingStream struct {
	grpc.ServerStream
	requestCount int
	released     chan struct{}
}

func (s *withholdingStream) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	if s.requestCount++; s.requestCount == 2 {
		close(s.released)
	}
	return err
}

func (s *withholdingStream) SendMsg(message any) error {
	<-s.released
	return s.ServerStream.SendMsg(message)
}

// grpc-proxy holds a renewal for up to half a TTL. The relay holds the first until it is repeated, which needs no exact timing.
func TestSessionRepeatsLateRenewalOnlyToEtcd(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	openSession := func(upstream *clientv3.Client) *client.Session {
		endpoint, _ := startRestartableServer(t, func() *grpc.Server {
			return newRelayServer(upstream, func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handleCall grpc.StreamHandler) error {
				if info.FullMethod == etcdserverpb.Lease_LeaseKeepAlive_FullMethodName {
					stream = &withholdingStream{ServerStream: stream, released: make(chan struct{})}
				}
				return handleCall(service, stream)
			})
		})
		return testutil.RequireResult(openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 12 * time.Second}).NewSession(t.Context()))(t)
	}
	onEtcd, onQuorate := openSession(c.NewClient(cluster.StartEtcd(t))), openSession(c.NewClient())
	time.Sleep(onQuorate.GetTTL() * 3 / 4)
	testutil.RequireNoError(t, onEtcd.Context().Err())
	requireErrorIs(t, onQuorate.Context().Err(), context.Canceled)
}
