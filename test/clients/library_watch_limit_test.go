package clients

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
	"quorate/internal/kv/outcome"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestLibraryLocksAtWatchLimit(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=128MiB"}})
	cluster.FillWatchLimit(t, c.NewClient())
	f := newLibraryFixture(t, c.GetEndpoints()...)
	broken, deleted := f.acquireLock("broken"), f.acquireLock("deleted")
	if _, err := f.store.Lock(f.ctx, broken.Name); !outcome.IsWatchLimit(err) {
		t.Fatalf("the waiting call returned %v, expected the limit of watches", err)
	}
	cluster.WaitForKeyCount(t, f.stock, broken.Name+"/", 1)
	testutil.RequireNoError(t, broken.Context().Err())
	f.breakLock(broken.Name, broken.Token)
	f.waitForCause(broken.Context(), client.ErrLockLost)
	testutil.RequireNoError(t, deleted.Context().Err())
	testutil.RequireResult(f.stock.Delete(f.ctx, deleted.Key))(t)
	f.waitForCause(deleted.Context(), client.ErrLockLost)
}

func TestWatchCommandFailsAtWatchLimit(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=128MiB"}})
	cluster.FillWatchLimit(t, c.NewClient())
	expectExit(t, startCommand(t, c, "watch", "key"), 1, `.*the limit of \d+ watches per process is reached.*`)
}

func TestDistantHolderOfManyLocksNoticesLossAtWatchLimit(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=128MiB"}})
	stock, backends := c.NewClient(), newBackends(c)
	cluster.FillWatchLimit(t, stock)
	store := openLibrary(t, client.Config{Endpoints: []string{cluster.StartBalancer(t, backends...)}, TTL: 10 * time.Minute})
	var locks [200]*client.Lock
	for index := range locks {
		locks[index] = testutil.RequireResult(store.Lock(t.Context(), fmt.Sprint("jobs/lock", index)))(t)
	}
	// At one creation for each round trip, the refusals of 200 watches take 20 s.
	backends[0].ResponseDelay.Store(int64(100 * time.Millisecond))
	time.Sleep(time.Second)
	testutil.RequireResult(stock.Delete(t.Context(), "jobs/", clientv3.WithPrefix()))(t)
	timeout := time.After(10 * time.Second)
	for _, lock := range locks {
		select {
		case <-lock.Context().Done():
		case <-timeout:
			t.Fatalf("lock %q is valid 10 s after its deletion", lock.Name)
		}
	}
}
