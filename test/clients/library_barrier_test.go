package clients

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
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
