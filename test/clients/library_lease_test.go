package clients

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// These tests cover locks that share a lease.

func (f libraryFixture) getStoredLease(lock *client.Lock) clientv3.LeaseID {
	return clientv3.LeaseID(testutil.RequireResult(f.stock.Get(f.ctx, lock.Key))(f.t).Kvs[0].Lease)
}

// leaseHolder is a lock or a session.
type leaseHolder interface {
	Context() context.Context
	GetTTL() time.Duration
	GetRemainingTTL() time.Duration
}

// waitForRenewal returns once a renewal that was sent after this call has extended lock.
func waitForRenewal(t *testing.T, lock leaseHolder) {
	t.Helper()
	startTime := time.Now()
	testutil.WaitUntil(t, "the lock is extended", func() bool {
		testutil.RequireNoError(t, context.Cause(lock.Context()))
		minRemainingTTL := lock.GetTTL() - time.Since(startTime)
		return lock.GetRemainingTTL() > minRemainingTTL
	})
}

// callCounts has a counter for each method.
type callCounts struct{ counters sync.Map }

func (c *callCounts) getCounter(method string) *atomic.Int64 {
	counter, _ := c.counters.LoadOrStore(method, &atomic.Int64{})
	return counter.(*atomic.Int64)
}

// It is not parallel, because it counts goroutines.
func TestThousandsOfLocksShareOneLease(t *testing.T) {
	const lockCount, maxAddedGoroutineCount = 8000, 200
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	var counts callCounts
	endpoint := startRelay(t, f.stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		counts.getCounter(method).Add(1)
		return forwardCall(stream)
	})
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 20 * time.Second})
	goroutineCount := runtime.NumGoroutine()
	locks := make([]*client.Lock, lockCount)
	var calls errgroup.Group
	calls.SetLimit(64)
	for index := range locks {
		calls.Go(func() (err error) {
			locks[index], err = store.Lock(f.ctx, fmt.Sprint("jobs/", index))
			return err
		})
	}
	testutil.RequireNoError(t, calls.Wait())
	waitForRenewal(t, locks[lockCount-1])
	if leases := testutil.RequireResult(f.stock.Leases(f.ctx))(t).Leases; len(leases) != 1 {
		t.Errorf("the locks have %d leases, expected 1", len(leases))
	}
	if addedCount := runtime.NumGoroutine() - goroutineCount; addedCount > maxAddedGoroutineCount {
		t.Errorf("the locks have added %d goroutines, expected at most %d", addedCount, maxAddedGoroutineCount)
	}
	// The bound leaves room for probes, hedged renewals and failovers on a busy machine.
	for _, method := range []string{
		etcdserverpb.Lease_LeaseKeepAlive_FullMethodName, coordinationpb.Coordination_ListContenders_FullMethodName,
		etcdserverpb.Watch_Watch_FullMethodName, etcdserverpb.KV_Txn_FullMethodName,
	} {
		if callCount := counts.getCounter(method).Load(); callCount > lockCount/100 {
			t.Errorf("%s was called %d times, expected no call for each lock", method, callCount)
		}
	}

	testutil.RequireResult(f.stock.Delete(f.ctx, locks[0].Key))(t)
	f.waitForCause(locks[0].Context(), client.ErrLockLost)
	waitForRenewal(t, locks[lockCount-1])
	testutil.RequireNoError(t, store.Close())
	requireKeyCount(t, f.ctx, f.stock, "jobs/", 0)
}

func TestGetLeaseMovesLockOffSharedLease(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	neighbor, lock := f.acquireLock("neighbor"), f.acquireLock(f.name)
	waitForLock := f.startLock(2)
	leaseID := lock.GetLease()
	if f.getStoredLease(lock) != leaseID || f.getStoredLease(neighbor) == leaseID {
		t.Fatalf("GetLease returned %x, expected the lease of only the lock's key", leaseID)
	}
	testutil.RequireResult(lock.Commit(lock.Context(), clientv3.OpPut("attached", "", clientv3.WithLease(leaseID))))(t)
	testutil.RequireNoError(t, lock.Proclaim(lock.Context(), "moved"))
	f.requireLocked()
	testutil.RequireNoError(t, lock.Unlock())
	requireKeyCount(t, f.ctx, f.stock, "attached", 0)
	testutil.RequireNoError(t, waitForLock().Unlock())
	testutil.RequireResult(neighbor.Commit(neighbor.Context()))(t)
}

func (f libraryFixture) breakLock(name string, token int64) {
	f.t.Helper()
	request := &coordinationpb.BreakRequest{Name: []byte(name), Token: token}
	service := coordinationpb.NewCoordinationClient(f.stock.ActiveConnection())
	if testutil.RequireResult(service.Break(f.ctx, request))(f.t).Holder == nil {
		f.t.Fatalf("%q is not held with token %d", name, token)
	}
}

func TestBrokenLockIsHeldUntilUnlock(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	neighbor, lock := f.acquireLock("neighbor"), f.acquireLock(f.name)
	waitForLock := f.startLock(2)
	f.breakLock(f.name, lock.Token)
	f.waitForCause(lock.Context(), client.ErrLockLost)
	requireErrorIs(t, lock.Proclaim(f.ctx, ""), client.ErrLockLost)
	f.requireLocked()
	testutil.RequireResult(lock.Commit(f.ctx, clientv3.OpPut("checkpoint", "")))(t)
	testutil.RequireNoError(t, lock.Unlock())
	waitForLock()
	testutil.RequireResult(neighbor.Commit(neighbor.Context()))(t)
}

func TestHolderWithoutWatchStopsBeforeSuccessorOfBreak(t *testing.T) {
	t.Parallel()
	for name, canList := range map[string]bool{"WatchIsStuck": true, "ReadsAreDenied": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
			endpoint := startRelay(t, f.stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
				if method == etcdserverpb.Watch_Watch_FullMethodName {
					<-stream.Context().Done()
				}
				if method == coordinationpb.Coordination_ListContenders_FullMethodName && !canList {
					return rpctypes.ErrGRPCPermissionDenied
				}
				return forwardCall(stream)
			})
			store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 8 * time.Second})
			lock := testutil.RequireResult(store.Lock(f.ctx, f.name))(t)
			neighbor := testutil.RequireResult(store.Lock(f.ctx, "neighbor"))(t)
			waitForLock := f.startLock(2)
			f.breakLock(f.name, lock.Token)
			if canList {
				f.waitForCause(lock.Context(), client.ErrLockLost)
			} else {
				f.waitForCause(lock.Context(), client.ErrLeaseUnconfirmed)
			}
			waitForLock()
			if remainingTTL := lock.GetRemainingTTL(); remainingTTL > 0 {
				t.Fatalf("the successor started %v before the end of the holder's TTL", remainingTTL)
			}
			if canList {
				waitForRenewal(t, neighbor)
			}
		})
	}
}

func TestHolderWithoutReadPermissionNoticesBreak(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	f := newLibraryFixture(t, c.GetEndpoints()...)
	enableAuth(t, f.stock)
	f.stock = logInUser(t, c, "root")
	config := client.Config{Endpoints: c.GetEndpoints(), Username: "worker", Password: "worker", TTL: 8 * time.Second}
	lock := testutil.RequireResult(openLibrary(t, config).Lock(f.ctx, "jobs/a"))(t)
	writeOnly := clientv3.PermissionType(clientv3.PermWrite)
	testutil.RequireResult(f.stock.RoleGrantPermission(f.ctx, "worker", "jobs/", "jobs0", writeOnly))(t)
	waitForRenewal(t, lock)
	f.breakLock(lock.Name, lock.Token)
	cluster.WaitForKeyCount(t, f.stock, lock.Key, 0)
	if lock.Context().Err() == nil || lock.GetRemainingTTL() > 0 {
		t.Fatalf("the deleted lock has cause %v and remaining TTL %v", context.Cause(lock.Context()), lock.GetRemainingTTL())
	}
}

// An unrenewable lease keeps its keys until its deadline.
func TestCloseRevokesUnrenewableLease(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	store := openLibrary(t, client.Config{Endpoints: f.stock.Endpoints(), TTL: 15 * time.Second})
	session := testutil.RequireResult(store.NewSession(f.ctx))(t)
	response := testutil.RequireResult(tryLock(f.ctx, f.stock, "job", int64(session.GetLease())))(t)
	f.breakLock("job", response.Header.Revision)
	f.waitForCause(session.Context(), client.ErrLeaseEnded)
	requireKeyCount(t, f.ctx, f.stock, "job", 1)
	testutil.RequireNoError(t, session.Close())
	requireKeyCount(t, f.ctx, f.stock, "job", 0)
}

func TestLockIsNotData(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	lock := f.acquireLock("counter")
	events := f.stock.Watch(f.ctx, "counter", clientv3.WithRev(1))
	isAbsent := clientv3.Compare(clientv3.CreateRevision("counter"), "=", 0)
	expectedValues := []string{"1", "", "2"}
	for _, operation := range []clientv3.Op{
		clientv3.OpTxn([]clientv3.Cmp{isAbsent}, []clientv3.Op{clientv3.OpPut("counter", "1")}, nil),
		clientv3.OpDelete("counter"),
	} {
		testutil.RequireResult(lock.Commit(f.ctx, operation))(t)
	}
	testutil.RequireNoError(t, lock.Unlock())
	testutil.RequireResult(f.stock.Put(f.ctx, "counter", "2"))(t)
	for len(expectedValues) > 0 {
		response := <-events
		testutil.RequireNoError(t, f.ctx.Err())
		for _, event := range response.Events {
			if string(event.Kv.Value) != expectedValues[0] {
				t.Fatalf("the event is %v, expected the values %q", event, expectedValues)
			}
			expectedValues = expectedValues[1:]
		}
	}
}

func TestWaiterLeavesFrozenServerWhileRenewalsSucceed(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	first, second := c.StartProxy(), c.StartProxy()
	f := newLibraryFixture(t, c.GetEndpoints()...)
	holder := f.acquireLock(f.name)
	// The main connection reaches the first proxy, and all later connections the second.
	backends := []*cluster.Backend{{Address: first.ClientAddress}}
	for range 100 {
		backends = append(backends, &cluster.Backend{Address: second.ClientAddress})
	}
	f.store = openLibrary(t, client.Config{Endpoints: []string{cluster.StartBalancer(t, backends...)}})
	neighbor, waitForLock := f.acquireLock("neighbor"), f.startLock(2)
	waitForRenewal(t, neighbor)
	first.Pause()
	testutil.RequireNoError(t, holder.Unlock())
	releaseTime := time.Now()
	lock := waitForLock()
	// gRPC's pings alone would end the main connection only after the default TTL.
	if delay := time.Since(releaseTime); delay > client.DefaultTTL {
		t.Errorf("Lock returned %v after its grant, expected less than the TTL", delay)
	}
	waitForRenewal(t, neighbor)
	testutil.RequireResult(lock.Commit(f.ctx))(t)
}
