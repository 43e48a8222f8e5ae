package clients

import (
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestObserverPrintsNoWaiter(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock := c.NewClient()
	first := startCommand(t, c, "elect", "scheduler", "first", "--ttl", "10m")
	observer := startCommand(t, c, "elect", "scheduler", "--observe")
	observer.WaitForLog("first")
	first.WaitForLog("first")
	first.Stop()
	testutil.RequireResult(tryLock(t.Context(), stock, "scheduler", grantLease(t, stock)))(t)
	waiter := startCommand(t, c, "elect", "scheduler", "waiter", "--ttl", "10m")
	waitForContenderCount(t, stock, "scheduler", 1)
	startCommand(t, c, "elect", "scheduler", "second", "--ttl", "10m")
	waitForContenderCount(t, stock, "scheduler", 2)
	waiter.SendSignal(syscall.SIGTERM)
	waiter.WaitForExit()
	testutil.RequireResult(stock.Delete(t.Context(), "scheduler"))(t)
	observer.WaitForLog("second")
	observer.SendSignal(syscall.SIGINT)
	expectExit(t, observer, 0, `2\tfirst\n\d+\tsecond`)
}

func TestElectPrintsBinaryValueInBase64(t *testing.T) {
	t.Parallel()
	leader := startCommand(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}), "elect", "scheduler", "\xff\xfe", "--json", "--ttl", "10m")
	leader.WaitForLog("}")
	leader.SendSignal(syscall.SIGINT)
	expectExit(t, leader, 0, `\{"fencing_token":2,"key":"scheduler/\w+","value_base64":"//4="\}`)
}

// etcd's ResumeElection moves a leader's key to a new lease.
func TestClientsKeepLeaderThatMovedToAnotherLease(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	f := newLibraryFixture(t, c.GetEndpoints()...)
	key := string(testutil.RequireResult(callLock(f.ctx, f.stock, f.name, grantLease(t, f.stock)))(t).Key)
	testutil.RequireResult(f.stock.Put(f.ctx, key, "moved", clientv3.WithLease(clientv3.LeaseID(grantLease(t, f.stock)))))(t)
	observer := startCommand(t, c, "elect", f.name, "--observe")
	observer.WaitForLog("moved")
	f.requireLocked()
	testutil.RequireResult(f.stock.Put(f.ctx, key, "without a lease"))(t)
	observer.WaitForLog("without a lease")
	f.requireLocked()
}

func TestWaiterKeepsWaitingForPredecessorThatMoved(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	key := string(testutil.RequireResult(callLock(f.ctx, f.stock, f.name, grantLease(t, f.stock)))(t).Key)
	waitForLock := f.startLock(2)
	testutil.RequireResult(f.stock.Put(f.ctx, key, "moved", clientv3.WithLease(clientv3.LeaseID(grantLease(t, f.stock)))))(t)
	contenders := testutil.RequireResult(f.stock.Get(f.ctx, f.name+"/", clientv3.WithLastCreate()...))(t).Kvs
	if waiter := contenders[0]; waiter.Version != 1 {
		t.Fatalf("the waiter was granted the lock beside the moved holder: %v", waiter)
	}
	testutil.RequireResult(f.stock.Delete(f.ctx, key))(t)
	waitForLock()
}
