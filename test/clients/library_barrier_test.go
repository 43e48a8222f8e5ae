package clients

import (
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// startWait waits in the background at generation 0 of a barrier of two.
func (f libraryFixture) startWait(participant string) (waitForResult func() (any, error)) {
	return startCall(func() (any, error) { return nil, f.store.Barrier(f.name, 2).Wait(f.ctx, participant, 0) })
}

func (f libraryFixture) resetBarrier() {
	f.t.Helper()
	testutil.RequireResult(f.stock.Delete(f.ctx, f.name+"/", clientv3.WithPrefix()))(f.t)
}

func TestWaiterArrivesAgainAfterReset(t *testing.T) {
	t.Parallel()
	runOnEachRoute(t, map[string]func(*testing.T, libraryFixture){"FirstGeneration": func(t *testing.T, f libraryFixture) {
		waitForFirst := f.startWait("first")
		cluster.WaitForKeyCount(t, f.stock, f.name+"/arrived/0/first", 1)
		f.resetBarrier()
		testutil.RequireResult(f.startWait("second")())(t)
		testutil.RequireResult(waitForFirst())(t)
	}})
}

func TestPutOfOpenKeyEndsWait(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	waitForFirst := f.startWait("first")
	cluster.WaitForKeyCount(t, f.stock, f.name+"/arrived/0/first", 1)
	testutil.RequireResult(f.stock.Put(f.ctx, f.name+"/open", "1"))(t)
	testutil.RequireResult(waitForFirst())(t)
}

func TestCopyOfArrivalDoesNotCountAfterReset(t *testing.T) {
	t.Parallel()
	f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Arrive_FullMethodName)
	waitForFirst := f.startWait("first")
	call := <-calls
	testutil.RequireNoError(t, call.forwardCall())
	testutil.RequireResult(f.startWait("second")())(t)
	f.resetBarrier()
	call.failCall()
	testutil.RequireResult(waitForFirst())(t)
	if err := call.forwardCall(); coordinationpb.GetFailure(err).GetReason() != coordinationpb.Failure_REASON_BARRIER_CHANGED {
		t.Fatalf("the late arrival returned %v, expected REASON_BARRIER_CHANGED", err)
	}
	requireKeyCount(t, f.ctx, f.stock, f.name+"/", 0)
}

func TestUnansweredArrivalIsRepeatedAfterReset(t *testing.T) {
	t.Parallel()
	f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Arrive_FullMethodName)
	waitForFirst := f.startWait("first")
	call := <-calls
	testutil.RequireNoError(t, call.forwardCall())
	f.resetBarrier()
	call.failCall()
	cluster.WaitForKeyCount(t, f.stock, f.name+"/arrived/0/first", 1)
	testutil.RequireResult(f.startWait("second")())(t)
	testutil.RequireResult(waitForFirst())(t)
}

// The watch that the second participant joins has not yet delivered the reset that precedes its arrival.
func TestSharedWatchOfEarlierResetHidesNoOpening(t *testing.T) {
	t.Parallel()
	const participantCount = 3
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	watchOpened := make(chan struct{}, 1)
	watchReleased := make(chan struct{})
	endpoint := startRelay(t, f.stock, func(method string, stream grpc.ServerStream, forwardCall forwardFunc) error {
		if method == etcdserverpb.Watch_Watch_FullMethodName {
			select {
			case watchOpened <- struct{}{}:
			default:
			}
			select {
			case <-watchReleased:
			case <-stream.Context().Done():
			}
		}
		return forwardCall(stream)
	})
	delayed := openLibrary(t, client.Config{Endpoints: []string{endpoint}})
	startWait := func(store *client.Client, participant string) func() (any, error) {
		return startCall(func() (any, error) { return nil, store.Barrier(f.name, participantCount).Wait(f.ctx, participant, 0) })
	}
	startWait(delayed, "first")
	<-watchOpened
	f.resetBarrier()
	waitForSecond := startWait(delayed, "second")
	cluster.WaitForKeyCount(t, f.stock, f.name+"/arrived/0/second", 1)
	waitForThird := startWait(f.store, "third")
	testutil.RequireResult(startWait(f.store, "fourth")())(t)
	testutil.RequireResult(waitForThird())(t)
	f.resetBarrier()
	close(watchReleased)
	testutil.RequireResult(waitForSecond())(t)
	requireKeyCount(t, f.ctx, f.stock, f.name+"/arrived/0/second", 0)
}
