package clients

import (
	"fmt"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
	"quorate/internal/service/lock/layout"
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

// A candidate of release 0.4's packages has a wait marker until it leads.
func TestObserverIgnoresCandidateWithWaitMarker(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock, ctx := c.NewClient(), testutil.NewContext(t)
	queueCandidate := func(value string) (key string) {
		leaseID := clientv3.LeaseID(grantLease(t, stock))
		key = fmt.Sprintf("job/%x", leaseID)
		putMarker := clientv3.OpPut(key+layout.WaitMarkerSuffix, key, clientv3.WithLease(leaseID))
		testutil.RequireResult(stock.Txn(ctx).Then(clientv3.OpPut(key, value, clientv3.WithLease(leaseID)), putMarker).Commit())(t)
		return key
	}
	first, listed := queueCandidate("first"), queueCandidate("listed")
	testutil.RequireResult(stock.Delete(ctx, first+layout.WaitMarkerSuffix))(t)
	observer := startCommand(t, c, "elect", "job", "--observe")
	observer.WaitForLog("first")
	watched, last := queueCandidate("watched"), queueCandidate("last")
	for _, key := range []string{first, listed, watched, last + layout.WaitMarkerSuffix} {
		testutil.RequireResult(stock.Delete(ctx, key, clientv3.WithPrefix()))(t)
	}
	observer.WaitForLog("last")
	observer.SendSignal(syscall.SIGINT)
	expectExit(t, observer, 0, `\d+\tfirst\n\d+\tlast`)
}
