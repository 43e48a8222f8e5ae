package clients

import (
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// responseDroppingStream discards its responses.
type responseDroppingStream struct{ grpc.ServerStream }

func (responseDroppingStream) SendMsg(any) error { return nil }

func TestRepeatedEnqueueDoesNotAdoptEarlierGuard(t *testing.T) {
	t.Parallel()
	stock, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient(), testutil.NewContext(t)
	var hasDroppedResponse, isGranted atomic.Bool
	retryAllowed := make(chan struct{})
	endpoint, _ := startRestartableServer(t, func() *grpc.Server {
		return newRelayServer(stock, func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handleCall grpc.StreamHandler) error {
			if info.FullMethod != etcdserverpb.KV_Txn_FullMethodName {
				return handleCall(service, stream)
			}
			isFirst := !hasDroppedResponse.Swap(true)
			if isFirst {
				_ = handleCall(service, responseDroppingStream{stream})
			}
			select {
			case <-retryAllowed:
			case <-stream.Context().Done():
			}
			if isFirst {
				return status.Error(codes.Unavailable, "the response was lost")
			}
			return handleCall(service, stream)
		})
	})
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 10 * time.Minute})
	go func() {
		_, err := store.Lock(ctx, "job")
		isGranted.Store(err == nil)
	}()
	waitForContenderCount(t, stock, "job", 1)
	testutil.RequireResult(stock.Delete(ctx, "job/", clientv3.WithPrefix()))(t)
	mutex := concurrency.NewMutex(testutil.RequireResult(concurrency.NewSession(stock))(t), "job")
	testutil.RequireNoError(t, mutex.Lock(ctx))
	close(retryAllowed)
	testutil.WaitUntil(t, "the earlier guard is deleted or adopted", func() bool {
		return isGranted.Load() || testutil.RequireResult(stock.Get(ctx, "job"))(t).Count == 0
	})
	if waitForContenderCount(t, stock, "job", 2); isGranted.Load() {
		t.Fatal("Lock has returned while the mutex is held")
	}
	testutil.RequireNoError(t, mutex.Unlock(ctx))
	testutil.WaitUntil(t, "the lock is granted", isGranted.Load)
}
