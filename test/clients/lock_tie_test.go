package clients

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestLockRefusesContendersOfOneTransaction(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
	for name, stock := range map[string]*clientv3.Client{"replica": c.NewClient(), "proxy": c.StartProxy().NewClient()} {
		leaseIDs := []int64{grantLease(t, stock), grantLease(t, stock)}
		puts := []clientv3.Op{clientv3.OpPut(name+"/data", "")}
		for _, leaseID := range leaseIDs {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("%s/%x", name, leaseID), "", clientv3.WithLease(clientv3.LeaseID(leaseID))))
		}
		testutil.RequireResult(stock.Txn(ctx).Then(puts...).Commit())(t)
		for _, leaseID := range leaseIDs {
			if _, err := callLock(ctx, stock, name, leaseID); status.Code(err) != codes.FailedPrecondition {
				t.Errorf("Lock on the %s returned %v, expected FailedPrecondition", name, err)
			}
		}
		testutil.RequireResult(stock.Revoke(ctx, clientv3.LeaseID(leaseIDs[0])))(t)
		testutil.RequireResult(callLock(ctx, stock, name, leaseIDs[1]))(t)
	}
}
