package clients

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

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

// etcd, like an earlier cluster version, does not report a moved key as a contender.
func TestWaiterKeepsWaitingForPredecessorThatMoved(t *testing.T) {
	t.Parallel()
	endpoint := cluster.StartEtcd(t)
	f := newLibraryFixture(t, endpoint)
	key := string(testutil.RequireResult(callLock(f.ctx, f.stock, f.name, grantLease(t, f.stock)))(t).Key)
	waitForLock := f.startLock(2)
	// One watch follows the predecessor, one the waiter's own key, and one the key with the lock's name.
	testutil.WaitUntil(t, "the waiter has found its predecessor", func() bool {
		response, err := http.Get("http://" + strings.TrimPrefix(endpoint, "http://") + "/metrics")
		testutil.RequireNoError(t, err)
		defer response.Body.Close()
		return bytes.Contains(testutil.RequireResult(io.ReadAll(response.Body))(t), []byte("etcd_debugging_mvcc_watcher_total 3"))
	})
	testutil.RequireResult(f.stock.Put(f.ctx, key, "moved", clientv3.WithLease(clientv3.LeaseID(grantLease(t, f.stock)))))(t)
	time.Sleep(300 * time.Millisecond)
	if guards := testutil.RequireResult(f.stock.Get(f.ctx, f.name))(t).Kvs; len(guards) > 0 {
		t.Fatalf("the waiter has taken the lock beside the moved holder: %v", guards)
	}
	testutil.RequireResult(f.stock.Delete(f.ctx, key))(t)
	waitForLock()
}
