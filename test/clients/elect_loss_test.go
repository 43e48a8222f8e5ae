package clients

import (
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestWaiterDoesNotLeadBeforeHistoryCheck(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock, ctx := c.NewClient(), testutil.NewContext(t)
	holder := testutil.RequireResult(callLock(ctx, stock, "job", grantLease(t, stock)))(t)
	var isQueued atomic.Bool
	// Without watches, the waiter cannot check the history for try-locks.
	endpoint, _ := startRestartableServer(t, func() *grpc.Server {
		return newRelayServer(stock, func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handleCall grpc.StreamHandler) error {
			switch info.FullMethod {
			case etcdserverpb.Watch_Watch_FullMethodName:
				return rpctypes.ErrGRPCRequestTooManyRequests
			case etcdserverpb.KV_Txn_FullMethodName:
				isQueued.Store(true)
			case etcdserverpb.KV_Range_FullMethodName:
				if isQueued.Load() {
					if _, err := callUnlock(ctx, stock, holder.Key); err != nil {
						return err
					}
				}
			}
			return handleCall(service, stream)
		})
	})
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}, TTL: 10 * time.Minute})
	go func() { _, _ = store.Campaign(ctx, "job", "candidate") }()
	waitForKeyVersion(t, stock, "job", 1)
	_, err := store.GetLeader(ctx, "job")
	requireErrorIs(t, err, client.ErrNoLeader)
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
