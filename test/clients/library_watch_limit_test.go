package clients

import (
	"testing"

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
	broken, unguarded := f.acquireLock("broken"), f.acquireLock("unguarded")
	if _, err := f.store.Lock(f.ctx, broken.Name); !outcome.IsWatchLimit(err) {
		t.Fatalf("the waiting call returned %v, expected the limit of watches", err)
	}
	cluster.WaitForKeyCount(t, f.stock, broken.Name+"/", 1)
	for key, lock := range map[string]*client.Lock{broken.Key: broken, unguarded.Name: unguarded} {
		testutil.RequireNoError(t, lock.Context().Err())
		testutil.RequireResult(f.stock.Delete(f.ctx, key))(t)
		f.waitForCause(lock.Context(), client.ErrLockLost)
	}
}

func TestWatchCommandFailsAtWatchLimit(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=128MiB"}})
	cluster.FillWatchLimit(t, c.NewClient())
	expectExit(t, startCommand(t, c, "watch", "key"), 1, `.*the limit of \d+ watches per process is reached.*`)
}
