package clients

import (
	"context"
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

// openLibraryWithLostResponse returns a client whose first transaction is applied, and fails when retryAllowed is closed.
func openLibraryWithLostResponse(t *testing.T, stock *clientv3.Client, retryAllowed <-chan struct{}) *client.Client {
	var hasDroppedResponse atomic.Bool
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
	return openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 10 * time.Minute})
}

func TestRepeatedEnqueueDoesNotAdoptEarlierGuard(t *testing.T) {
	t.Parallel()
	stock, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient(), testutil.NewContext(t)
	var isGranted atomic.Bool
	retryAllowed := make(chan struct{})
	store := openLibraryWithLostResponse(t, stock, retryAllowed)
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

func TestRepeatedEnqueueDoesNotKeepEarlierWaitMarker(t *testing.T) {
	t.Parallel()
	stock, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient(), testutil.NewContext(t)
	holder := testutil.RequireResult(callLock(ctx, stock, "job", grantLease(t, stock)))(t)
	retryAllowed, result := make(chan struct{}), make(chan error, 1)
	store := openLibraryWithLostResponse(t, stock, retryAllowed)
	go func() {
		_, err := store.Lock(ctx, "job")
		result <- err
	}()
	waitForContenderCount(t, stock, "job", 2)
	testutil.RequireResult(callUnlock(ctx, stock, holder.Key))(t)
	waiter := testutil.RequireResult(stock.Get(ctx, "job/", clientv3.WithPrefix()))(t).Kvs[0]
	testutil.RequireResult(stock.Delete(ctx, string(waiter.Key)))(t)
	close(retryAllowed)
	testutil.RequireNoError(t, <-result)
	if keys := testutil.RequireResult(stock.Get(ctx, "job/", clientv3.WithPrefix()))(t).Kvs; len(keys) != 1 {
		t.Fatalf("the queue has the keys %v, expected only the holder's", keys)
	}
}

func TestLockFailsIfTryLockPrecedesMarkerDeletion(t *testing.T) {
	t.Parallel()
	// TryLock reads the keys, enqueues, tries to create the guard, and deletes the wait marker.
	const markerDeletionNumber = 4
	stock, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient(), testutil.NewContext(t)
	testutil.RequireResult(stock.Put(ctx, "job", "data"))(t)
	replacement := []clientv3.Op{clientv3.OpDelete("job"), clientv3.OpPut("job", "try-lock", clientv3.WithLease(clientv3.LeaseID(grantLease(t, stock))))}
	var transactionCount atomic.Int64
	endpoint, _ := startRestartableServer(t, func() *grpc.Server {
		return newRelayServer(stock, func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handleCall grpc.StreamHandler) error {
			if info.FullMethod == etcdserverpb.Watch_Watch_FullMethodName {
				<-stream.Context().Done()
			}
			if info.FullMethod == etcdserverpb.KV_Txn_FullMethodName && transactionCount.Add(1) == markerDeletionNumber {
				for _, operation := range replacement {
					if _, err := stock.Do(ctx, operation); err != nil {
						return err
					}
				}
			}
			return handleCall(service, stream)
		})
	})
	_, err := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 10 * time.Minute}).TryLock(ctx, "job")
	requireErrorIs(t, err, client.ErrLocked)
}

func TestLockIsGrantedPromptlyAfterDataReplacesItsNewGuard(t *testing.T) {
	t.Parallel()
	stock, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient(), testutil.NewContext(t)
	testutil.RequireResult(stock.Put(ctx, "job", "try-lock", clientv3.WithLease(clientv3.LeaseID(grantLease(t, stock)))))(t)
	// The first transaction of Lock enqueues, and the second creates the guard.
	laterOperations := map[int64][]clientv3.Op{1: {clientv3.OpDelete("job")}, 2: {clientv3.OpDelete("job"), clientv3.OpPut("job", "data")}}
	var transactionCount atomic.Int64
	endpoint, _ := startRestartableServer(t, func() *grpc.Server {
		return newRelayServer(stock, func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handleCall grpc.StreamHandler) error {
			if err := handleCall(service, stream); err != nil || info.FullMethod != etcdserverpb.KV_Txn_FullMethodName {
				return err
			}
			for _, operation := range laterOperations[transactionCount.Add(1)] {
				if _, err := stock.Do(ctx, operation); err != nil {
					return err
				}
			}
			// The watch events precede the end of the call.
			time.Sleep(300 * time.Millisecond)
			return nil
		})
	})
	// The watch's first progress notice takes 20 s.
	lockCtx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	testutil.RequireResult(openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 10 * time.Minute}).Lock(lockCtx, "job"))(t)
}
