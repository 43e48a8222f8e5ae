package clients

import (
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestLocksCommandDistinguishesHoldersFromWaiters(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	ctx, stock := testutil.NewContext(t), c.NewClient()
	putLeasedKey := func(name string) {
		testutil.RequireResult(stock.Put(ctx, name, "host", clientv3.WithLease(clientv3.LeaseID(grantLease(t, stock)))))(t)
	}
	expectKinds := func(name string, kinds ...string) {
		t.Helper()
		pattern := `NAME [^\n]*`
		for _, kind := range kinds {
			pattern += `\n` + name + ` +` + kind + ` [^\n]*`
		}
		expectExit(t, startCommand(t, c, "locks", name), 0, pattern)
	}

	putLeasedKey("stock")
	testutil.RequireNoError(t, concurrency.NewElection(testutil.RequireResult(concurrency.NewSession(stock))(t), "stock").Campaign(ctx, "leader"))
	expectKinds("stock", "key", "queue")

	putLeasedKey("empty")
	store, campaignErrors := newLibraryFixture(t, c.GetEndpoints()...).store, make(chan error, 1)
	go func() {
		_, err := store.Campaign(ctx, "empty", "")
		campaignErrors <- err
	}()
	waitForContenderCount(t, stock, "empty", 1)
	expectKinds("empty", "key", "waiter")
	// Data without a lease admits the waiter, which then holds the lock without a guard.
	testutil.RequireResult(stock.Put(ctx, "empty", "data"))(t)
	testutil.RequireNoError(t, <-campaignErrors)
	expectKinds("empty", "queue")
	if _, err := stock.Put(ctx, "empty", "host", clientv3.WithLease(clientv3.LeaseID(grantLease(t, stock)))); err == nil {
		t.Fatal("a put has attached the name of a held lock to a lease")
	}
	expectKinds("empty", "queue")

	putLeasedKey("paused")
	waiter := startCommand(t, c, "lock", "paused", "--ttl", "10m", "--", "sh", "-c", "echo acquired; sleep 600")
	waitForContenderCount(t, stock, "paused", 1)
	expectKinds("paused", "key", "waiter")
	successor := startCommand(t, c, "lock", "paused", "--ttl", "10m", "--", "sh", "-c", "echo acquired; sleep 600")
	waitForContenderCount(t, stock, "paused", 2)
	successor.Pause()
	testutil.RequireResult(stock.Delete(ctx, "paused"))(t)
	waiter.WaitForLog("acquired")
	expectKinds("paused", "queue", "waiter")
	waiter.SendSignal(syscall.SIGTERM)
	waiter.WaitForExit()
	// The grant needs no request of the successor.
	expectKinds("paused", "queue")
	successor.Resume()
	successor.WaitForLog("acquired")
	expectKinds("paused", "queue")
}
