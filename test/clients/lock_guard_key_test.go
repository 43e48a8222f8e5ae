package clients

import (
	"os"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// requireTryLockFails deletes the key name, which may be data or a guard, and then attempts a try-lock.
func requireTryLockFails(t *testing.T, stock *clientv3.Client, name string) {
	t.Helper()
	testutil.RequireResult(stock.Delete(t.Context(), name))(t)
	if testutil.RequireResult(tryLock(t.Context(), stock, name, grantLease(t, stock)))(t).Succeeded {
		t.Fatalf("a try-lock of %q succeeded beside its holder", name)
	}
}

func TestLibraryExcludesTryLockAfterDeletionOfName(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for _, deletedKind := range []string{"Data", "Guard"} {
		t.Run(deletedKind, func(t *testing.T) {
			f := newLibraryFixture(t, c.GetEndpoints()...)
			if deletedKind == "Data" {
				testutil.RequireResult(f.store.Put(f.ctx, f.name, "data"))(t)
			}
			lock := f.acquireLock(f.name)
			for range 2 {
				testutil.RequireResult(lock.Commit(f.ctx, clientv3.OpDelete(f.name)))(t)
				requireTryLockFails(t, f.stock, f.name)
				testutil.RequireResult(lock.Commit(lock.Context(), clientv3.OpPut("result", "")))(t)
			}
			testutil.RequireNoError(t, lock.Unlock())
			requireKeyCount(t, f.ctx, f.stock, f.name, 0)
		})
	}
}

func TestFencedPutAfterDeletionOfName(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock, quorate, gate := c.NewClient(), testutil.RequireResult(os.Executable())(t), t.TempDir()+"/gate"
	testutil.RequireResult(stock.Put(t.Context(), "job", "data"))(t)
	expectExit(t, startCommand(t, c, "lock", "job", "--ttl", "10m", "--", "sh", "-ec",
		`"$0" del job; "$0" put job again --if-absent; "$0" del job; "$0" put result 1; "$0" get job`, quorate),
		2, `1\n\d+\n1\n\d+\nquorate: key "job" does not exist`)
	requireKeyCount(t, t.Context(), stock, "job", 0)

	holder := startCommand(t, c, "lock", "job", "--ttl", "10m", "--", "sh", "-c",
		`echo started; until [ -e "$1" ]; do sleep 0.02; done; "$0" put held 1; echo finished`, quorate, gate)
	holder.WaitForLog("started")
	holder.Pause()
	requireTryLockFails(t, stock, "job")
	testutil.RequireResult(stock.Delete(t.Context(), "job"))(t)
	testutil.RequireNoError(t, os.WriteFile(gate, nil, 0o600))
	holder.WaitForLog("finished")
	requireKeyCount(t, t.Context(), stock, "held", 1)
	holder.Resume()
	expectExit(t, holder, 0, `started\n\d+\nfinished`)
}

func TestPutIsFencedByEnclosingLock(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock, quorate, gate := c.NewClient(), testutil.RequireResult(os.Executable())(t), t.TempDir()+"/gate"
	otherEndpoint := cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()[0]
	outer := startCommand(t, c, "lock", "outer", "--ttl", "10m", "--",
		quorate, "lock", "middle", "--ttl", "10m", "--endpoints", otherEndpoint, "--", quorate, "lock", "inner", "--ttl", "10m", "--", "sh", "-c",
		`"$0" put held 1; echo started; until [ -e "$1" ]; do sleep 0.02; done; "$0" put stale 1; echo "code $?"`, quorate, gate)
	outer.WaitForLog("started")
	requireKeyCount(t, t.Context(), stock, "held", 1)
	outer.Pause()
	testutil.RequireResult(stock.Delete(t.Context(), "outer/", clientv3.WithPrefix()))(t)
	testutil.RequireNoError(t, os.WriteFile(gate, nil, 0o600))
	outer.WaitForLog("code")
	requireKeyCount(t, t.Context(), stock, "stale", 0)
	outer.WaitForLog("code 76")
}

func TestLibraryDoesNotShareLeaseOfEndedLock(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	for _, endLock := range []func(*client.Lock){
		func(lock *client.Lock) { testutil.RequireResult(f.stock.Revoke(f.ctx, f.getStoredLease(lock)))(t) },
		func(lock *client.Lock) {
			testutil.RequireResult(f.stock.Delete(f.ctx, lock.Key))(t)
			f.waitForCause(lock.Context(), client.ErrLockLost)
		},
		func(lock *client.Lock) {
			leaseID := f.getStoredLease(lock)
			testutil.RequireNoError(t, lock.Unlock())
			testutil.RequireResult(f.stock.Revoke(f.ctx, leaseID))(t)
		},
		func(*client.Lock) {},
	} {
		ended := f.acquireLock("ended")
		endLock(ended)
		testutil.RequireNoError(t, ended.Unlock())
		later := f.acquireLock("later")
		_, err := f.store.Put(f.ctx, "key", "", clientv3.WithLease(ended.GetLease()))
		requireErrorIs(t, err, rpctypes.ErrLeaseNotFound)
		testutil.RequireResult(later.Commit(f.ctx))(t)
		testutil.RequireNoError(t, later.Unlock())
	}
}

// A put without a lease makes the holder's key permanent, so a revocation does not release the lock.
func TestReleaseDeletesKeyThatLeftItsLease(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	f := newLibraryFixture(t, c.GetEndpoints()...)
	lock := f.acquireLock(f.name)
	testutil.RequireResult(lock.Commit(f.ctx, clientv3.OpPut(lock.Key, "step 2")))(t)
	f.waitForCause(lock.Context(), client.ErrLockLost)
	// The work has not stopped yet.
	f.requireLocked()
	testutil.RequireNoError(t, lock.Unlock())
	requireKeyCount(t, f.ctx, f.stock, f.name, 0)

	startCommand(t, c, "lock", "job", "--ttl", "10m", "--", "sh", "-c", `"$0" put "$QUORATE_LOCK_KEY" "step 2"`, testutil.RequireResult(os.Executable())(t)).WaitForExit()
	requireKeyCount(t, f.ctx, f.stock, "job", 0)
}
