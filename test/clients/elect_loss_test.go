package clients

import (
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestCandidateDoesNotLeadBehindTryLock(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	f := newLibraryFixture(t, c.GetEndpoints()...)
	testutil.RequireResult(tryLock(f.ctx, f.stock, f.name, grantLease(t, f.stock)))(t)
	startCommand(t, c, "elect", f.name, "withdrawn", "--ttl", "10m")
	waitForContenderCount(t, f.stock, f.name, 1)
	_, err := f.store.GetLeader(f.ctx, f.name)
	requireErrorIs(t, err, client.ErrNoLeader)
	observer := startCommand(t, c, "elect", f.name, "--observe")
	testutil.RequireResult(f.stock.Delete(f.ctx, f.name+"/", clientv3.WithPrefix()))(t)
	waitForLock := f.startLock(1)
	testutil.RequireResult(f.stock.Delete(f.ctx, f.name))(t)
	leader := waitForLock()
	observer.WaitForLog("tester")
	// A mark changes neither the leader nor its value.
	f.breakLock(f.name, leader.Token)
	testutil.RequireNoError(t, leader.Unlock())
	testutil.RequireResult(f.store.Campaign(f.ctx, f.name, "next"))(t)
	observer.WaitForLog("next")
	observer.SendSignal(syscall.SIGINT)
	expectExit(t, observer, 0, `\d+\ttester\n\d+\tnext`)
}

func TestElectLeavesRewrittenKeyToExpire(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock, ctx := c.NewClient(), testutil.NewContext(t)
	leader := startCommand(t, c, "elect", "job", "candidate", "--ttl", "10m")
	leader.WaitForLog("candidate")
	key := testutil.RequireResult(stock.Get(ctx, "job/", clientv3.WithPrefix()))(t).Kvs[0]
	testutil.RequireResult(stock.Put(ctx, string(key.Key), "without a lease"))(t)
	expectExit(t, leader, 76, ".*leadership lost.*")
	if remaining := testutil.RequireResult(stock.Get(ctx, string(key.Key)))(t).Kvs; len(remaining) != 1 || remaining[0].Lease != key.Lease {
		t.Fatalf("the leader's key is %v, expected it with lease %d", remaining, key.Lease)
	}
}
