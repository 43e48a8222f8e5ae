package clients

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestDistantSessionsSurviveRejectedRenewals(t *testing.T) {
	t.Parallel()
	checkRejectedRenewals(t, 100)
}

func TestThousandsOfRejectedRenewalsEndNoOtherSession(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	checkRejectedRenewals(t, 5000)
}

func TestRetriesOfRejectedRenewalsAreLimitedUntilOneSucceeds(t *testing.T) {
	t.Parallel()
	const sessionCount, maxRetryCount, ttlSeconds = 100, 64, 30
	upstream := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	var rejectedLeases sync.Map
	var retryCount atomic.Int64
	permits := make(chan struct{}, 1)
	endpoint, _ := startRestartableServer(t, func() *grpc.Server {
		return newRelayServer(upstream, func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handleCall grpc.StreamHandler) error {
			if info.FullMethod != coordinationpb.Coordination_Renew_FullMethodName {
				return handleCall(service, stream)
			}
			var request coordinationpb.RenewRequest
			if err := stream.RecvMsg(&request); err != nil {
				return err
			}
			if _, isRetry := rejectedLeases.LoadOrStore(request.Lease, true); !isRetry {
				return rpctypes.ErrGRPCPermissionDenied
			}
			retryCount.Add(1)
			select {
			case <-permits:
				return stream.SendMsg(&coordinationpb.RenewResponse{Lease: request.Lease, TtlSeconds: ttlSeconds})
			case <-stream.Context().Done():
				retryCount.Add(-1)
				return stream.Context().Err()
			}
		})
	})
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: ttlSeconds * time.Second})
	var openers errgroup.Group
	for range sessionCount {
		openers.Go(func() error {
			_, err := store.NewSession(t.Context())
			return err
		})
	}
	testutil.RequireNoError(t, openers.Wait())
	testutil.WaitUntil(t, "the retries have started", func() bool { return retryCount.Load() >= maxRetryCount })
	time.Sleep(time.Second)
	// A hedged attempt or a change of the link counts a retry twice.
	testutil.WaitUntil(t, "the retries are at their limit", func() bool { return retryCount.Load() == maxRetryCount })
	permits <- struct{}{}
	testutil.WaitUntil(t, "all leases are retried", func() bool { return retryCount.Load() >= sessionCount })
}

// checkRejectedRenewals revokes the permission of deniedCount sessions. As many others must survive.
func checkRejectedRenewals(t *testing.T, deniedCount int) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	enableWorkerAuth(t, c, "--prefix denied/")
	backends := newBackends(c)
	store := openLibrary(t, client.Config{
		Endpoints: []string{cluster.StartBalancer(t, backends...)}, Username: "worker", Password: "worker", TTL: 15 * time.Second,
	})
	denied, permitted := make([]*client.Session, deniedCount), make([]*client.Session, deniedCount)
	var openers errgroup.Group
	openers.SetLimit(16)
	for index := range denied {
		openers.Go(func() (err error) {
			if permitted[index], err = store.NewSession(t.Context()); err != nil {
				return err
			}
			if denied[index], err = store.NewSession(t.Context()); err == nil {
				_, err = store.Put(t.Context(), fmt.Sprint("denied/", index), "", clientv3.WithLease(denied[index].GetLease()))
			}
			return err
		})
	}
	testutil.RequireNoError(t, openers.Wait())
	backends[0].ResponseDelay.Store(int64(200 * time.Millisecond))
	testutil.RequireResult(c.Replicas[0].RunEtcdctl("--user", "root:root", "role", "revoke-permission", "worker", "--prefix", "denied/"))(t)
	cluster.WaitUntil(t, "the denied sessions have ended", func() error {
		for index, session := range denied {
			if session.Context().Err() == nil {
				return fmt.Errorf("session %d is valid", index)
			}
		}
		return nil
	})
	time.Sleep(permitted[0].GetTTL() / 5)
	for index, session := range permitted {
		if session.Context().Err() != nil {
			t.Fatalf("permitted session %d has ended: %v", index, context.Cause(session.Context()))
		}
	}
	backends[0].ResponseDelay.Store(0)
}
