package upgrade

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const (
	recordedLockPrefix = "locks/"
	// recordedLockTTLSeconds is about a year, and identifies the leases of the recorded locks.
	recordedLockTTLSeconds = 30_000_000

	packageLock = recordedLockPrefix + "package"
	serviceLock = recordedLockPrefix + "service"
	mutexLock   = recordedLockPrefix + "mutex"
	tryLock     = recordedLockPrefix + "try"
)

// recordedLocks are named after the form of their holder. A worker of release 0.4's Go package waits for each.
var recordedLocks = []string{packageLock, serviceLock, mutexLock, tryLock}

// listContenderKeys returns the keys in the queue of the lock name, oldest first.
func listContenderKeys(t *testing.T, client *clientv3.Client, name string) []*mvccpb.KeyValue {
	order := clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend)
	keys := testutil.RequireResult(client.Get(testutil.NewContext(t), name+"/", clientv3.WithPrefix(), order))(t).Kvs
	return slices.DeleteFunc(keys, func(stored *mvccpb.KeyValue) bool {
		return !kv.IsContenderKey([]byte(name+"/"), stored.Key, stored.Lease)
	})
}

// writeRecordedLocks leaves held and awaited locks of every form, whose processes have died.
func writeRecordedLocks(t *testing.T, c *cluster.Cluster) {
	ctx, root := t.Context(), newUserClient(t, c, "root")
	newSession := func() *concurrency.Session {
		return testutil.RequireResult(concurrency.NewSession(root, concurrency.WithTTL(recordedLockTTLSeconds)))(t)
	}
	var workers []*cluster.Process
	startWorker := func(name string) *lockJournal {
		journal := newLockJournal(t, name, recordedLockTTLSeconds,
			"QUORATE_USER=root", "QUORATE_PASSWORD=root-password")
		workers = append(workers, journal.startWorker(previousRelease, goWorker, c.GetEndpoints()...))
		return journal
	}
	startWorker(packageLock).holdLock(previousRelease.getWorkerName(goWorker))
	// The holder answers the deletion of its guard with a check marker and a new guard.
	testutil.RequireResult(root.Delete(ctx, packageLock))(t)
	cluster.WaitForKeyCount(t, root, packageLock, 3)
	testutil.RequireResult(lockWithService(ctx, newSession(), serviceLock))(t)
	testutil.RequireResult(lockWithStockMutex(ctx, newSession(), mutexLock))(t)
	testutil.RequireResult(tryLockOnce(ctx, newSession(), tryLock))(t)
	for _, name := range recordedLocks {
		keyCount := testutil.RequireResult(root.Get(ctx, name, clientv3.WithPrefix()))(t).Count
		startWorker(name)
		// The waiter has a contender and a wait marker.
		cluster.WaitForKeyCount(t, root, name, keyCount+2)
	}
	for _, worker := range workers {
		worker.Kill()
	}
}

// describeLocks lists the keys of the recorded locks.
func describeLocks(t *testing.T, c *cluster.Cluster) string {
	var description strings.Builder
	root := newUserClient(t, c, "root")
	response := testutil.RequireResult(root.Get(t.Context(), recordedLockPrefix, clientv3.WithPrefix()))(t)
	for _, stored := range response.Kvs {
		fmt.Fprintf(&description, "%s is %q, from revision %d to %d, on lease %x\n",
			stored.Key, stored.Value, stored.CreateRevision, stored.ModRevision, stored.Lease)
	}
	return description.String()
}

// checkRecordedLocks queues a contender of this release, which must be granted only after the recorded ones have ended.
func checkRecordedLocks(t *testing.T, c *cluster.Cluster) {
	ctx, root := testutil.NewContext(t), newUserClient(t, c, "root")
	coordination := coordinationpb.NewCoordinationClient(root.ActiveConnection())
	for _, name := range recordedLocks {
		predecessors := listContenderKeys(t, root, name)
		if name == tryLock {
			// Its waiter ends first, so that the try-lock alone must delay the grant.
			predecessors = append(predecessors, testutil.RequireResult(root.Get(ctx, name))(t).Kvs...)
		}
		if len(predecessors) != 2 {
			t.Fatalf("%s has the contenders %v, expected a holder and a waiter", name, predecessors)
		}
		leaseID := int64(testutil.RequireResult(root.Grant(ctx, 600))(t).ID)
		request := &coordinationpb.AcquireRequest{Name: []byte(name), Lease: leaseID, Epoch: 1}
		token := testutil.RequireResult(coordination.Acquire(ctx, request))(t).Contender.Token
		for _, predecessor := range predecessors {
			requireState(t, ctx, coordination, leaseID, coordinationpb.ContenderState_CONTENDER_STATE_WAITING)
			if token <= predecessor.CreateRevision {
				t.Errorf("the token for %s is %d, expected more than %d", name, token, predecessor.CreateRevision)
			}
			testutil.RequireResult(root.Revoke(ctx, clientv3.LeaseID(predecessor.Lease)))(t)
		}
		requireState(t, ctx, coordination, leaseID, coordinationpb.ContenderState_CONTENDER_STATE_GRANTED)
	}
}

// requireState checks the state of the only contender of leaseID.
func requireState(
	t *testing.T, ctx context.Context, coordination coordinationpb.CoordinationClient,
	leaseID int64, expected coordinationpb.ContenderState,
) {
	t.Helper()
	request := &coordinationpb.ListContendersRequest{Lease: leaseID}
	contenders := testutil.RequireResult(coordination.ListContenders(ctx, request))(t).Contenders
	if len(contenders) != 1 || contenders[0].State != expected {
		t.Fatalf("the contenders are %v, expected one with %v", contenders, expected)
	}
}

// checkRestoredLocks requires that a restore has ended the queued locks, and kept the try-lock as a leased key.
func checkRestoredLocks(t *testing.T, c *cluster.Cluster) {
	actual := describeLocks(t, c)
	if !strings.HasPrefix(actual, tryLock+` is "owner"`) || strings.Count(actual, "\n") != 1 {
		t.Errorf("the keys of the locks are\n%sexpected only the try-lock", actual)
	}
}
