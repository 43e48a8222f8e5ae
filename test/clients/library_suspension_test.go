package clients

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const suspensionTTL = 4 * time.Second

// startSuspendable runs work that ends only with its context. periods receives the context of each call.
func startSuspendable(ctx context.Context, lock *client.Lock) (periods <-chan context.Context, result <-chan error) {
	contexts := make(chan context.Context, 100)
	errs := make(chan error, 1)
	go func() {
		errs <- lock.RunSuspendable(ctx, func(ctx context.Context) error {
			contexts <- ctx
			<-ctx.Done()
			return ctx.Err()
		})
	}()
	return contexts, errs
}

// stopQuorum kills two of three replicas, and returns a function that starts them again.
func stopQuorum(c *cluster.Cluster) (restoreQuorum func()) {
	for _, replica := range c.Replicas[:2] {
		replica.Kill()
	}
	return func() {
		for _, replica := range c.Replicas[:2] {
			replica.Start()
		}
	}
}

func TestSuspendedLocksAndWaitersOutlastOutage(t *testing.T) {
	t.Parallel()
	for _, route := range []string{"Replicas", "Proxy"} {
		t.Run(route, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, cluster.Options{})
			endpoints := c.GetEndpoints()
			if route == "Proxy" {
				endpoints = []string{c.StartProxy().ClientAddress}
			}
			f := newLibraryFixture(t, c.GetEndpoints()...)
			f.store = openLibrary(t, client.Config{Endpoints: endpoints, TTL: 2 * suspensionTTL})
			lock := f.acquireLock(f.name)
			neighbor := f.acquireLock("neighbor")
			earlierCtx := lock.Context()
			periods, _ := startSuspendable(f.ctx, lock)
			first := <-periods
			waitForLock := f.startLock(2)
			queued := testutil.RequireResult(f.stock.Get(f.ctx, f.name+"/", clientv3.WithLastCreate()...))(t).Kvs[0]

			restoreQuorum := stopQuorum(c)
			f.waitForCause(first, client.ErrSuspended)
			f.waitForCause(neighbor.Context(), client.ErrLeaseUnconfirmed)
			time.Sleep(lock.GetRemainingTTL() + time.Second)
			if len(periods) > 0 {
				t.Fatal("the work has resumed without a quorum")
			}
			restoreQuorum()

			select {
			case second := <-periods:
				testutil.RequireResult(lock.Commit(second))(t)
			case <-f.ctx.Done():
				t.Fatal("the work has not resumed")
			}
			requireErrorIs(t, earlierCtx.Err(), context.Canceled)
			// The lease lives on, so the lock that is not suspendable needs a release.
			waitForContenderCount(t, f.stock, "neighbor", 0)
			testutil.RequireNoError(t, lock.Unlock())
			if token := waitForLock().Token; token != queued.CreateRevision {
				t.Fatalf("the waiter has token %d, expected its position %d", token, queued.CreateRevision)
			}
		})
	}
}

// newDisconnectableFixture returns a fixture whose store gets no watch event, and no other response after disconnect.
func newDisconnectableFixture(t *testing.T, config client.Config) (f libraryFixture, disconnect, reconnect func()) {
	f = newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	relayAddress := startRelay(t, f.stock, func(
		method string, stream grpc.ServerStream, forwardCall forwardFunc,
	) error {
		if method == etcdserverpb.Watch_Watch_FullMethodName {
			<-stream.Context().Done()
			return nil
		}
		return forwardCall(stream)
	})
	backend := &cluster.Backend{Address: relayAddress}
	config.Endpoints = []string{cluster.StartBalancer(t, backend)}
	config.TTL = suspensionTTL
	f.store = openLibrary(t, config)
	return f, func() { backend.ResponseDelay.Store(int64(time.Hour)) }, func() { backend.ResponseDelay.Store(0) }
}

func TestSuspendedLockDoesNotResumeAfterLoss(t *testing.T) {
	t.Parallel()
	losses := map[string]func(libraryFixture, *client.Lock){
		"Break": func(f libraryFixture, lock *client.Lock) { f.breakLock(lock.Name, lock.Token) },
		"Deletion": func(f libraryFixture, lock *client.Lock) {
			testutil.RequireResult(f.stock.Delete(f.ctx, lock.Key))(f.t)
		},
		"Revocation": func(f libraryFixture, lock *client.Lock) {
			testutil.RequireResult(f.stock.Revoke(f.ctx, f.getStoredLease(lock)))(f.t)
		},
	}
	for name, loseLock := range losses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, disconnect, reconnect := newDisconnectableFixture(t, client.Config{})
			lock := f.acquireLock("job")
			periods, result := startSuspendable(f.ctx, lock)
			first := <-periods
			disconnect()
			f.waitForCause(first, client.ErrSuspended)
			loseLock(f, lock)
			reconnect()
			expected := client.ErrLockLost
			if name == "Revocation" {
				expected = client.ErrLeaseEnded
			}
			requireErrorIs(t, <-result, expected)
			if len(periods) > 0 {
				t.Fatal("the work has resumed without its lock")
			}
		})
	}
}

func TestSuspensionEndsAtItsTimeout(t *testing.T) {
	t.Parallel()
	f, disconnect, _ := newDisconnectableFixture(t, client.Config{SuspensionTimeout: time.Second})
	periods, result := startSuspendable(f.ctx, f.acquireLock("job"))
	first := <-periods
	disconnect()
	f.waitForCause(first, client.ErrSuspended)
	requireErrorIs(t, <-result, client.ErrLeaseUnconfirmed)
	waitForContenderCount(t, f.stock, "job", 0)
}
