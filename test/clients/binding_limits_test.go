package clients

import (
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// exitReleaseTimeout is far below the TTLs of these tests.
const exitReleaseTimeout = 10 * time.Second

func startBoundLockCommand(t *testing.T, proxyAddress string) *cluster.Process {
	command := cluster.NewProcess(t, "lock",
		"lock", "job", "--release-at-exit", "--ttl", "10m", "--endpoints", proxyAddress, "--", "echo", "started")
	command.Start()
	return command
}

func requireLeaseEnd(t *testing.T, stock *clientv3.Client, leaseID clientv3.LeaseID) {
	t.Helper()
	for deadline := time.Now().Add(exitReleaseTimeout); isLeaseAlive(t, stock, leaseID); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("lease %x exists %v after the exit of its process", leaseID, exitReleaseTimeout)
		}
	}
}

func TestKilledWaiterOfReleaseAtExitLeavesQueue(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	_, address := startHostProxy(t, c)
	stock := c.NewClient()
	testutil.RequireResult(openLibrary(t, client.Config{Endpoints: c.GetEndpoints()}).Lock(t.Context(), "job"))(t)
	waiter := startBoundLockCommand(t, address)
	waitForContenderCount(t, stock, "job", 2)
	newest := testutil.RequireResult(stock.Get(t.Context(), "job/", clientv3.WithLastCreate()...))(t).Kvs[0]
	waiter.Kill()
	requireLeaseEnd(t, stock, clientv3.LeaseID(newest.Lease))
}

func startBoundSuccessor(t *testing.T, stock *clientv3.Client, proxyAddress string) (*cluster.Process, clientv3.LeaseID) {
	successor := cluster.NewProcess(t, "successor", "lock", "job", "--adopt", "--release-at-exit", "--pid-namespace=false",
		"--ttl", "10m", "--endpoints", proxyAddress, "--", "sh", "-c", "echo started; exec sleep 90")
	successor.Start()
	cluster.WaitForKeyCount(t, stock, "job/successor", 1)
	announcement := testutil.RequireResult(stock.Get(t.Context(), "job/successor"))(t).Kvs[0]
	return successor, clientv3.LeaseID(announcement.Lease)
}

func TestKilledSuccessorOfReleaseAtExitEndsItsLease(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	_, address := startHostProxy(t, c)
	stock := c.NewClient()
	successor, leaseID := startBoundSuccessor(t, stock, address)
	successor.Kill()
	requireLeaseEnd(t, stock, leaseID)
}

// The lease with which the successor waits is not bound to its guard, so the lock must leave it before the work.
func TestAdoptedLockOfReleaseAtExitMovesBeforeItsWork(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	_, address := startHostProxy(t, c)
	stock := c.NewClient()
	holder := testutil.RequireResult(openLibrary(t, client.Config{Endpoints: c.GetEndpoints()}).Lock(t.Context(), "job"))(t)
	successor, waitingLeaseID := startBoundSuccessor(t, stock, address)
	testutil.RequireNoError(t, holder.Transfer(t.Context(), waitingLeaseID))
	successor.WaitForLog("started")
	held := testutil.RequireResult(stock.Get(t.Context(), holder.Key))(t).Kvs
	if len(held) != 1 || held[0].Lease == int64(waitingLeaseID) {
		t.Fatalf("the lock's keys are %v, expected one with another lease than %d", held, waitingLeaseID)
	}
	successor.SendSignal(syscall.SIGKILL)
	requireLeaseEnd(t, stock, waitingLeaseID)
	requireLeaseEnd(t, stock, clientv3.LeaseID(held[0].Lease))
}

func TestKilledIdleWorkerOfReleaseAtExitLeavesQueue(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	_, address := startHostProxy(t, c)
	stock, store := c.NewClient(), openLibrary(t, client.Config{Endpoints: c.GetEndpoints()})
	testutil.RequireResult(store.Queue("jobs").Submit(t.Context(), client.Item{ID: "first"}))(t)
	worker := cluster.NewProcess(t, "worker", "queue", "work", "jobs", "--release-at-exit", "--ttl", "10m",
		"--output-prefix", "results/", "--endpoints", address, "--", "echo", "done")
	worker.Start()
	cluster.WaitForKeyCount(t, stock, "results/", 1)
	cluster.WaitForKeyCount(t, stock, "jobs/", 1)
	waiting := testutil.RequireResult(stock.Get(t.Context(), "jobs/", clientv3.WithPrefix()))(t).Kvs[0]
	worker.Kill()
	requireLeaseEnd(t, stock, clientv3.LeaseID(waiting.Lease))
}

func TestExitAfterProxyRestartEndsLease(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxy, address := startHostProxy(t, c)
	stock, store := c.NewClient(), openLibrary(t, client.Config{Endpoints: []string{address}})
	childID, killChild := startChild(t)
	leaseID := clientv3.LeaseID(grantLease(t, stock))
	testutil.RequireNoError(t, bindLease(t, store, buildBindRequest(t, leaseID, childID)))
	proxy.Kill()
	proxy.Start()
	cluster.WaitUntil(t, "the proxy serves again", func() error {
		_, err := store.Get(t.Context(), "key")
		return err
	})
	killChild()
	requireLeaseEnd(t, stock, leaseID)
}

func TestOneProcessCannotUseAllBindingsOfProxy(t *testing.T) {
	t.Parallel()
	const maxBindingCount = 16384
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	_, address := startHostProxy(t, c)
	stock, store := c.NewClient(), openLibrary(t, client.Config{Endpoints: []string{address}})
	coordination := coordinationpb.NewCoordinationClient(store.GetConnection())
	childID, _ := startChild(t)
	processes := buildBindRequest(t, 0, childID).Processes
	var calls errgroup.Group
	calls.SetLimit(32)
	for range maxBindingCount {
		calls.Go(func() error {
			lease, err := stock.Grant(t.Context(), 600)
			if err == nil {
				_, err = coordination.BindLease(t.Context(), &coordinationpb.BindLeaseRequest{Lease: int64(lease.ID), Processes: processes})
			}
			if coordinationpb.GetFailure(err).GetReason() == coordinationpb.Failure_REASON_LIMIT_REACHED {
				return nil
			}
			return err
		})
	}
	testutil.RequireNoError(t, calls.Wait())
	expectExit(t, startBoundLockCommand(t, address), 0, "started")
}
