package clients

import (
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestGetLeaseDoesNotWaitForUnansweredRelease(t *testing.T) {
	t.Parallel()
	f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Release_FullMethodName)
	lock := f.acquireLock("job")
	go func() { _ = lock.Unlock() }()
	<-calls
	leases := make(chan clientv3.LeaseID, 1)
	go func() {
		lock.DeferRevocation()
		leases <- lock.GetLease()
	}()
	select {
	case leaseID := <-leases:
		_, err := f.stock.Put(f.ctx, "attached", "", clientv3.WithLease(leaseID))
		requireErrorIs(t, err, rpctypes.ErrLeaseNotFound)
	case <-f.ctx.Done():
		t.Fatal("GetLease has not returned")
	}
}

func TestDataThatReplacesGuardOutlivesLock(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	f.acquireLock("neighbor")
	lock := f.acquireLock("job")
	for range 2 {
		// The try-lock makes the cluster write the guard.
		requireTryLockFails(t, f.stock, "job")
		testutil.RequireResult(lock.Commit(lock.Context(), clientv3.OpPut("job", "data")))(t)
	}
	lock.GetLease()
	testutil.RequireResult(lock.Commit(lock.Context()))(t)
	testutil.RequireNoError(t, lock.Unlock())
	keyValues := testutil.RequireResult(f.stock.Get(f.ctx, "job", clientv3.WithPrefix()))(t).Kvs
	if len(keyValues) != 1 || string(keyValues[0].Value) != "data" || keyValues[0].Lease != 0 {
		t.Fatalf("the keys are %v, expected only the data, without a lease", keyValues)
	}
}
