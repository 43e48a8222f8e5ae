package clients

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// These tests lose or delay a command of a lock.

// interruptedCall is a unary call that a relay has received, and has neither forwarded nor answered.
type interruptedCall struct {
	libraryFixture
	method  string
	request *emptypb.Empty
	failure chan error
}

// forwardCall executes the call, whose client gets no response from it.
func (c interruptedCall) forwardCall() error {
	return c.stock.ActiveConnection().Invoke(c.ctx, c.method, c.request, &emptypb.Empty{})
}

// failCall leaves the client with an unknown outcome.
func (c interruptedCall) failCall() {
	c.failure <- status.Error(codes.Unavailable, "the response was lost")
}

// newInterruptingFixture returns a fixture whose store sends its first call of method to the channel instead of the
// cluster. Another lock keeps the store's shared lease alive.
func newInterruptingFixture(t *testing.T, method string) (libraryFixture, <-chan interruptedCall) {
	return newRoutedInterruptingFixture(t, method, func(relayAddress string) string { return relayAddress })
}

// newRoutedInterruptingFixture connects the store to the result of buildEndpoint instead of the relay itself.
func newRoutedInterruptingFixture(
	t *testing.T, method string, buildEndpoint func(relayAddress string) string,
) (libraryFixture, <-chan interruptedCall) {
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	calls := make(chan interruptedCall, 1)
	var isArmed atomic.Bool
	template := interruptedCall{libraryFixture: f, method: method, request: &emptypb.Empty{}, failure: make(chan error, 1)}
	endpoint := startRelay(t, f.stock, func(calledMethod string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		if calledMethod != method || !isArmed.Swap(false) {
			return forwardCall(stream)
		}
		if err := stream.RecvMsg(template.request); err != nil {
			return err
		}
		calls <- template
		select {
		case err := <-template.failure:
			return err
		case <-stream.Context().Done():
			return io.EOF
		}
	})
	f.store = openLibrary(t, client.Config{Endpoints: []string{buildEndpoint(endpoint)}, TTL: 10 * time.Minute})
	neighbor := f.acquireLock("neighbor")
	t.Cleanup(func() { testutil.RequireNoError(t, context.Cause(neighbor.Context())) })
	isArmed.Store(true)
	return f, calls
}

// startCall runs call in the background, and returns a function that waits for its result.
func startCall[Result any](call func() (Result, error)) (waitForResult func() (Result, error)) {
	var result Result
	errs := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		errs <- err
	}()
	return func() (Result, error) {
		err := <-errs
		return result, err
	}
}

func requireStaleEpoch(t *testing.T, err error) {
	t.Helper()
	if reason := coordinationpb.GetFailure(err).GetReason(); reason != coordinationpb.Failure_REASON_STALE_EPOCH {
		t.Fatalf("the late command returned %v, expected a stale epoch", err)
	}
}

// The former link still answers probes, so the client would wait there for an ordinary write.
func TestLockCommandsFollowClientFromSlowLink(t *testing.T) {
	t.Parallel()
	t.Run("Acquire", func(t *testing.T) { checkCallLeavesSlowLink(t, coordinationpb.Coordination_Acquire_FullMethodName) })
	t.Run("Release", func(t *testing.T) { checkCallLeavesSlowLink(t, coordinationpb.Coordination_Release_FullMethodName) })
}

func TestReadFollowsClientFromSlowLink(t *testing.T) {
	t.Parallel()
	f, calls, firstLink := newBalancedInterruptingFixture(t, coordinationpb.Coordination_ListContenders_FullMethodName)
	waitForLeader := startCall(func() (client.Leader, error) { return f.store.GetLeader(f.ctx, "neighbor") })
	<-calls
	firstLink.ResponseDelay.Store(int64(150 * time.Millisecond))
	testutil.RequireResult(waitForLeader())(t)
}

// newBalancedInterruptingFixture also returns the backend of the store's first connection.
func newBalancedInterruptingFixture(
	t *testing.T, method string,
) (f libraryFixture, calls <-chan interruptedCall, firstLink *cluster.Backend) {
	firstLink = &cluster.Backend{}
	f, calls = newRoutedInterruptingFixture(t, method, func(relayAddress string) string {
		firstLink.Address = relayAddress
		otherLinks := slices.Repeat([]*cluster.Backend{{Address: relayAddress}}, 1000)
		return cluster.StartBalancer(t, append([]*cluster.Backend{firstLink}, otherLinks...)...)
	})
	return f, calls, firstLink
}

func checkCallLeavesSlowLink(t *testing.T, method string) {
	t.Parallel()
	f, calls, firstLink := newBalancedInterruptingFixture(t, method)
	waitForLock := startCall(func() (*client.Lock, error) {
		lock, err := f.store.Lock(f.ctx, "job")
		if err == nil {
			// The release continues after a timeout.
			_ = lock.Unlock()
		}
		return lock, err
	})
	<-calls
	firstLink.ResponseDelay.Store(int64(150 * time.Millisecond))
	testutil.RequireResult(waitForLock())(t)
	testutil.WaitUntil(t, "the lock is released", func() bool {
		return testutil.RequireResult(f.stock.Get(f.ctx, "job/", clientv3.WithPrefix()))(t).Count == 0
	})
}

func TestLockAdoptsContenderOfUnansweredAcquire(t *testing.T) {
	t.Parallel()
	f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Acquire_FullMethodName)
	waitForLock := startCall(func() (*client.Lock, error) { return f.store.TryLock(f.ctx, "job") })
	call := <-calls
	testutil.RequireNoError(t, call.forwardCall())
	expected := testutil.RequireResult(f.stock.Get(f.ctx, "job/", clientv3.WithPrefix()))(t).Kvs[0]
	call.failCall()
	lock := testutil.RequireResult(waitForLock())(t)
	if lock.Token != expected.CreateRevision {
		t.Fatalf("the token is %d, expected that of %v", lock.Token, expected)
	}
	testutil.RequireNoError(t, lock.Unlock())
	requireStaleEpoch(t, call.forwardCall())
	requireKeyCount(t, f.ctx, f.stock, "job", 0)
}

func TestCanceledLockLeavesNoContender(t *testing.T) {
	t.Parallel()
	for _, isExecuted := range []bool{false, true} {
		f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Acquire_FullMethodName)
		ctx, cancel := context.WithCancel(f.ctx)
		waitForLock := startCall(func() (*client.Lock, error) { return f.store.Lock(ctx, "job") })
		call := <-calls
		if isExecuted {
			testutil.RequireNoError(t, call.forwardCall())
		}
		cancel()
		_, err := waitForLock()
		requireErrorIs(t, err, context.Canceled)
		testutil.RequireNoError(t, f.acquireLock("job").Unlock())
		requireStaleEpoch(t, call.forwardCall())
		requireKeyCount(t, f.ctx, f.stock, "job", 0)
	}
}

func TestRepeatedAcquireDoesNotAdoptDeletedGrant(t *testing.T) {
	t.Parallel()
	f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Acquire_FullMethodName)
	var isMutexHeld atomic.Bool
	waitForOverlap := startCall(func() (bool, error) {
		_, err := f.store.Lock(f.ctx, "job")
		return isMutexHeld.Load(), err
	})
	call := <-calls
	testutil.RequireNoError(t, call.forwardCall())
	testutil.RequireResult(f.stock.Delete(f.ctx, "job/", clientv3.WithPrefix()))(t)
	mutex := concurrency.NewMutex(testutil.RequireResult(concurrency.NewSession(f.stock))(t), "job")
	testutil.RequireNoError(t, mutex.Lock(f.ctx))
	isMutexHeld.Store(true)
	call.failCall()
	waitForContenderCount(t, f.stock, "job", 2)
	isMutexHeld.Store(false)
	testutil.RequireNoError(t, mutex.Unlock(f.ctx))
	if testutil.RequireResult(waitForOverlap())(t) {
		t.Fatal("Lock has returned while the mutex is held")
	}
	requireKeyCount(t, f.ctx, f.stock, "job", 1)
}

func TestTryLockFailsIfTryLockOfEtcdPrecedesItsAcquire(t *testing.T) {
	t.Parallel()
	f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Acquire_FullMethodName)
	waitForLock := startCall(func() (*client.Lock, error) { return f.store.TryLockAny(f.ctx, "job") })
	call := <-calls
	testutil.RequireResult(tryLock(f.ctx, f.stock, "job", grantLease(t, f.stock)))(t)
	call.failCall()
	_, err := waitForLock()
	requireErrorIs(t, err, client.ErrLocked)
	requireKeyCount(t, f.ctx, f.stock, "job/", 0)
}

func TestLateReleaseFreesNoLaterGrant(t *testing.T) {
	t.Parallel()
	f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Release_FullMethodName)
	first := f.acquireLock("job")
	waitForUnlock := startCall(func() (any, error) { return nil, first.Unlock() })
	call := <-calls
	call.failCall()
	testutil.RequireResult(waitForUnlock())(t)
	second := f.acquireLock("job")
	if second.Key != first.Key {
		t.Fatalf("the second key is %q, expected the same lease as in %q", second.Key, first.Key)
	}
	requireStaleEpoch(t, call.forwardCall())
	testutil.RequireResult(second.Commit(f.ctx))(t)
}

func TestLateProclaimDoesNotReplaceLaterValue(t *testing.T) {
	t.Parallel()
	f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Proclaim_FullMethodName)
	lock := testutil.RequireResult(f.store.Campaign(f.ctx, "job", "initial"))(t)
	ctx, cancel := context.WithCancel(f.ctx)
	waitForProclaim := startCall(func() (any, error) { return nil, lock.Proclaim(ctx, "earlier") })
	call := <-calls
	cancel()
	_, err := waitForProclaim()
	requireErrorIs(t, err, client.ErrOutcomeUnknown)
	testutil.RequireNoError(t, lock.Proclaim(f.ctx, "later"))
	requireStaleEpoch(t, call.forwardCall())
	if leader := testutil.RequireResult(f.store.GetLeader(f.ctx, "job"))(t); leader.Value != "later" {
		t.Fatalf("the leader is %+v, expected the later value", leader)
	}
}

func TestUnansweredTransferKeepsLock(t *testing.T) {
	t.Parallel()
	for _, isExecuted := range []bool{false, true} {
		f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Transfer_FullMethodName)
		lock := f.acquireLock("job")
		waitForLease := startCall(func() (clientv3.LeaseID, error) { return lock.GetLease(), nil })
		call := <-calls
		if isExecuted {
			testutil.RequireNoError(t, call.forwardCall())
		}
		call.failCall()
		if expected := testutil.RequireResult(waitForLease())(t); f.getStoredLease(lock) != expected {
			t.Fatalf("the key has lease %x, expected %x", f.getStoredLease(lock), expected)
		}
		testutil.RequireNoError(t, errors.Join(context.Cause(lock.Context()), lock.Proclaim(f.ctx, ""), lock.Unlock()))
		requireKeyCount(t, f.ctx, f.stock, "job", 0)
	}
}

func TestRejectedReleaseEndsWithItsLease(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	endpoint := startRelay(t, f.stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		if method == coordinationpb.Coordination_Release_FullMethodName {
			return rpctypes.ErrGRPCPermissionDenied
		}
		return forwardCall(stream)
	})
	f.store = openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 10 * time.Minute})
	testutil.RequireNoError(t, f.acquireLock("job").Unlock())
	requireKeyCount(t, f.ctx, f.stock, "job", 0)
}

func TestWaiterLearnsOfGrantWithoutWatch(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	holder := f.acquireLock(f.name)
	endpoint := startRelay(t, f.stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		if method == etcdserverpb.Watch_Watch_FullMethodName {
			return rpctypes.ErrGRPCPermissionDenied
		}
		return forwardCall(stream)
	})
	f.store = openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 10 * time.Minute})
	waitForLock := f.startLock(2)
	testutil.RequireNoError(t, holder.Unlock())
	waitForLock()
}
