package clients

import (
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// responseDelayer calls beforeResponse when a relayed call has been executed.
type responseDelayer struct {
	grpc.ServerStream
	beforeResponse func()
}

func (s responseDelayer) SendMsg(message any) error {
	s.beforeResponse()
	return s.ServerStream.SendMsg(message)
}

// The grant or the deletion precedes the response to Acquire, so its event finds the watch idle. With a TTL of
// 10 minutes, no renewal makes up for an event that is missed.
func TestNextContenderTakesOverIdleWatchWithItsEvents(t *testing.T) {
	t.Parallel()
	// On a busy machine, a watch can expire between two rounds.
	const minReuseCount = 4
	const eventDelay = 10 * time.Millisecond
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	var watchRequestCount atomic.Int32
	changes := make(chan func(), 1)
	endpoint := startRelay(t, f.stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		switch method {
		case etcdserverpb.Watch_Watch_FullMethodName:
			return forwardCall(requestCounter{stream, &watchRequestCount})
		case coordinationpb.Coordination_Acquire_FullMethodName:
			return forwardCall(responseDelayer{stream, func() {
				(<-changes)()
				time.Sleep(eventDelay)
			}})
		}
		return forwardCall(stream)
	})
	waiter := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 10 * time.Minute})
	changes <- func() {}
	otherLock := testutil.RequireResult(waiter.Lock(f.ctx, f.name+"-other"))(t)
	for round, reuseCount := 0, 0; reuseCount < minReuseCount; round++ {
		holder := testutil.RequireResult(f.store.Lock(f.ctx, f.name))(t)
		previousRequestCount := watchRequestCount.Load()
		if round%2 == 0 {
			changes <- func() { _ = holder.Unlock() }
			testutil.RequireNoError(t, testutil.RequireResult(waiter.Lock(f.ctx, f.name))(t).Unlock())
		} else {
			changes <- func() { _, _ = f.stock.Delete(f.ctx, f.name+"/", clientv3.WithPrefix()) }
			_, err := waiter.Lock(f.ctx, f.name)
			requireErrorIs(t, err, client.ErrLockLost)
		}
		testutil.RequireNoError(t, holder.Unlock())
		if watchRequestCount.Load() == previousRequestCount {
			reuseCount++
		}
	}
	testutil.RequireNoError(t, otherLock.Unlock())
	// The last request cancels the idle watch.
	testutil.WaitUntil(t, "each creation has a cancellation", func() bool { return watchRequestCount.Load()%2 == 0 })
}

// An idle watch would add two events to each grant.
func TestClientWithOneNameCreatesWatchForEachWait(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	var watchRequestCount atomic.Int32
	endpoint := startRelay(t, f.stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		if method == etcdserverpb.Watch_Watch_FullMethodName {
			stream = requestCounter{stream, &watchRequestCount}
		}
		return forwardCall(stream)
	})
	waiter := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 10 * time.Minute})
	for round := range int32(4) {
		holder := testutil.RequireResult(f.store.Lock(f.ctx, f.name))(t)
		result := make(chan error, 1)
		go func() {
			lock, err := waiter.Lock(f.ctx, f.name)
			if err == nil {
				err = lock.Unlock()
			}
			result <- err
		}()
		testutil.WaitUntil(t, "the wait has a new watch", func() bool { return watchRequestCount.Load() == 2*round+1 })
		testutil.RequireNoError(t, holder.Unlock())
		testutil.RequireNoError(t, <-result)
	}
}
